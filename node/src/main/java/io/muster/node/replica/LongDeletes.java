package io.muster.node.replica;

import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets long deletes into the logs of low disks. One is logged before it frees anything, and may free nothing. So each node
 * shares what its disk can spare among the nodes that lead its groups, and those count what its offers may not yet show.
 */
final class LongDeletes {
    /** A group under load always has some calls on their way. */
    private static final int SLIGHT_BACKLOG_BYTES = 512 << 10;

    private static final class Taken {
        final GroupReplica group;
        final int bytes;
        long unwrittenAt;

        Taken(GroupReplica group, int bytes, long now) {
            this.group = group;
            this.bytes = bytes;
            unwrittenAt = now;
        }
    }

    private final NodeView view;
    private final Store store;
    private final NodeBudget budget;
    private final List<Taken> taken = new ArrayList<>();
    private long offeredBytes;
    private long lastTakenAt = Long.MIN_VALUE / 2;

    LongDeletes(NodeView view, Store store, NodeBudget budget) {
        this.view = view;
        this.store = store;
        this.budget = budget;
    }

    /** What each leading node may log on this one. */
    long offeredBytes() {
        return offeredBytes;
    }

    long lastTakenAt() {
        return lastTakenAt;
    }

    boolean tryTake(GroupReplica group, Primary primary, int bytes) {
        long now = view.now();
        long offered = primary.offers.leastForDeletes(offeredBytes, group.replica, now - offersLastMillis());
        if (bytes + taken.stream().mapToLong(each -> each.bytes).sum() > offered) {
            return false;
        }
        taken.add(new Taken(group, bytes, now));
        lastTakenAt = now;
        return true;
    }

    void tick(int leadingNodes, long now) {
        offeredBytes = budget.condition().spareDiskBytes() / Math.max(1, leadingNodes);
        for (Taken each : taken) {
            Primary primary = each.group.primary();
            if (primary != null
                    && !each.group.retired
                    && !primary.offers.allLackLessThan(
                            SLIGHT_BACKLOG_BYTES - primary.queuedBytes() - store.unsyncedBytes(),
                            each.group.replica,
                            now - offersLastMillis())) {
                each.unwrittenAt = now;
            }
        }
        taken.removeIf(each -> now - each.unwrittenAt > offersLastMillis());
    }

    private long offersLastMillis() {
        return view.settings().timing().electionMillis();
    }
}
