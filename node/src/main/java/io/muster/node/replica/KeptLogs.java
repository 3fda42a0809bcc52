package io.muster.node.replica;

import io.muster.replication.Log;
import java.util.Collection;
import java.util.function.ToLongFunction;

/** Bounds the applied entries that a node keeps in memory for followers that are behind. One that loses them gets a snapshot. */
final class KeptLogs {
    private KeptLogs() {}

    /**
     * Followers that are down lose their logs first, and then those whose refill has stalled. For those that advance, the
     * {@link Throttle} keeps the logs within the spare memory, and only the largest calls can take them past it.
     */
    static void trim(Collection<GroupReplica> groups, NodeView view, NodeBudget budget) {
        long now = view.now();
        long spare = budget.memory().spareBytes();
        long usual = Math.min(view.settings().keptLogBytes(), spare);
        if (trim(groups, usual, group -> neededAfter(group, true, now)) > spare) {
            trim(groups, spare, group -> neededAfter(group, false, now));
            trimTo(groups, spare + spare / 4);
        }
    }

    static void trimTo(Collection<GroupReplica> groups, long keptBytes) {
        trim(groups, keptBytes, _ -> Long.MAX_VALUE);
    }

    private static long neededAfter(GroupReplica group, boolean evenIfStalled, long now) {
        Primary primary = group.primary();
        return primary == null ? Long.MAX_VALUE : primary.lags.neededAfter(evenIfStalled, now);
    }

    /** The longest logs go first, a quarter at a time. Returns what is still kept. */
    private static long trim(Collection<GroupReplica> groups, long limit, ToLongFunction<GroupReplica> neededAfter) {
        long kept = 0;
        for (GroupReplica group : groups) {
            kept += bytesThrough(group, group.appliedIndex());
        }
        while (kept > limit) {
            GroupReplica longest = null;
            long longestBytes = 0;
            long longestEnd = 0;
            for (GroupReplica group : groups) {
                long end = Math.min(group.appliedIndex(), neededAfter.applyAsLong(group));
                long bytes = bytesThrough(group, end);
                if (bytes > longestBytes) {
                    longest = group;
                    longestBytes = bytes;
                    longestEnd = end;
                }
            }
            if (longest == null) {
                break;
            }
            Log log = longest.replica.log();
            log.trimThrough(
                    log.base().index() + Math.ceilDiv(longestEnd - log.base().index(), 4));
            kept -= longestBytes - bytesThrough(longest, longestEnd);
        }
        return kept;
    }

    private static long bytesThrough(GroupReplica group, long index) {
        Log log = group.replica.log();
        return log.bytesAfter(log.base().index()) - log.bytesAfter(index);
    }
}
