package io.muster.objects.tasks;

import io.muster.objects.core.Arguments;
import io.muster.protocol.TaskCalls;
import org.jspecify.annotations.Nullable;

/**
 * A worker's request for tasks.
 *
 * @param worker a random number that stands for one loop over the set
 * @param maxAttempts how many failed attempts at a task abort the set, or 0 to leave that as it is
 * @param proven whether the worker has finished a task of this set
 * @param hint the tasks that it would like, or null if it has no preference
 */
@SuppressWarnings("ArrayRecordComponent")
public record Claim(
        long worker,
        boolean duplicates,
        int maxAttempts,
        String holder,
        long leaseMillis,
        int tasks,
        boolean proven,
        long @Nullable [] hint) {
    static final long MAX_LEASE_MILLIS = 1L << 40;
    private static final int MAX_ATTEMPTS = 1000;

    /** Reads the arguments that follow WORKER. */
    public static Claim read(long worker, Arguments arguments) {
        Claim claim = new Claim(
                worker,
                arguments.bool("DUPLICATES"),
                (int) arguments.integer("ATTEMPTS", 0, MAX_ATTEMPTS),
                arguments.text("HOLDER"),
                arguments.integer("LEASE_MILLIS", 1, MAX_LEASE_MILLIS),
                (int) arguments.integer("N", 1, TaskCalls.MAX_BATCH),
                arguments.bool("PROVEN"),
                arguments.hasMore() ? arguments.longs("HINT") : null);
        if (claim.hint != null && claim.hint.length > TaskCalls.MAX_BATCH + TaskCalls.SPARE_HINTS) {
            throw arguments.bad("HINT has too many tasks");
        }
        return claim;
    }
}
