package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;

/**
 * A call that the port makes for a connection's lease, beside the connection's own. It outlives the connection, and is
 * answered exactly once, with {@code NO_ANSWER} if its time runs out. Owned by the relay's thread.
 */
final class SideCall {
    private static final int BOOKKEEPING_BYTES = 2 << 10;
    private static final long RETRY_MILLIS = 1000;

    // In terms of a lease: long enough for any failover, and an hour if the port has memory to spare.
    private static final int LEAST_TERMS_OF_PERSISTENCE = 3;
    private static final int MOST_TERMS_OF_PERSISTENCE = 360;

    private final RedisCaller caller;
    private final Credits memory;
    private final long bytes;
    private final boolean persists;
    private final BiConsumer<Status, ByteReader> answer;
    private Future<?> deadline;
    private int terms;
    private boolean ended;

    /** Writes the header and the operation of a call that this caller is about to make. */
    interface Content {
        void write(RedisCaller caller, ByteWriter out);
    }

    private SideCall(RedisCaller of, boolean persists, int heldBytes, BiConsumer<Status, ByteReader> answer) {
        this.persists = persists;
        this.answer = answer;
        caller = of.detached();
        memory = of.port().memory();
        bytes = BOOKKEEPING_BYTES + (long) heldBytes;
        memory.take(bytes);
        of.port().departure().onCallsBegun(this);
        deadline = caller.after(LeaseCalls.TERM_MILLIS, this::onOverdue);
    }

    /** For a call that is of no use once a lease's term has passed. */
    static void attempt(RedisCaller of, Content content, BiConsumer<Status, ByteReader> answer) {
        new SideCall(of, false, 0, answer).send(content);
    }

    /** For a call that a client waits for, which holds so much memory meanwhile. */
    static void persist(RedisCaller of, int heldBytes, Content content, BiConsumer<Status, ByteReader> answer) {
        new SideCall(of, true, heldBytes, answer).send(content);
    }

    /** For a call that is safe to repeat, and that must reach its group however long that takes. */
    static void insist(RedisCaller of, Content content, Runnable then) {
        persist(of, 0, content, (status, _) -> {
            if (status == Status.NO_ANSWER || status == Status.EXPIRED) {
                var _ = of.after(RETRY_MILLIS, () -> insist(of, content, then));
            } else {
                then.run();
            }
        });
    }

    private void send(Content content) {
        if (ended) {
            return;
        }
        caller.call(out -> content.write(caller, out), (status, result) -> {
            if (persists && (status == Status.FULL || status == Status.NOT_SENT)) {
                var _ = caller.after(RETRY_MILLIS, () -> send(content));
            } else {
                end(status, result);
            }
        });
    }

    private void onOverdue() {
        if (persists
                && ++terms < (memory.isAbove(Fill.HALF) ? LEAST_TERMS_OF_PERSISTENCE : MOST_TERMS_OF_PERSISTENCE)) {
            deadline = caller.after(LeaseCalls.TERM_MILLIS, this::onOverdue);
        } else {
            end(Status.NO_ANSWER, new ByteReader("the object's group did not take the call in time".getBytes(UTF_8)));
        }
    }

    private void end(Status status, ByteReader result) {
        ended = true;
        deadline.cancel(false);
        memory.giveBack(bytes);
        caller.close();
        answer.accept(status, result);
        caller.port().departure().onCallsEnded(this);
    }
}
