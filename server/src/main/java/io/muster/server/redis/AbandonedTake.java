package io.muster.server.redis;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call on behalf of a take whose connection will not get its result: its withdrawal, or the return of what it took. It
 * outlives the connection, and is made again until its group answers. Owned by the relay's thread.
 */
final class AbandonedTake {
    private static final Logger LOG = LoggerFactory.getLogger(AbandonedTake.class);

    private static final int BOOKKEEPING_BYTES = 2 << 10;
    private static final long RETRY_MILLIS = 1000;

    /** Long enough for any failover. It goes on for up to an hour if the port has memory to spare. */
    private static final long PATIENCE_MILLIS = 30_000;

    private static final long MOST_PATIENCES = TimeUnit.HOURS.toMillis(1) / PATIENCE_MILLIS;

    private final RedisCaller caller;
    private final Credits memory;
    private final long bytes;
    private final BiConsumer<Status, ByteReader> answer;
    private Future<?> deadline;
    private int patiences;
    private boolean ended;

    private AbandonedTake(RedisCaller of, int callBytes, BiConsumer<Status, ByteReader> answer) {
        this.answer = answer;
        caller = of.detached();
        memory = of.port().memory();
        of.port().departure().hold();
        bytes = BOOKKEEPING_BYTES + (long) callBytes;
        memory.take(bytes);
        deadline = caller.after(PATIENCE_MILLIS, this::onOverdue);
    }

    /** The answer is {@link Status#WITHDRAWN}, or the call's result if it had ended. */
    static void withdraw(RedisCaller of, byte[] call, BiConsumer<Status, ByteReader> answer) {
        call[0] |= CallHeader.WITHDRAW | CallHeader.RETRY;
        new AbandonedTake(of, call.length, answer).send(out -> out.raw(call));
    }

    /** For a deployed type's call, which can only be made to end at its limit. The first copy gets the answer too. */
    static void stopWaiting(RedisCaller of, byte[] call) {
        AbandonedTake take = new AbandonedTake(of, call.length, (_, _) -> {});
        take.caller.setUnattended(true);
        take.send(out -> CallHeader.copyWithNoTimeLeft(out, call));
    }

    static void giveBack(RedisCaller of, long namespace, ByteWriter operation, Runnable done) {
        AbandonedTake take = new AbandonedTake(of, operation.size(), (_, _) -> done.run());
        take.send(out -> {
            take.caller.writeHeader(out, false, namespace, CallHeader.NO_WAIT_LIMIT);
            out.raw(operation.array(), 0, operation.size());
        });
    }

    private void send(Consumer<ByteWriter> content) {
        if (ended) {
            return;
        }
        caller.call(content, (status, result) -> {
            if (status == Status.FULL || status.outcome() == Status.Outcome.SEND_AGAIN) {
                var _ = caller.after(RETRY_MILLIS, () -> send(content));
                return;
            }
            if (status == Status.EXPIRED) {
                warn();
            }
            answer.accept(status, result); // First, so that a return begins while this still holds the node.
            end();
        });
    }

    private void onOverdue() {
        if (++patiences < MOST_PATIENCES && !memory.isAbove(Fill.HALF)) {
            deadline = caller.after(PATIENCE_MILLIS, this::onOverdue);
        } else {
            warn();
            end();
        }
    }

    private static void warn() {
        LOG.warn(
                "A Redis client left during a take, and its group did not settle that in time: an item or a lease may be lost");
    }

    private void end() {
        ended = true;
        deadline.cancel(false);
        memory.giveBack(bytes);
        caller.close();
        caller.port().departure().release();
    }
}
