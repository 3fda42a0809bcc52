package io.muster.client.engine.calls;

import io.muster.client.MusterException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One client's surroundings. No method may block, or call back into the engine before it returns. */
public interface Environment {
    /** A clock that never goes back. */
    long nanoTime();

    /** Unlike {@link #nanoTime}, it may show that the process has been restored from a snapshot. */
    default long wallClockMillis() {
        return System.currentTimeMillis();
    }

    /** Differs among clones of a snapshot, so it can tell their calls and workers apart. */
    int nonce();

    /** For pauses and choices of nodes. Clones of a snapshot draw the same numbers. */
    RandomGenerator random();

    /** Starts to open a connection. Frames can be sent at once, and a failure is reported to the listener. */
    Link open(String address, Link.Listener listener);

    /** Whether the process can afford a connection that it could do without. */
    default boolean hasSpareSockets() {
        return true;
    }

    /** Whether the client is to keep one more connection while it has leases, by whose end a node notices its death. */
    default boolean leavesWills() {
        return false;
    }

    /** Runs {@code tick} once the clock has reached {@code nanos}. An earlier request may be dropped, or kept. */
    void wakeAt(long nanos, Runnable tick);

    /** Runs a quick action later, whatever else has been asked for. */
    default void runAfter(long nanos, Runnable action) {
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(action);
    }

    /** The surroundings of one more client like this one. */
    default Environment another() {
        return this;
    }

    /** Asked once. Clients in one process share theirs. */
    default Suspects suspects() {
        return new Suspects();
    }

    /** Takes a failure that no caller is waiting for. */
    default void report(MusterException failure) {}

    /** Whether the current thread can wait for a reply without holding it up. */
    default boolean mayBlock() {
        return false;
    }
}
