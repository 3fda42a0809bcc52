package io.muster.node.replica;

import io.muster.node.identity.GroupRecord;
import io.muster.replication.Log;
import io.muster.storage.Store;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next group to snapshot, so that the disk and the time to restart stay in proportion to the state. Saves
 * start long before the log is at its limit and hurry only as it nears it, so that a steady load gets a steady trickle.
 */
final class SavePolicy {
    /** A node that has written nothing for this long tidies up, which gives back a dropped namespace's disk. */
    private static final long QUIET_MILLIS = 3000;

    private static final long LULL_MILLIS = 100;
    private static final long MOVE_EVERY_MILLIS = 250;

    /** Saves have gathered their full speed by then, so that the {@link Throttle} seldom has to slow anybody. */
    private static final double HURRIED_FULLNESS = 0.75;

    /** A snapshot is worth its cost once a group's bulk is so many times its state, as after that many rounds. */
    private static final int STATES_PER_SAVE = 6;

    /** Saves then have three quarters of the limit in which to finish. */
    private static final int LIMIT_PER_START = 4;

    /** A log that took this long to apply is worth a snapshot whatever that costs. */
    private static final double LONGEST_REPLAY_NANOS = 5e9;

    private static final int FREE_DISK_PER_LIMIT = 16;

    private final NodeView view;
    private final Store store;
    private final NodeBudget budget;
    private final ReplicaKeeper groups;
    private long lastApplied;
    private long changedAt;
    private long rolledAt;
    private long movedAt;
    private boolean tidy;
    private long startAtBytes;
    private double leisure;
    private double fullness;
    private long snapshotBytes;
    private long limitBytes;
    private long limitForBulk;

    SavePolicy(NodeView view, Store store, NodeBudget budget, ReplicaKeeper groups) {
        this.view = view;
        this.store = store;
        this.budget = budget;
        this.groups = groups;
        limitBytes = view.settings().snapshotAfterBytes();
    }

    /** Looks at the log and the groups again. Call it on a timer, and before {@link #next}. */
    void review() {
        snapshotBytes = 0;
        long applied = 0;
        long replayNanos = 0;
        long cheapBytes = 0;
        boolean anyDue = false;
        for (GroupReplica group : groups.all()) {
            snapshotBytes += store.snapshotBytes(group.id);
            applied += group.appliedIndex() - group.applier.clockEntries;
            anyDue |= isDue(group);
            cheapBytes += Math.min(store.bulkLogBytes(group.id), STATES_PER_SAVE * group.stateBytes());
            replayNanos += group.hasState() ? group.lazyState().replayNanos() : 0;
        }
        long now = view.now();
        if (applied != lastApplied) {
            lastApplied = applied;
            changedAt = now;
        }
        long usualLimit = view.settings().snapshotAfterBytes();
        tidy = now - changedAt >= QUIET_MILLIS || budget.condition().isDiskLow();
        cheapBytes = tidy
                ? 0
                : Math.min(
                        cheapBytes,
                        highestLimitForBulk()
                                / LIMIT_PER_START); // It falls only with the log, or deleting the state would leave the
        // log over its limit, and hold back calls.
        limitForBulk =
                Math.max(LIMIT_PER_START * cheapBytes, Math.min(limitForBulk, LIMIT_PER_START * store.logBytes()));
        limitBytes = Math.max(Math.max(usualLimit, 2 * snapshotBytes), limitForBulk);
        if (budget.condition().isDiskLow()) {
            // Calls that add no data are still logged, and only the reserve is left for them.
            limitBytes = Math.min(limitBytes, view.settings().diskReserveBytes() / 2);
        }
        long limit = tidy ? Math.min(limitBytes / 2, Math.max(usualLimit / 64, snapshotBytes / 2)) : limitBytes;
        startAtBytes = Math.min(
                limit, Math.max(usualLimit / 8 + (replayNanos < LONGEST_REPLAY_NANOS ? cheapBytes : 0), snapshotBytes));

        boolean lull = now - changedAt >= LULL_MILLIS;
        fullness = lull ? 0 : (double) store.logBytes() / Math.max(1, limit);
        leisure = anyDue || lull ? 0 : Math.clamp(2 - 2 * fullness / HURRIED_FULLNESS, 0, 1);
    }

    private long highestLimitForBulk() {
        return Math.clamp(
                budget.condition().bearableDiskBytes() / FREE_DISK_PER_LIMIT,
                0,
                view.settings().bulkLogBytes());
    }

    /** How little hurry there is: 1 while the log is short, and 0 near its limit or if nobody is writing. */
    double leisure() {
        return leisure;
    }

    long limitBytes() {
        return limitBytes;
    }

    long snapshotBytes() {
        return snapshotBytes;
    }

    /** Whether the log is growing past so many times its limit, and cannot be freed until this group is saved. */
    boolean isOverdue(GroupReplica group, double limits) {
        return fullness >= limits && (isDue(group) || Arrays.binarySearch(store.groupsPinningLog(), group.id) >= 0);
    }

    @Nullable
    GroupReplica next(Predicate<GroupReplica> isFree) {
        if (view.trial().isOn()) {
            return null; // It would free no old file, and would hide from a restart what the old entries have shown.
        }
        boolean logFirst = store.logBytes() > limitBytes / 2;
        GroupReplica first = logFirst ? nextPinningLog(isFree) : nextDue(isFree);
        if (first != null) {
            return first;
        }
        return logFirst ? nextDue(isFree) : nextPinningLog(isFree);
    }

    private @Nullable GroupReplica nextDue(Predicate<GroupReplica> isFree) {
        for (GroupReplica group : groups.all()) {
            if (isDue(group) && canSave(group, isFree)) {
                return group;
            }
        }
        return null;
    }

    private @Nullable GroupReplica nextPinningLog(Predicate<GroupReplica> isFree) {

        if (store.logBytes() <= startAtBytes) {
            return null;
        }
        long now = view.now();
        if (tidy && rolledAt < changedAt && now - rolledAt >= QUIET_MILLIS) {
            rolledAt = now;
            store.rollLog();
        }
        boolean mayMove = store.logBytes() > limitBytes / 2 && changedAt - movedAt >= MOVE_EVERY_MILLIS;
        for (int id : store.groupsPinningLog()) { // A quiet group must not hold the shared log for ever.
            GroupReplica group = groups.find(id);
            if (group != null && canSave(group, isFree)) {
                if (group.appliedIndex() > group.savedIndex()) {
                    return group;
                }
                if (mayMove) {
                    moveEntriesIfStuck(group);
                }
            }
        }
        return null;
    }

    /** No snapshot can cover entries that are not committed, as when the group has no primary or this replica stays behind. So they are written again. */
    private void moveEntriesIfStuck(GroupReplica group) {
        Log log = group.replica.log();
        long logBytes = store.logBytes();
        if (group.commitIndex() == group.savedIndex() && log.bytesAfter(group.savedIndex()) < logBytes / 8) {
            for (long index = group.savedIndex() + 1; index <= log.lastIndex(); index++) {
                group.host.append(index, log.entryAt(index));
            }
            movedAt = view.now();
        }
    }

    /** Whatever the log's size: a split's child has no snapshot of its own, a raised group must shed its old entries, and one that has shrunk wastes the disk. */
    private boolean isDue(GroupReplica group) {
        long slack = view.settings().snapshotAfterBytes() / 512;
        return group.host.base() == GroupRecord.Base.SPLIT
                || group.wantedSavedIndex > group.savedIndex()
                || (group.hasState() && group.savedVersion() < group.lazyState().version())
                || (store.snapshotBytes(group.id) > 2 * group.stateBytes() + slack
                        && group.savedStateBytes() - group.stateBytes() > slack / 2 // A file also holds deployed jars.
                        && group.appliedIndex() > group.savedIndex());
    }

    private static boolean canSave(GroupReplica group, Predicate<GroupReplica> isFree) {
        return group.hasState() && !group.isPinned() && isFree.test(group);
    }
}
