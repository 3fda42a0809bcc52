package io.muster.node.relay;

import io.muster.node.bulk.BulkLimits;
import io.muster.node.bulk.BulkSender;
import io.muster.node.bulk.Inlet;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.protocol.eras.EraRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection: its handshake, its frames in and its replies out. Owned by its relay's thread. */
public final class Session implements BulkSender {
    static final int TOUCH_DEPTH = 3;

    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final int FLUSH_BYTES = 64 << 10;

    private static final int LONG_RESULT_BYTES = 24 << 10;
    private static final int MODEST_CALLS = 1024;
    private static final int SHALLOW_CALLS = 32;

    /** Enough for a wait and a renewal, which a stuck group's calls must not keep out. */
    private static final int SHALLOW_CALLS_OF_BUSIEST = 2;

    /** The size of the latest large result since the client last had nothing under way, or 0. */
    int largeResultBytes;

    final int number;
    final CombiningBackoff combining = new CombiningBackoff();
    /** Its place in the arrays of the {@link CohortTracker}, or 0 if it has none. */
    int seat;

    private final SessionHost host;
    private final RelayNode home;
    private final Writes writes;
    private final Connection connection;
    private final Function<String, @Nullable Role> roleOfToken;
    private final boolean trusted;
    private @Nullable Role role;

    /** What it was last offered, if the connection is a shortcut. */
    private byte @Nullable [] offered;

    /** Null unless the client follows eras. */
    private @Nullable EraTeller eras;

    private @Nullable ByteWriter gathered;
    private @Nullable Inlet inlet;
    private int pauses;
    private int unfinishedFrameBytes;
    private int unanswered;

    /** Of its latest call on an object. */
    long lastNamespace;

    private boolean closed;
    private int highestVersion = Versions.CURRENT;
    private boolean toldToMove;
    private boolean hasAskedOfAddresses;

    Session(
            SessionHost host,
            RelayNode home,
            Writes writes,
            int number,
            Connection connection,
            Function<String, @Nullable Role> roleOfToken,
            @Nullable Role role) {
        this.host = host;
        this.home = home;
        this.writes = writes;
        this.number = number;
        this.connection = connection;
        this.roleOfToken = roleOfToken;
        this.role = role;
        trusted = role != null;
    }

    /** Takes one frame, from its type byte on. The bytes are copied if they are kept. */
    public void receive(byte[] bytes, int offset, int length) {
        receive(bytes, offset, length, false);
    }

    /** Like {@link #receive}, for a frame that fills an array which the caller will not use again. */
    public void take(byte[] frame) {
        receive(frame, 0, frame.length, true);
    }

    /** Like {@link #receive}, for an array that the caller goes on reading, on this thread, and never changes. */
    public void share(byte[] frame, int length) {
        receive(frame, 0, length, frame.length > PendingCall.SLACK_BYTES);
    }

    /** Answers a call that is too large for this node's heap, of which only the start has been kept. */
    public void refuseForSize(byte[] start, int length) {
        try {
            host.onOversizeFrame(this, new ByteReader(start), length);
        } catch (RuntimeException e) {
            onBadFrame(e);
        }
    }

    /** Such a frame should be read into {@link #arrayForBulk}, so that it takes no memory until there is room. */
    public boolean isBulk(int frameLength) {
        return host.isBulk(frameLength);
    }

    /** See {@link Inlet#arrayFor}. */
    public byte @Nullable [] arrayForBulk(int frameLength) {
        return closed ? null : inlet().arrayFor(frameLength);
    }

    /** That array has the whole frame. */
    public void onBulkFilled() {
        inlet().onFilled();
    }

    @Override
    public void onBulk(byte[] frame, int length, boolean owned) {
        onFrame(frame, 0, length, owned);
    }

    Inlet inlet() {
        inlet = inlet == null ? new Inlet(host.inlets(), this) : inlet;
        return inlet;
    }

    private void receive(byte[] bytes, int offset, int length, boolean owned) {
        if (!isBulk(length)) {
            onFrame(bytes, offset, length, owned);
        } else if (!closed) {
            inlet().onWhole(owned ? bytes : Arrays.copyOfRange(bytes, offset, offset + length), length);
        }
    }

    private void onFrame(byte[] bytes, int offset, int length, boolean owned) {
        if (closed) {
            return;
        }
        if (inlet != null) {
            inlet.onHeard();
        }
        try {
            host.onFrame(this, bytes, offset, length, owned);
        } catch (RuntimeException e) {
            onBadFrame(e);
        }
    }

    /** Without a goodbye, the client knows nothing of its calls' outcomes, which is the truth. */
    private void onBadFrame(RuntimeException failure) {
        if (failure instanceof MalformedException) {
            sayGoodbye(Status.MALFORMED, "not Muster's protocol: " + failure.getMessage());
        } else if (trusted) {
            throw failure; // Its sender is on this stack.
        } else {
            LOG.error("Closing a client's connection, whose frame failed unexpectedly", failure);
            hangUp();
        }
    }

    @Override
    public void reassure() {
        if (!trusted && !closed) {
            pong(true);
        }
    }

    public boolean awaitsAnswers() {
        return unanswered > 0;
    }

    @Override
    public void pause() {
        pauses++;
        connection.pause();
    }

    @Override
    public void resume() {
        if (--pauses == 0) {
            connection.resume();
        }
    }

    @Override
    public BulkLimits limits() {
        return connection.limits();
    }

    @Override
    public void sendRoom() {
        connection.onBulkInvited();
        sendFrame(Frames.ROOM, _ -> {});
    }

    @Override
    public int unfinishedFrameBytes() {
        return connection.unfinishedFrameBytes();
    }

    @Override
    public void hangUp() {
        closed();
        connection.close();
    }

    /** Answers for the pings that lie behind an unfinished frame. Returns whether more of that has come since it last looked. */
    boolean reassureIfUploading() {
        int before = unfinishedFrameBytes;
        unfinishedFrameBytes = connection.unfinishedFrameBytes();
        if (unfinishedFrameBytes > 0) {
            pong(false);
        }
        return unfinishedFrameBytes != before;
    }

    void pong(boolean inLine) {
        sendFrame(Frames.PONG, out -> out.varint(home.announcedTime()).bool(inLine && host.isMakingProgress()));
    }

    /** As {@link #closed}, for a connection whose far end has closed or reset it. */
    public void closedByClient() {
        if (!closed && !toldToMove) {
            host.onClosedByClient(this);
        }
        closed();
    }

    /** The connection is gone. Its calls may still take effect, and its waits stay in their objects. */
    public void closed() {
        closed = true;
        gathered = null;
        if (inlet != null) {
            inlet.close();
        }
        host.onClosed(this);
    }

    /** Loads what lies so many pointers away, of all that a call or a reply will use. The result means nothing. */
    public long touch(int depth) {
        return switch (depth) {
            case 0 -> unanswered + (gathered == null ? 0 : 1);
            case 1 -> connection.touch(0) + (eras == null ? 0 : eras.touch(0));
            default -> connection.touch(1) + (eras == null ? 0 : eras.touch(1));
        };
    }

    boolean hasOneCall() {
        return unanswered == 1;
    }

    boolean isTrusted() {
        return trusted;
    }

    boolean mayUseReserve(int length) {
        return unanswered <= MODEST_CALLS && length < PendingCall.SMALL_BYTES;
    }

    /** A flood may come over many connections, so those of the busiest namespace are deep much sooner. */
    boolean isDeepCall(int length, boolean isOfBusiest) {
        return unanswered > (isOfBusiest ? SHALLOW_CALLS_OF_BUSIEST : SHALLOW_CALLS)
                && length < PendingCall.SMALL_BYTES
                && !trusted;
    }

    boolean hasRoomFor(int bytes) {
        return !closed && connection.hasRoomFor(bytes);
    }

    @Override
    public boolean tryAdmit(int bytes) {
        return connection.tryAdmit(bytes);
    }

    boolean isClosed() {
        return closed;
    }

    Role role() {
        return Objects.requireNonNull(role);
    }

    String source() {
        return connection.source();
    }

    void turnBack(long requestId, byte[] result) {
        endRequest();
        send(beginReply(buffer(), requestId, result.length), result, 0, result.length);
    }

    /** For a connection of the node's own. */
    void tellSource(EraRange range, long index) {
        connection.onSource(range, index);
    }

    /** With a reply, it costs no packet. */
    ByteWriter withNewOffer(ByteWriter out) {
        if (offered != null && offered != home.offer()) {
            writeFrame(out, Frames.OFFER, this::writeOffer);
        }
        return out;
    }

    void becomeShortcut() {
        if (connection.isAffordable()) {
            sendFrame(Frames.OFFER, this::writeOffer);
        } else {
            sayGoodbye(Status.NOT_SENT, "this node keeps its remaining connections for clients' homes");
        }
    }

    private void writeOffer(ByteWriter out) {
        offered = home.offer();
        out.raw(offered);
    }

    /** All of a reply but its result. */
    ByteWriter beginReply(ByteWriter out, long requestId, int resultLength) {
        int begun = Frames.begin(out, Frames.REPLY);
        return Frames.endBefore(resultLength, out.varint(requestId).varint(home.announcedTime()), begun);
    }

    /** The frames that are sent next end one of its requests. */
    void endRequest() {
        if (--unanswered == 0) {
            largeResultBytes = 0;
        }
    }

    /** Frames that are written there must then be sent. */
    ByteWriter buffer() {
        return gathered == null ? writes.borrowBuffer() : gathered;
    }

    ByteWriter beginResults(List<CallResult.Source> sources) {
        ByteWriter out = buffer();
        if (eras != null) {
            eras.tell(sources, out);
        }
        return out;
    }

    /** A connection's last reply goes out at once; others wait for the end of the turn, to share a write. */
    void send(ByteWriter out) {
        if (isDue(out.size())) {
            write(out, null);
        } else if (gathered == null) {
            gathered = out;
            writes.flushAtEndOfTurn(this);
        }
    }

    /** The same, with the result that ends the last frame. A long one is not copied here. */
    void send(ByteWriter head, byte[] result, int offset, int length) {
        if (length >= LONG_RESULT_BYTES && isDue(head.size() + length)) {
            write(head, new ByteReader(result, offset, length));
        } else {
            send(head.raw(result, offset, length));
        }
    }

    private boolean isDue(int bytes) {
        return unanswered == 0 || closed || bytes >= FLUSH_BYTES;
    }

    private void write(ByteWriter out, @Nullable ByteReader result) {
        gathered = null;
        int bytes = out.size() + (result == null ? 0 : result.remaining());
        if (!closed && bytes > 0) {
            if (result == null) {
                connection.send(out.array(), bytes);
            } else {
                connection.send(out, result);
            }
            writes.countWrite();
            if (bytes >= Frames.BULK_BYTES) {
                writes.countBulk(connection, bytes, home.nowMillis());
            }
        }
        writes.returnBuffer(out);
    }

    void flush() {
        if (gathered != null) {
            write(gathered, null);
        }
    }

    /** Each ends with {@link #endRequest}. */
    void countRequest() {
        unanswered++;
    }

    boolean awaitsRoom() {
        return inlet != null && inlet.isInLine();
    }

    void tellErasBy(EraTeller teller) {
        eras = teller;
    }

    /** A client may ask once. Returns its {@link Connection#loopbackAddress}. */
    @Nullable
    String beginAskingOfAddresses() {
        if (hasAskedOfAddresses) {
            throw new MalformedException("a client cannot ask about addresses twice");
        }
        hasAskedOfAddresses = true;
        return connection.loopbackAddress();
    }

    void onStuck() {
        connection.onStuck();
    }

    /** A client that is asleep now may find this node gone, and then has only the nodes that this word lists. */
    void tellToMoveOnAgain() {
        toldToMove = false;
        tellToMoveOn();
    }

    void tellToMoveOn() {
        if (role != null && !closed && !toldToMove) {
            toldToMove = true;
            flush();
            sendFrame(Frames.MOVE_ON, host::writeNodes);
        }
    }

    boolean isGreeted() {
        return role != null;
    }

    /** The highest version that both the client and this node speak. */
    int highestVersion() {
        return highestVersion;
    }

    void speakUpTo(int version) {
        highestVersion = version;
    }

    boolean authenticate(String token) {
        role = roleOfToken.apply(token);
        return isGreeted();
    }

    /** In one write, or a client that is only trying this node could move here before it hears the rest. */
    void welcome(Consumer<ByteWriter> greeting, boolean mustMoveOn) {
        ByteWriter out = new ByteWriter();
        writeFrame(out, Frames.WELCOME, greeting);
        toldToMove = mustMoveOn;
        if (mustMoveOn) {
            writeFrame(out, Frames.MOVE_ON, _ -> {});
        }
        connection.send(out.array(), out.size());
    }

    void sayGoodbye(Status status, String reason) {
        sendFrame(Frames.GOODBYE, out -> out.raw(status.result(reason)));
        hangUp();
    }

    void sendFrame(int type, Consumer<ByteWriter> body) {
        ByteWriter out = writes.borrowBuffer();
        writeFrame(out, type, body);
        connection.send(out.array(), out.size());
        writes.returnBuffer(out);
    }

    private static void writeFrame(ByteWriter out, int type, Consumer<ByteWriter> body) {
        int begun = Frames.begin(out, type);
        body.accept(out);
        out.endSection(begun);
    }
}
