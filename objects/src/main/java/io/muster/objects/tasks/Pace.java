package io.muster.objects.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** How long a set's tasks take, and so when one is late. */
final class Pace {
    /** Below this, a delay says more about the network than about a worker. */
    private static final long LEAST_PATIENCE_MILLIS = 100;

    /** A large fleet's claims take about this long just to get through. */
    private static final int CLAIMS_PER_MILLI = 20;

    /** A needless duplicate can spoil a batch of all the open tasks, so the more there are, the surer it must be. */
    private static final int OPEN_TASKS_PER_MILLI = 2;

    private static final int RECENT_TASKS = 32;

    /** Until a task has finished, one is late after so many leases, or a stuck worker could hold a set for ever. */
    private static final int UNTIMED_LEASES = 3;

    private long tasks;
    private long totalMillis;

    /** The times of about the last {@link #RECENT_TASKS} tasks, as a decaying sum. */
    private long recentMillis;

    /** When an attempt that had no rival last reached the set. */
    private long progressAt;

    void onProgress(long now) {
        progressAt = now;
    }

    /** While attempts are coming in, the rest are probably in the same queues, and duplicates would lengthen those. */
    long stalledAt(int openTasks) {
        return progressAt + Math.max(openTasks / OPEN_TASKS_PER_MILLI, recentMillis / RECENT_TASKS / 4);
    }

    void shiftTimes(long millis) {
        progressAt += millis;
    }

    void add(long millis) {
        tasks++;
        totalMillis += millis;
        recentMillis += millis - recentMillis / RECENT_TASKS;
    }

    /**
     * Half as long again as the mean, which the slowest attempts don't raise, since they lose. While tasks of about
     * that age are still finishing, as when all wait in the same queues, the rest are not late either.
     */
    long lateAfterMillis(long leaseMillis) {
        long age = tasks == 0
                ? UNTIMED_LEASES * leaseMillis
                : Math.max(totalMillis / tasks * 3 / 2, recentMillis / RECENT_TASKS * 5 / 4);
        return Math.max(LEAST_PATIENCE_MILLIS, age);
    }

    long meanMillis() {
        return totalMillis / Math.max(1, tasks);
    }

    /** How long unclaimed tasks are kept for the workers that may be about to ask for them. */
    long graceMillis(int unclaimedTasks) {
        return Math.max(forClaimsMillis(unclaimedTasks), meanMillis() / 4);
    }

    static long forClaimsMillis(int tasks) {
        return LEAST_PATIENCE_MILLIS + Math.min(tasks, 10_000) / CLAIMS_PER_MILLI;
    }

    void write(ByteWriter out) {
        out.varint(tasks).signed(totalMillis).signed(recentMillis).signed(progressAt);
    }

    void restore(ByteReader in) {
        tasks = in.varint();
        totalMillis = in.signed();
        recentMillis = in.signed();
        progressAt = in.signed();
    }
}
