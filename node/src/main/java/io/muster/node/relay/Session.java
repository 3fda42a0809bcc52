package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One client connection: its handshake, its frames in and its replies out. Owned by its relay's thread. */
public final class Session {
    private static final int ADDRESSES_OFFERED = 8;
    private static final int FLUSH_BYTES = 64 << 10;
    private static final int MODEST_CALLS = 64;

    /** The size of the latest large result since the client last had nothing under way, or 0. */
    int largeResultBytes;

    final int number;

    private final Relay relay;
    private final Connection connection;
    private final Function<String, @Nullable Role> authenticate;
    private @Nullable Role role;
    private @Nullable ByteWriter gathered;
    private int unanswered;
    private boolean closed;
    private boolean toldToMove;

    Session(Relay relay, Connection connection, Function<String, @Nullable Role> authenticate, @Nullable Role role) {
        this.relay = relay;
        number = relay.sessions.nextNumber();
        this.connection = connection;
        this.authenticate = authenticate;
        this.role = role;
    }

    /** Takes one frame, from its type byte on. The bytes are copied if they are kept. */
    public void receive(byte[] bytes, int offset, int length) {
        if (closed) {
            return;
        }
        try {
            ByteReader in = relay.reader.wrap(bytes, offset, length);
            int type = in.u8();
            if (role == null) {
                greet(type, in);
            } else if (type == Frames.CALL || type == Frames.CHAIN) {
                long requestId = in.varint();
                unanswered++;
                relay.onCall(this, requestId, type == Frames.CHAIN, bytes, in.position(), in.remaining());
            } else if (type == Frames.PING) {
                sendFrame(Frames.PONG, out -> out.varint(relay.home.clusterTime()));
            } else {
                throw new MalformedException("a client cannot send a frame of type " + type);
            }
        } catch (MalformedException e) {
            sayGoodbye(Status.MALFORMED, "not Muster's protocol: " + e.getMessage());
        }
    }

    /** The connection is gone. Its calls may still take effect, and its waits stay in their objects. */
    public void closed() {
        closed = true;
        gathered = null;
        relay.sessions.remove(this);
    }

    boolean hasOneCall() {
        return unanswered == 1;
    }

    boolean isModest() {
        return unanswered <= MODEST_CALLS;
    }

    boolean hasRoomFor(int bytes) {
        return !closed && connection.hasRoomFor(bytes);
    }

    boolean isClosed() {
        return closed;
    }

    Role role() {
        return Objects.requireNonNull(role);
    }

    void turnBack(long requestId, byte[] result) {
        answered();
        send(writeReply(buffer(), requestId, result, 0, result.length));
    }

    void reply(PendingCall call, byte[] bytes, int offset, int length) {
        answered();
        replyInPart(call, bytes, offset, length);
    }

    /** For a call of a chain that goes on. */
    void replyInPart(PendingCall call, byte[] bytes, int offset, int length) {
        ByteWriter out = buffer();
        if (call.chained) {
            out.raw(call.heldReplies.array(), 0, call.heldReplies.size());
            call.heldReplies.clear();
        }
        send(writeReply(out, call.requestId, bytes, offset, length));
    }

    ByteWriter writeReply(ByteWriter out, long requestId, byte[] bytes, int offset, int length) {
        int begun = Frames.begin(out, Frames.REPLY);
        out.varint(requestId)
                .varint(relay.home.clusterTime())
                .raw(bytes, offset, length)
                .endSection(begun);
        return out;
    }

    private void answered() {
        if (--unanswered == 0) {
            largeResultBytes = 0;
        }
    }

    private ByteWriter buffer() {
        return gathered == null ? relay.writes.borrowBuffer() : gathered;
    }

    /** A connection's last reply goes out at once; others wait for the end of the turn, to share a write. */
    private void send(ByteWriter out) {
        if (unanswered == 0 || closed || out.size() >= FLUSH_BYTES) {
            write(out);
        } else if (gathered == null) {
            gathered = out;
            relay.writes.flushAtEndOfTurn(this);
        }
    }

    private void write(ByteWriter out) {
        gathered = null;
        if (!closed) {
            connection.send(out.array(), out.size());
            relay.writes.countWrite();
        }
        relay.writes.returnBuffer(out);
    }

    void flush() {
        if (gathered != null) {
            write(gathered);
        }
    }

    void tellToMoveOn() {
        if (role != null && !closed && !toldToMove) {
            toldToMove = true;
            flush();
            sendFrame(Frames.MOVE_ON, _ -> {});
        }
    }

    private void greet(int type, ByteReader in) {
        if (type != Frames.HELLO || in.i32() != Frames.MAGIC) {
            throw new MalformedException("the first frame must be a hello");
        }
        long version = in.varint();
        if (version != Frames.VERSION) {
            throw new MalformedException("this node speaks version " + Frames.VERSION + ", not " + version);
        }
        role = authenticate.apply(in.text());
        if (role == null) {
            sayGoodbye(Status.DENIED, "the token is missing or wrong");
        } else {
            // In one write, or a client that is only trying this node could move here before it hears the rest.
            ByteWriter out = new ByteWriter();
            writeFrame(out, Frames.WELCOME, this::writeWelcome);
            toldToMove = relay.sessions.isShedding() || !relay.home.isServing();
            if (toldToMove) {
                writeFrame(out, Frames.MOVE_ON, _ -> {});
            }
            connection.send(out.array(), out.size());
        }
    }

    private void writeWelcome(ByteWriter out) {
        Home home = relay.home;
        RandomGenerator random = relay.random;
        out.varint(Frames.VERSION).text(home.clusterId()).i64(random.nextLong()).i64(random.nextLong());
        List<String> addresses = home.addresses();
        int count = Math.min(ADDRESSES_OFFERED, addresses.size());
        out.varint(home.clusterTime()).varint(count);
        int first = count == 0 ? 0 : random.nextInt(addresses.size());
        for (int i = 0; i < count; i++) {
            out.text(addresses.get((first + i * addresses.size() / count) % addresses.size()));
        }
    }

    private void sayGoodbye(Status status, String reason) {
        sendFrame(Frames.GOODBYE, out -> out.raw(status.result(reason)));
        closed();
        connection.close();
    }

    private void sendFrame(int type, Consumer<ByteWriter> body) {
        ByteWriter out = relay.writes.borrowBuffer();
        writeFrame(out, type, body);
        connection.send(out.array(), out.size());
        relay.writes.returnBuffer(out);
    }

    private static void writeFrame(ByteWriter out, int type, Consumer<ByteWriter> body) {
        int begun = Frames.begin(out, type);
        body.accept(out);
        out.endSection(begun);
    }
}
