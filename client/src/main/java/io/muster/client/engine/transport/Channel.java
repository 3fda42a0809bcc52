package io.muster.client.engine.transport;

import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.GeneratedId;
import io.muster.client.engine.calls.Link;
import io.muster.client.engine.calls.Result;
import io.muster.client.engine.calls.SplicedBytes;
import io.muster.client.engine.calls.Suspects.Reputation;
import io.muster.client.engine.calls.Time;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.protocol.eras.EraQuestion;
import io.muster.protocol.eras.SeenEras;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One connection to a node: cuts its bytes into frames, and handles each of its events under the client's lock. */
public final class Channel implements Link.Listener {
    /** The place of an answer that is not one of several side by side. */
    static final int WHOLE = -1;

    private static final int MAX_FIRST_FRAME_BYTES = 1 << 20;

    /** Opens a client's connections, and takes the answers that they bring. */
    interface Owner {
        Channel open(String address, Keeper keeper, long now);

        void replied(long requestId, int place, Result result, long now);

        void routesReceived(Routes routes);

        /** Thread-safe. */
        Optional<String> clusterId();

        /** The default one, until a namespace's name has been looked up. */
        long knownNamespace();

        SeenEras seenEras();
    }

    /** Hears what becomes of a connection. */
    interface Keeper {
        void welcomed(Channel channel, Welcome welcome, long now);

        void refused(Channel channel, Status status, String message, long now);

        void failed(Channel channel, String reason, long now);

        default void heard(Channel channel, long now) {}

        default void toldToMove(Channel channel, long now) {}

        default void invited(String address) {}

        default void toldOfNodes(Channel channel, List<String> nodes) {}

        /** Those of the addresses that were asked about which were never a member's. */
        default void toldOfStrangers(List<String> strangers) {}

        default void echoed(long idHigh, long idLow) {}

        default void onCallSent() {}

        /** False if the call's latest copy took another connection. */
        default boolean awaits(Channel channel, long requestId) {
            return true;
        }

        default void offered(ByteReader ranges) {
            throw new MalformedException("an offer is out of place");
        }
    }

    public final String address;
    final Reputation reputation;
    final long openedAt;
    private final Owner owner;
    private final ClientEvents client;
    private final Keeper keeper;
    private final Environment environment;
    private final Link link;
    private final EraWatch eras;
    private @Nullable UnfinishedFrame unfinished;

    private boolean open = true;
    private boolean congested;
    private boolean roomAsked;
    private boolean roomGranted;
    private int mostFrameBytes = Integer.MAX_VALUE;

    /** Set by the node's welcome. */
    @Nullable
    GeneratedId id;

    private volatile String reachedAddress = "";

    /** Set by the welcome. If the node has another address, this may be a load balancer's, and lead elsewhere next time. */
    boolean isIndirect;

    /** Whether the connection before it has echoed its id. A snapshot's clones share that one, so just one can hear this. */
    boolean isHeir;

    /** For how long its socket stays open after it has been closed. */
    long lingerNanos;

    int nodesListed;
    long welcomedAt;
    long sentBytes;
    public long clusterTime;
    private long clusterTimeAt;
    private long clusterTimeAtByWallClock;

    Channel(
            String address,
            Reputation reputation,
            Owner owner,
            ClientEvents client,
            Keeper keeper,
            Environment environment,
            long now) {
        this.address = address;
        this.reputation = reputation;
        this.owner = owner;
        this.client = client;
        this.keeper = keeper;
        this.environment = environment;
        openedAt = now;
        eras = new EraWatch(owner.seenEras(), this::ask);
        link = environment.open(address, this);
    }

    boolean isCongested() {
        return congested;
    }

    boolean hasRoomForBulk() {
        return roomGranted;
    }

    void askForRoom(long frameBytes, CallBody body) {
        if (!roomAsked) {
            roomAsked = true;
            keeper.onCallSent();
            ByteWriter question = note(Frames.ROOM_WANTED).varint(frameBytes);
            body.writeLabels(question);
            sendNote(question, true);
        }
    }

    /** The room has been filled, or is no longer wanted. An answer that is still to come must be waited for. */
    void giveUpRoom() {
        roomAsked &= !roomGranted;
        roomGranted = false;
    }

    void send(SplicedBytes frame, boolean alone) {
        keeper.onCallSent();
        int length = frame.length() - Integer.BYTES;
        sentBytes += length;
        if (length <= Math.max(mostFrameBytes, Frames.START_BYTES)) {
            congested |= !link.send(frame, alone);
        } else {
            ByteBuffer start = ByteBuffer.allocate(Integer.BYTES + Frames.START_BYTES);
            frame.copyTo(start, 0);
            sendNote(note(Frames.START).varint(length).raw(start.array(), Integer.BYTES, Frames.START_BYTES), alone);
        }
    }

    void hello(String authToken) {
        sendNote(
                note(Frames.HELLO)
                        .i32(Frames.MAGIC)
                        .varint(Frames.VERSION)
                        .text(authToken)
                        .varint(Versions.CURRENT),
                true);
    }

    /** Comes before the first call. */
    void followEras() {
        sendNote(note(Frames.ERAS_WANTED), false);
    }

    private void ask(EraQuestion question) {
        sendNote(question.write(note(Frames.ERA_QUESTION).varint(owner.knownNamespace())), true);
    }

    void askAbout(List<String> addresses) {
        ByteWriter out = note(Frames.ADDRESSES).varint(addresses.size());
        addresses.forEach(out::text);
        sendNote(out, true);
    }

    void echo(GeneratedId nextId) {
        sendNote(note(Frames.ECHO).i64(nextId.high).i64(nextId.low), true);
    }

    void sendEmpty(int type) {
        sendNote(note(type), true);
    }

    /** Begins a frame that is no call. */
    private static ByteWriter note(int type) {
        ByteWriter out = new ByteWriter();
        Frames.begin(out, type);
        return out;
    }

    private void sendNote(ByteWriter note, boolean alone) {
        note.endSection(0);
        congested |= !link.send(note.toArray(), alone);
    }

    void close() {
        open = false;
        unfinished = null;
        if (lingerNanos > 0 && id != null) {
            environment.runAfter(lingerNanos, link::close);
        } else {
            link.close();
        }
    }

    @Override
    public void received(byte[] bytes, int offset, int length) {
        whileOpen(now -> {
            keeper.heard(this, now);
            try {
                cutIntoFrames(new ByteReader(bytes, offset, length), now);
            } catch (MalformedException e) {
                keeper.failed(this, "it does not speak Muster's protocol (" + e.getMessage() + ")", now);
            }
        });
    }

    @Override
    public boolean accepts(String clusterId) {
        return owner.clusterId().map(clusterId::equals).orElse(true);
    }

    @Override
    public void resolved(String reached) {
        reachedAddress = reached;
    }

    @Override
    public void progressed() {
        whileOpen(now -> keeper.heard(this, now));
    }

    @Override
    public void drained() {
        whileOpen(now -> congested = false);
    }

    @Override
    public void closed(String reason) {
        whileOpen(now -> keeper.failed(this, reason, now));
    }

    @Override
    public void rejected(String reason) {
        whileOpen(now -> keeper.refused(this, Status.DENIED, reason, now));
    }

    private void whileOpen(LongConsumer action) {
        client.handle(now -> {
            if (open) {
                action.accept(now);
            }
        });
    }

    private void cutIntoFrames(ByteReader stream, long now) {
        byte[] bytes = stream.array();
        ByteReader frame = new ByteReader(bytes);
        while (open && stream.hasMore()) {
            int most = id == null ? MAX_FIRST_FRAME_BYTES : Limits.MAX_FRAME_BYTES;
            int arrived = stream.remaining() - Integer.BYTES;
            if (unfinished == null
                    && arrived >= 0
                    && UnfinishedFrame.sizeAt(bytes, stream.position(), most) <= arrived) {
                int size = stream.i32();
                dispatch(frame.wrap(bytes, stream.skip(size), size), true, now);
                continue;
            }
            UnfinishedFrame gathered = unfinished == null ? new UnfinishedFrame(most) : unfinished;
            unfinished = gathered.fillFrom(stream) ? null : gathered;
            if (unfinished == null) {
                dispatch(gathered.reader(), gathered.fits(), now);
                gathered.release();
            }
        }
    }

    /** An answer that the heap cannot hold fails its call. If the connection ended instead, it would be fetched for ever. */
    private void dispatch(ByteReader frame, boolean fits, long now) {
        int type = frame.u8();
        if (type != Frames.GOODBYE && (type == Frames.WELCOME) != (id == null)) {
            throw new MalformedException("a frame of type " + type + " is out of place");
        }
        switch (type) {
            case Frames.WELCOME -> welcomed(Welcome.read(frame), now);
            case Frames.REACHED -> eras.onReached(frame);
            case Frames.ERA_END -> eras.onEnd(frame).forEach(delivery -> delivery.accept(now));
            case Frames.ADDRESSES -> keeper.toldOfStrangers(Welcome.readNodes(frame));
            case Frames.REPLY -> {
                long requestId = frame.varint();
                setClusterTime(frame.varint(), now);
                replied(requestId, WHOLE, fits ? Result.read(frame) : Result.OVER_HEAP, now);
            }
            case Frames.PART ->
                replied(frame.varint(), frame.natural(), fits ? Result.read(frame) : Result.OVER_HEAP, now);
            case Frames.PONG -> {
                setClusterTime(frame.varint(), now);
                if (frame.bool()) {
                    client.heldInLine(now);
                }
            }
            case Frames.ECHO -> keeper.echoed(frame.i64(), frame.i64());
            case Frames.ROOM -> {
                roomGranted = true;
                mostFrameBytes = frame.hasMore() ? frame.natural() : mostFrameBytes;
            }
            case Frames.ROUTES -> owner.routesReceived(Routes.read(frame));
            case Frames.OFFER -> keeper.offered(frame);
            case Frames.INVITATION -> keeper.invited(frame.text());
            case Frames.MOVE_ON -> {
                if (frame.hasMore()) {
                    keeper.toldOfNodes(this, Welcome.readNodes(frame));
                }
                keeper.toldToMove(this, now);
            }
            case Frames.GOODBYE -> {
                Result why = Result.read(frame);
                keeper.refused(this, why.status(), Versions.clarify(why.message()), now);
            }
            default -> throw new MalformedException("unknown frame type " + type);
        }
    }

    private void welcomed(Welcome welcome, long now) {
        String sender = welcome.sender();
        isIndirect = sender != null && !sender.equals(address) && !sender.equals(reachedAddress);
        keeper.welcomed(this, welcome, now);
    }

    private void replied(long requestId, int place, Result result, long now) {
        if (eras.mustHold(requestId)) {
            eras.hold(requestId, later -> deliver(requestId, place, result, later));
        } else {
            deliver(requestId, place, result, now);
        }
    }

    private void deliver(long requestId, int place, Result result, long now) {
        if (keeper.awaits(this, requestId)) {
            owner.replied(requestId, place, result, now);
        }
    }

    void setClusterTime(long time, long now) {
        clusterTime = time;
        clusterTimeAt = now;
        clusterTimeAtByWallClock = environment.wallClockMillis();
    }

    /** Clones of a snapshot all hold one id and a dead connection, and only the wall clock may show the gap. */
    long clusterTimeAge(long now) {
        return Math.max(
                now - clusterTimeAt, Math.abs(environment.wallClockMillis() - clusterTimeAtByWallClock) * Time.MILLIS);
    }
}
