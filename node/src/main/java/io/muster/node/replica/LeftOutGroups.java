package io.muster.node.replica;

import io.muster.node.identity.GroupRecord;
import io.muster.node.status.Absence;
import io.muster.replication.HardState;
import io.muster.storage.Store;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last defence against a folder that ends every start. A committed entry cannot be skipped, so the node runs without
 * the group that has it, or without its largest groups if together they are too much. To its peers such a replica is down,
 * and its files stay as they are for a later start.
 */
final class LeftOutGroups {
    private static final Logger LOG = LoggerFactory.getLogger(LeftOutGroups.class);

    /** A run that lasts so long after it has loaded too much did not die of that. */
    private static final long SURVIVED_MILLIS = 10_000;

    private static final long SAVE_EVERY_MILLIS = 5000;
    private static final long SAVED_BYTES_PER_MILLI = 20_000;

    private record LeftOut(GroupRecord record, Absence.Cause cause) {}

    final FailedStarts starts;

    private final NodeView view;
    private final Store store;
    private final NodeBudget budget;
    private final Replicas groups;

    /** More than a node ever takes, and than half its heap. A death with less was of something else. */
    private final long deadlyBytes;

    private final NavigableMap<Integer, LeftOut> leftOut = new TreeMap<>();

    /** Of all replicas, as far as what the start found has been applied. */
    private long loadedBytes;

    private boolean notedOverfull;
    private boolean shed;
    private long overfullAt;
    private long loadedAt;
    private long nextSavesAt;

    LeftOutGroups(NodeView view, Store store, NodeBudget budget, Replicas groups) {
        this.view = view;
        this.store = store;
        this.budget = budget;
        this.groups = groups;
        deadlyBytes = Math.max(budget.memory().mostBytes(), view.settings().halfHeapBytes());
        starts = new FailedStarts(store.startNote(), view.settings().stateBytes());
    }

    boolean contains(int id) {
        return !leftOut.isEmpty() && leftOut.containsKey(id);
    }

    /** Whether the group may be a split's child whose parent is left out. */
    boolean hasAnyBefore(int id) {
        return leftOut.lowerKey(id) != null;
    }

    /** Whether its state is on disk only as its parent's snapshot and log. */
    boolean dependsOnParent(int id) {
        LeftOut child = leftOut.get(id);
        return child != null && child.record.base() == GroupRecord.Base.SPLIT;
    }

    List<Absence> absences() {
        return leftOut.entrySet().stream()
                .map(each -> new Absence(each.getKey(), each.getValue().cause))
                .toList();
    }

    void add(int id, GroupRecord record, Absence.Cause cause) {
        leftOut.put(id, new LeftOut(record, cause));
        shed |= cause == Absence.Cause.TOO_MUCH_DATA;
        LOG.error("This node {}", new Absence(id, cause).describe());
    }

    /** After a replica has loaded or applied more of what the start found. */
    void count(GroupReplica group) {
        long bytes = group.stateBytes();
        loadedBytes += bytes - group.countedAtStartBytes;
        group.countedAtStartBytes = bytes;
        noteIfOverfull(0);
    }

    /** Whether nothing more should be applied before {@link #makeRoom}. */
    boolean needsRoom() {
        return loadedBytes > starts.ceilingBytes()
                || (notedOverfull && loadedBytes > deadlyBytes && starts.wereOverfull());
    }

    /** Returns false if the snapshot that is being read, which holds so much by now, is the one that must go. */
    boolean makeRoom(long readBytes) {
        while ((noteIfOverfull(readBytes) && starts.wereOverfull())
                || loadedBytes + readBytes > starts.ceilingBytes()) {
            GroupReplica largest = largest();
            if (largest == null || largest.countedAtStartBytes < readBytes) {
                return false;
            }
            leaveOut(largest, Absence.Cause.TOO_MUCH_DATA);
        }
        return true;
    }

    void onRetired(GroupReplica group) {
        loadedBytes -= group.countedAtStartBytes;
        group.countedAtStartBytes = 0;
    }

    /** What is learned of the disk must hold for these too when they are loaded. */
    void loseTrust(boolean dataLost) {
        leftOut.replaceAll((id, before) -> {
            HardState old = before.record.hardState();
            HardState doubted = new HardState(
                    old.term(), old.votedFor(), old.commit(), 0, old.trustedAfter(), old.lost() || dataLost);
            if (!doubted.equals(old)) {
                store.saveRecord(id, before.record.with(doubted).encode());
            }
            return new LeftOut(before.record.with(doubted), before.cause);
        });
    }

    void tick(long now) {
        if (notedOverfull
                && !shed
                && (now - overfullAt > SURVIVED_MILLIS || budget.condition().isStopping())) {
            notedOverfull = false;
            starts.noteOverfull(false);
        }
        if (!shed && now - loadedAt > SURVIVED_MILLIS) {
            starts.forgetCeiling();
        }
        if (leftOut.isEmpty()) {
            return;
        }
        freeLog();
        // Or the next start would replay all that the operator has deleted to make room.
        if (now >= nextSavesAt) {
            nextSavesAt = now + SAVE_EVERY_MILLIS + budget.condition().stateBytes() / SAVED_BYTES_PER_MILLI;
            groups.all().forEach(group -> group.wantedSavedIndex = group.appliedIndex());
        }
    }

    /**
     * No snapshot will cover a left-out group's entries, so they are moved out of the log. Only those of the first group that
     * pins it are, which puts a parent's split on a shelf before its child's entries, as a start must read them.
     */
    private void freeLog() {

        int[] pinning = store.groupsPinningLog();
        long limit = groups.snapshots.policy.limitBytes();
        if (pinning.length == 0 || store.logBytes() <= limit / 2) {
            return;
        }
        GroupReplica parent = groups.find(pinning[0]);
        if (contains(pinning[0])) {
            store.shelve(pinning[0], store.freeBytes() - view.settings().diskReserveBytes() / 4);
        } else if (parent != null && isNeededByLeftOutGroup(parent) && store.logBytes() > 2 * limit) {
            leaveOut(parent, Absence.Cause.CHILD_LEFT_OUT);
        }
    }

    private static boolean isNeededByLeftOutGroup(GroupReplica group) {
        return group.isPinned()
                && (group.hasLeftOutChild || group.dependants.stream().anyMatch(LeftOutGroups::isNeededByLeftOutGroup));
    }

    private void leaveOut(GroupReplica group, Absence.Cause cause) {
        for (GroupReplica parent : groups.before(group.id)) {
            parent.hasLeftOutChild |= parent.dependants.contains(group) && group.host.base() == GroupRecord.Base.SPLIT;
        }
        groups.retire(group);
        group.letGoOfState();
        add(group.id, group.host.record(), cause);
    }

    private boolean noteIfOverfull(long readBytes) {
        starts.noteLoaded(loadedBytes + readBytes);
        loadedAt = view.now();
        boolean overfull = loadedBytes + readBytes > deadlyBytes;
        if (overfull) {
            notedOverfull = true;
            overfullAt = view.now();
            starts.noteOverfull(true);
        }
        return overfull;
    }

    private @Nullable GroupReplica largest() {
        return groups.all().stream()
                .filter(group -> group.countedAtStartBytes > 0)
                .max(Comparator.comparingLong(group -> group.countedAtStartBytes))
                .orElse(null);
    }
}
