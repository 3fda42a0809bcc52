package io.muster.objects.tasks;

import io.muster.objects.core.Arguments;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/**
 * A worker's request for tasks.
 *
 * @param worker a random number that stands for one loop over the set
 * @param maxAttempts how many failed attempts at a task abort the set, or 0 to leave that as it is
 * @param proven whether the worker has finished a task of this set
 * @param team null unless the worker is of a team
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
        @Nullable TeamTerms team,
        long @Nullable [] hint) {
    static final long MAX_LEASE_MILLIS = 1L << 40;
    private static final int MAX_ATTEMPTS = 1000;

    /** Reads the arguments that follow WORKER. */
    public static Claim read(long worker, Arguments arguments, int count, boolean knowsTeams) {
        boolean duplicates = arguments.bool("DUPLICATES");
        int maxAttempts = (int) arguments.integer("ATTEMPTS", 0, MAX_ATTEMPTS);
        String holder = arguments.text("HOLDER");
        long leaseMillis = arguments.integer("LEASE_MILLIS", 1, MAX_LEASE_MILLIS);
        int tasks = (int) arguments.integer("N", 1, TaskCalls.MAX_BATCH);
        boolean proven = arguments.bool("PROVEN");
        boolean hasHint = arguments.hasMore();
        boolean isOfTeam = hasHint && knowsTeams && arguments.at("HINT").peek() == Values.BYTES;
        TeamTerms team = isOfTeam ? TeamTerms.read(arguments) : null;
        long[] hint = hasHint ? arguments.longs("HINT") : null;
        int mostHints = team == null ? TaskCalls.MAX_BATCH + TaskCalls.SPARE_HINTS : team.room();
        if (hint != null && hint.length > mostHints) {
            throw arguments.bad("HINT has too many tasks");
        }
        if (isOfTeam && (count > TaskCalls.MAX_TEAM_PARTS || tasks > 1)) {
            throw arguments.bad("a team has " + TaskCalls.MAX_TEAM_PARTS + " parts at most, and claims one at a time");
        }
        return new Claim(worker, duplicates, maxAttempts, holder, leaseMillis, tasks, proven, team, hint);
    }
}
