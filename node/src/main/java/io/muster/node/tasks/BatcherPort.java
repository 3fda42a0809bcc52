package io.muster.node.tasks;

import io.muster.protocol.ByteWriter;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One relay, as the batchers see it. Only its own thread may use it, apart from {@link #execute}. */
public interface BatcherPort {
    /** Runs the action on the relay's thread, and never at once. */
    void execute(Runnable action);

    /** Runs the action when the relay has read what has come, so that all of that is dealt with together. */
    void atEndOfTurn(Runnable action);

    /** Runs the alarm in each turn for as long as it returns how many nanoseconds are left, and not a negative number. */
    void poll(LongSupplier alarm);

    /** Runs the action after a pause, unless it is called off by then. */
    default void after(long nanos, LongSupplier nanoClock, BooleanSupplier calledOff, Runnable action) {
        long end = nanoClock.getAsLong() + nanos;
        poll(() -> {
            long left = end - nanoClock.getAsLong();
            if (left <= 0) {
                execute(() -> {
                    if (!calledOff.getAsBoolean()) {
                        action.run();
                    }
                });
            }
            return left <= 0 || calledOff.getAsBoolean() ? -1 : left;
        });
    }

    /** Answers a client's call at the end of the turn, unless that has ended. */
    void answer(long tag, byte[] result);

    /** Sends the call's client to another node. */
    void moveOn(long tag);

    /**
     * Makes a call of the node's own, and sends it again until it is answered.
     *
     * @param stuck is run if this node cannot reach the call's group, though another might
     */
    void call(ByteWriter call, Runnable stuck, Consumer<byte[]> result);

    /** The same for an operation that must run only once, which is given a header. */
    void callOnce(long namespace, long waitLimitMillis, ByteWriter operation, Runnable stuck, Consumer<byte[]> result);

    long random();
}
