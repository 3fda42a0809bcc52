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
import io.muster.server.client.RelayHost;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one connection's calls, one at a time, under a generated id: so the relay can send them again
 * through a failover, and they still run once. Owned by the relay's thread.
 */
final class RedisCaller implements Connection {
    /** For about five seconds, a node that is busy or starting is waited for. */
    private static final int MAX_ATTEMPTS = 250;

    /** After the frame's type and a request id of 0. */
    private static final int FLAGS_OFFSET = 2;

    private final RelayHost host;
    private final Runnable afterAnswer;
    private final CallNumbers numbers;
    private @Nullable Role role;
    private @Nullable Session session;
    private @Nullable Call underWay;

    /** The frame of the call under way. */
    private @Nullable ByteWriter sent;

    /** Whether that call should be withdrawn if its client goes. */
    private boolean withdrawable;

    private @Nullable Receipt owed;
    private long sequence = CallNumbers.NONE;
    private int attempts;

    /** {@code answer} gets the status and a reader of what follows it. */
    private record Call(Consumer<ByteWriter> content, boolean takes, BiConsumer<Status, ByteReader> answer) {}

    RedisCaller(RelayHost host, Runnable afterAnswer) {
        this(host, afterAnswer, new CallNumbers());
    }

    private RedisCaller(RelayHost host, Runnable afterAnswer, CallNumbers numbers) {
        this.numbers = numbers;
        this.host = host;
        this.afterAnswer = afterAnswer;
    }

    void actAs(Role role) {
        close();
        this.role = role;
        session = host.relay().openTrusted(this, role);
    }

    /** Where a command goes that names no namespace: for a run token, into the run's. */
    long homeNamespace() {
        Role.Run run = Objects.requireNonNull(role).run();
        return run == null ? CallHeader.DEFAULT_NAMESPACE : run.generation();
    }

    /** Another caller in the same role. */
    RedisCaller sibling() {
        return sibling(new CallNumbers());
    }

    RedisCaller sibling(CallNumbers itsNumbers) {
        RedisCaller sibling = new RedisCaller(host, afterAnswer, itsNumbers);
        sibling.actAs(Objects.requireNonNull(role));
        return sibling;
    }

    Future<?> after(long millis, Runnable action) {
        return host.thread().after(millis, action);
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
                host.relay().clusterTime());
    }

    boolean shareReplicas(int slot, int otherSlot) {
        return host.relay().shareReplicas(slot, otherSlot);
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
        call(content, false, answer);
    }

    /** @param takes whether the call may wait for something that it would then take from other clients */
    void call(Consumer<ByteWriter> content, boolean takes, BiConsumer<Status, ByteReader> answer) {
        underWay = new Call(content, takes, answer);
        attempts = 0;
        attempt();
    }

    /** Withdraws the call under way, if it takes. It is then answered {@link Status#WITHDRAWN}, unless it had ended. */
    void withdraw() {
        if (withdrawable) {
            withdrawable = false;
            sendWithdrawn(Objects.requireNonNull(sent).toArray());
        }
    }

    /** Answers in a task of its own, so that the relay is never re-entered. */
    @Override
    public void send(byte[] frames, int length) {
        ByteReader reply = new ByteReader(Arrays.copyOf(frames, length));
        reply.skip(Integer.BYTES + 1);
        reply.varint(); // The request id.
        reply.varint(); // The cluster time.
        Status status = Status.of(reply.u8());
        if (status == Status.NOT_SENT && attempts < MAX_ATTEMPTS) {
            host.thread().after(Relay.TICK_MILLIS, this::attempt);
        } else {
            host.thread().execute(() -> finish(status, reply));
        }
    }

    @Override
    public void close() {
        if (underWay == null) {
            sendReceipt();
        }
        withdraw();
        underWay = null;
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

    /** Its floor passes every earlier call, so none may be under way. */
    private void sendReceipt() {
        if (owed != null) {
            ByteWriter out = new ByteWriter().u8(Frames.CALL).varint(0);
            writeHeader(out, false, owed.namespace(), CallHeader.NO_WAIT_LIMIT);
            sendWithdrawn(out.raw(owed.operation()).toArray());
            numbers.release(sequence);
            owed = null;
        }
    }

    private void sendWithdrawn(byte[] frame) {
        frame[FLAGS_OFFSET] |= CallHeader.WITHDRAW | CallHeader.RETRY;
        Withdrawal.send(host, Objects.requireNonNull(role), frame);
    }

    private void attempt() {
        if (underWay != null) {
            attempts++;
            ByteWriter frame = new ByteWriter(128).u8(Frames.CALL).varint(0);
            underWay.content.accept(frame);
            sent = frame;
            withdrawable = underWay.takes;
            Objects.requireNonNull(session).receive(frame.array(), 0, frame.size());
        }
    }

    private void finish(Status status, ByteReader reply) {
        Call call = underWay;
        if (call != null) {
            underWay = null;
            withdrawable = false;
            numbers.release(sequence);
            if (reply.remaining() >= Receipt.LEAST_BYTES) {
                oweReceipt(Objects.requireNonNull(sent), reply.remaining());
            }
            sent = null;
            call.answer.accept(status, reply);
            afterAnswer.run();
        }
    }
}
