package io.muster.node.replica;

import static io.muster.node.flow.Backlog.ANY_PACE;

import io.muster.node.flow.Backlog;
import io.muster.storage.Store;
import java.util.Collection;

/**
 * Sets the pace at which groups may log calls, so that every load reaches a steady state. Each {@link Backlog} on a node
 * names a pace, followers pass theirs on with their acknowledgements, and a primary keeps to the slowest. A backlog counts
 * only while it is being worked off, so a disk or a peer that hangs holds nobody back.
 */
final class Throttle {
    /** A group always takes enough for a few hundred small calls a second. */
    private static final long SLOWEST_PACE = 32;

    /** A shorter log is not worth slowing anybody for, and one call could fill it. */
    private static final long LEAST_LOG_LIMIT_BYTES = 16 << 20;

    /** The least time over which room is spread. It covers the news of a pace reaching the primaries. */
    private static final long SHORTEST_MILLIS = 250;

    /** First guesses. A {@link Backlog} corrects them by how long it has waited. */
    private static final long SAVED_BYTES_PER_MILLI = 200_000;

    private static final long UPLOADED_BYTES_PER_MILLI = 100_000;

    /** A merge into an exact sum makes a snapshot keep several times the merge's bytes. */
    private static final long KEPT_PER_LOGGED_BYTE = 3;

    /** The groups' use of the log is averaged over about this long. */
    private static final double AVERAGED_MILLIS = 500;

    private final Store store;
    private final NodeBudget budget;
    private final Snapshots snapshots;
    private final Backlog log = new Backlog();
    private final Backlog oldValues = new Backlog();
    private final Backlog unapplied = new Backlog();
    private final Backlog refills = new Backlog();
    private long reviewedAt;
    private long offeredPace = ANY_PACE;
    private boolean swamped;

    private boolean needsSavesSoon;

    Throttle(Store store, NodeBudget budget, Snapshots snapshots) {
        this.store = store;
        this.budget = budget;
        this.snapshots = snapshots;
    }

    /** What each of this node's groups may log. */
    long offeredPace() {
        return offeredPace;
    }

    /** Whether a backlog is at its limit, so that the node should not catch up on anything more just now. */
    boolean isSwamped() {
        return swamped;
    }

    /** Comes at every tick. */
    void review(Collection<GroupReplica> groups, long now) {
        long millis = now - reviewedAt;
        reviewedAt = now;
        double use = 0;
        double heaviestUse = 0;
        long unappliedBytes = 0;
        for (GroupReplica group : groups) {
            double groupUse = group.host.averageUse(millis, AVERAGED_MILLIS);
            use += groupUse;
            heaviestUse = Math.max(heaviestUse, groupUse);
            unappliedBytes += group.isPrimary() ? 0 : group.unappliedBytes();
        }
        long unappliedLimit = budget.memory().unappliedLimit();
        long savesPace = paceForSaves(now);
        long pace = Math.min(savesPace, unapplied.pace(unappliedBytes, unappliedLimit, SHORTEST_MILLIS, now));
        // The same limit for every group, and such that together they keep to the pace.
        offeredPace = pace == ANY_PACE || use == 0 ? pace : (long) (pace * (heaviestUse / use));
        swamped = unappliedBytes >= unappliedLimit || (savesPace != ANY_PACE && store.logBytes() >= logLimit());
        boolean waitsForUploads = paceRefills(groups, now);
        needsSavesSoon = use > 0.25 * savesPace;
        snapshots.setUrgency(waitsForUploads || use > 0.75 * savesPace, needsSavesSoon);
    }

    private long paceForSaves(long now) {
        SavePolicy policy = snapshots.policy;
        if (!needsSavesSoon && policy.leisure() > 0) {
            log.forgetWait(now);
        }
        boolean advancing = snapshots.isAdvancing() && !budget.condition().isDiskStalled();
        long millis = SHORTEST_MILLIS + policy.snapshotBytes() / SAVED_BYTES_PER_MILLI;
        long keptBytes = snapshots.oldValueBytes() / KEPT_PER_LOGGED_BYTE;
        long keptLimit = snapshots.oldValueLimit() / KEPT_PER_LOGGED_BYTE;
        long pace = Math.min(
                log.pace(store.logBytes(), logLimit(), millis, now), oldValues.pace(keptBytes, keptLimit, millis, now));
        return advancing ? pace : ANY_PACE;
    }

    /** The calls that are under way come on top of it. */
    private long logLimit() {
        return Math.max(snapshots.policy.limitBytes(), LEAST_LOG_LIMIT_BYTES) / 8 * 7;
    }

    /** Sets each primary's pace, and returns whether any is slowed for a snapshot that it is sending. */
    private boolean paceRefills(Collection<GroupReplica> groups, long now) {
        long owedBytes = 0;
        long snapshotBytes = 0;
        for (GroupReplica group : groups) {
            Primary primary = group.primary();
            if (primary != null) {
                primary.lags.review(group.replica, primary.leader, now);
                owedBytes += primary.lags.owedBytes();
                snapshotBytes = Math.max(snapshotBytes, primary.lags.snapshotBytes());
            }
        }
        long millis = SHORTEST_MILLIS + snapshotBytes / UPLOADED_BYTES_PER_MILLI;
        long refillPace = refills.pace(owedBytes, budget.memory().spareBytes(), millis, now);
        for (GroupReplica group : groups) {
            Primary primary = group.primary();
            if (primary != null) {
                long pace = Math.min(offeredPace, primary.lags.pace());
                if (refillPace != ANY_PACE && primary.lags.owedBytes() > 0) {
                    pace = Math.min(pace, (long) ((double) refillPace * primary.lags.owedBytes() / owedBytes));
                }
                primary.proposer.setPace(Math.max(pace, SLOWEST_PACE), store.mostPaddingBytes(), now);
            }
        }
        return refillPace != ANY_PACE && snapshotBytes > 0;
    }
}
