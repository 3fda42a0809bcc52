package io.muster.server.redis;

import io.muster.ext.redis.RedisScript;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.node.relay.Session;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWalk;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes one connection's calls, one at a time, under a generated id: so the relay can send them again
 * through a failover, and they still run once. Owned by the relay's thread.
 */
final class RedisCaller implements Connection {
    /** For about five seconds, a node that is busy or starting is waited for. */
    private static final int MAX_ATTEMPTS = 250;

    private static final int UNCOUNTED_RESULT_BYTES = 4 << 10;

    /** After the frame's type and a request id of 0. */
    private static final int FLAGS_OFFSET = 2;

    private final Relay relay;
    private final ConnectionThread thread;
    private final RedisPort port;
    private final Owner owner;
    private final CallNumbers numbers;

    /** Of its detached callers, whose floor a wait must not hold down. */
    private @Nullable CallNumbers sideNumbers;

    private @Nullable Role role;
    private @Nullable Session session;
    private @Nullable Call underWay;

    /** The frame of the call under way. */
    private @Nullable ByteWriter sent;

    private BooleanSupplier mayTakeLongResult = () -> true;

    private @Nullable Receipt owed;
    private long sequence = CallNumbers.NONE;
    private int attempts;

    /** Whoever the results are for. */
    interface Owner {
        Owner NOBODY = _ -> true;

        boolean hasRoomForReply(int bytes);

        default void afterAnswer() {}
    }

    /**
     * @param replyBytes the most that the reply to a result of so many bytes takes
     * @param answer gets the status and a reader of what follows it
     */
    private record Call(
            Consumer<ByteWriter> content, IntUnaryOperator replyBytes, BiConsumer<Status, ByteReader> answer) {}

    RedisCaller(Relay relay, ConnectionThread thread, RedisPort port, Owner owner) {
        this(relay, thread, port, owner, new CallNumbers());
    }

    private RedisCaller(Relay relay, ConnectionThread thread, RedisPort port, Owner owner, CallNumbers numbers) {
        this.numbers = numbers;
        this.relay = relay;
        this.thread = thread;
        this.port = port;
        this.owner = owner;
    }

    void actAs(Role role) {
        close();
        this.role = role;
        session = relay.openTrusted(this, role);
    }

    /** Where a command goes that names no namespace: for a run token, into the run's. */
    long homeNamespace() {
        Role.Run run = Objects.requireNonNull(role).run();
        return run == null ? CallHeader.DEFAULT_NAMESPACE : run.generation();
    }

    @Override
    public String source() {
        return "the Redis port";
    }

    /** Another caller in the same role. */
    RedisCaller sibling() {
        return sibling(new CallNumbers());
    }

    RedisCaller sibling(CallNumbers itsNumbers) {
        return inSameRole(owner, itsNumbers);
    }

    /** A caller in the same role that does not depend on the connection. */
    RedisCaller detached() {
        sideNumbers = sideNumbers == null ? new CallNumbers() : sideNumbers;
        return inSameRole(Owner.NOBODY, sideNumbers);
    }

    private RedisCaller inSameRole(Owner itsOwner, CallNumbers itsNumbers) {
        RedisCaller other = new RedisCaller(relay, thread, port, itsOwner, itsNumbers);
        other.actAs(Objects.requireNonNull(role));
        return other;
    }

    RedisPort port() {
        return port;
    }

    boolean isRevoked() {
        return role != null && role.isRevoked();
    }

    /** Until then, such a result stays in its group. */
    void takeLongResultsOnlyWhile(BooleanSupplier condition) {
        mayTakeLongResult = condition;
    }

    Future<?> after(long millis, Runnable action) {
        return thread.after(millis, action);
    }

    boolean isBusy() {
        return underWay != null;
    }

    /** Writes the header of a call that needs no name: nothing is recorded of one that only reads. */
    void writeHeader(ByteWriter out, boolean onlyReads, long namespace, long waitLimitMillis) {
        if (onlyReads) {
            CallHeader.unrecorded(out, 0, namespace);
            return;
        }
        sequence = numbers.replace(sequence);
        CallHeader.generated(
                out,
                0,
                namespace,
                waitLimitMillis,
                numbers.id.getMostSignificantBits(),
                numbers.id.getLeastSignificantBits(),
                sequence,
                numbers.floor(),
                relay.clusterTime());
    }

    boolean shareReplicas(int slot, int otherSlot) {
        return relay.shareReplicas(slot, otherSlot);
    }

    void call(RedisScript script, String method, BiConsumer<Status, ByteReader> answer) {
        call(
                out -> {
                    writeHeader(out, script.onlyReads(), homeNamespace(), CallHeader.NO_WAIT_LIMIT);
                    byte[] firstKey = script.steps().getFirst().words()[1];
                    script.write(out.text(RedisScript.TYPE).blob(firstKey).text(method));
                },
                answer);
    }

    /** {@code content} writes the header and the operation, afresh if the relay turned the last attempt back. */
    void call(Consumer<ByteWriter> content, BiConsumer<Status, ByteReader> answer) {
        call(content, IntUnaryOperator.identity(), answer);
    }

    void call(Consumer<ByteWriter> content, IntUnaryOperator replyBytes, BiConsumer<Status, ByteReader> answer) {
        underWay = new Call(content, replyBytes, answer);
        attempts = 0;
        attempt();
    }

    @Override
    public boolean hasRoomFor(int bytes) {
        return underWay != null
                && mayTakeLongResult.getAsBoolean()
                && owner.hasRoomForReply(underWay.replyBytes.applyAsInt(bytes));
    }

    @Override
    public void send(byte[] frames, int length) {
        ByteReader reply = new ByteReader(Arrays.copyOf(frames, length));
        reply.skip(Integer.BYTES + 1);
        reply.varint(); // The request id.
        reply.varint(); // The cluster time.
        onResult(reply, length);
    }

    @Override
    public void send(ByteWriter head, ByteReader result) {
        onResult(result, head.size() + result.remaining());
    }

    /** Answers in a task of its own, so that the relay is never re-entered. The reply's room is held until then. */
    private void onResult(ByteReader reply, int length) {
        Call call = underWay;
        if (call == null) {
            return;
        }
        int held = length < UNCOUNTED_RESULT_BYTES ? 0 : call.replyBytes.applyAsInt(length);
        port.memory().take(held);
        Status status = Status.of(reply.u8());
        if (status == Status.NOT_SENT && attempts < MAX_ATTEMPTS) {
            thread.after(Relay.TICK_MILLIS, this::attempt);
        } else {
            int unpacked = status == Status.OK ? Math.clamp(ValueWalk.unpackedSize(reply), 0, Integer.MAX_VALUE) : 0;
            int more = unpacked < Math.max(length, UNCOUNTED_RESULT_BYTES)
                    ? 0
                    : call.replyBytes.applyAsInt(unpacked) - held;
            thread.execute(() -> answerWhenRoom(call, status, reply, held, more));
        }
    }

    /** The relay knows only a result's length, so one with packed arrays waits here for the rest of its reply's room. */
    private void answerWhenRoom(Call call, Status status, ByteReader reply, int held, int more) {
        int rest = call.equals(underWay) ? Math.max(0, more) : 0;
        if (rest > 0 && !tryTakeRest(rest)) {
            thread.after(Relay.TICK_MILLIS, () -> answerWhenRoom(call, status, reply, held, more));
            return;
        }
        boolean answered;
        try {
            answered = finish(status, reply);
        } finally {
            port.memory().giveBack((long) held + rest);
            if (rest > 0) {
                port.unpacking().decrementAndGet();
            }
        }
        if (answered) {
            owner.afterAnswer();
        }
    }

    @Override
    public void close() {
        if (underWay == null) {
            sendReceipt();
        }
        numbers.release(sequence);
        underWay = null;
        sent = null;
        owed = null;
        if (session != null) {
            session.closed();
        }
    }

    private void oweReceipt(ByteWriter frame, int resultBytes) {
        Receipt receipt = Receipt.of(new CallView().wrap(frame.array(), FLAGS_OFFSET, frame.size() - FLAGS_OFFSET));
        owed = receipt == null ? owed : receipt;
        if (receipt != null && resultBytes >= Receipt.URGENT_BYTES) {
            sendReceipt();
        }
    }

    /** Its floor passes every earlier call, so none may be under way. It has a caller of its own, which outlives the connection. */
    private void sendReceipt() {
        Receipt receipt = owed;
        if (receipt == null) {
            return;
        }
        owed = null;
        RedisCaller sender = inSameRole(Owner.NOBODY, numbers);
        Future<?> deadline = after(Receipt.PATIENCE_MILLIS, sender::close);
        sender.call(
                out -> {
                    sender.writeHeader(out, false, receipt.namespace(), CallHeader.NO_WAIT_LIMIT);
                    out.raw(receipt.operation());
                    numbers.release(sender.sequence);
                },
                (_, _) -> {
                    deadline.cancel(false);
                    sender.close();
                });
    }

    private void attempt() {
        if (underWay != null) {
            attempts++;
            ByteWriter frame = new ByteWriter(128).u8(Frames.CALL).varint(0);
            underWay.content.accept(frame);
            sent = frame;

            Objects.requireNonNull(session).share(frame.array(), frame.size());
        }
    }

    private boolean finish(Status status, ByteReader reply) {
        Call call = underWay;
        if (call == null) {
            return false;
        }
        underWay = null;
        numbers.release(sequence);
        if (reply.remaining() >= Receipt.LEAST_BYTES) {
            oweReceipt(Objects.requireNonNull(sent), reply.remaining());
        }
        sent = null;
        call.answer.accept(status, reply);
        return true;
    }

    /**
     * Relays take turns, or all would find the same room. Waiting results hold some too, so one that has waited long goes
     * on regardless, but alone.
     */
    private boolean tryTakeRest(int bytes) {
        synchronized (port.memory()) {
            boolean room = owner.hasRoomForReply(bytes)
                    || (attempts++ >= MAX_ATTEMPTS && port.unpacking().get() == 0);
            if (room) {
                port.memory().take(bytes);
                port.unpacking().incrementAndGet();
            }
            return room;
        }
    }
}
