package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.entry.ListGrowth;
import io.muster.node.flow.NodeCondition;
import io.muster.replication.Entry;
import io.muster.replication.LogPosition;
import io.muster.replication.RaftMessage;
import io.muster.state.core.Room;
import io.muster.storage.Store;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps entries out of a follower's log if they were made without its offer of room, and might not fit its heap or disk.
 * Once in the log, they would be applied at every start. Those that the others have committed were not paced either, so
 * they wait while the node is swamped.
 */
final class MissedEntries {
    /** So long after entries have been applied, they count as state. */
    private static final long COUNTED_MILLIS = 300;

    /** If the others have not committed refused entries by then, they cannot, and refusing would stop the group. */
    private static final long NEEDED_AFTER_MILLIS = 2000;

    /** Entries that stay uncommitted for longer do not keep other groups out. */
    private static final long LONGEST_COUNTED_MILLIS = 5000;

    /** After a refusal, so long goes by before the primary is told to send again. */
    private static final long PAUSE_MILLIS = 50;

    /** Fewer bytes of entries are not worth a snapshot, however low the disk is. */
    private static final long SLIGHT_BYTES = 256 << 10;

    /** Several ticks, in which the store is asked to look at its disk, and does so. */
    private static final long LOOK_MILLIS = 250;

    // How many primaries' queues may wait for the disk.
    private static final int UNSYNCED_QUEUES = 8;
    private static final int UNSYNCED_QUEUES_IN_STALL = 2;
    private static final long LEAST_UNSYNCED_BYTES = 16 << 20;

    private enum Verdict {
        TAKE,
        WAIT,
        ASK_FOR_SNAPSHOT
    }

    private static final class Taken {
        final GroupReplica group;
        final long bytes;
        final long lastIndex;
        final long takenAt;
        long unappliedAt;

        Taken(GroupReplica group, long bytes, long lastIndex, long now) {
            this.group = group;
            this.bytes = bytes;
            this.lastIndex = lastIndex;
            takenAt = unappliedAt = now;
        }

        boolean isOverAt(long now) {
            if (group.appliedIndex() < Math.min(lastIndex, group.replica.log().lastIndex())) {
                unappliedAt = now;
            }
            return group.retired || now - unappliedAt >= COUNTED_MILLIS || now - takenAt >= LONGEST_COUNTED_MILLIS;
        }
    }

    private final NodeView view;
    private final Store store;
    private final NodeBudget budget;
    private final List<Taken> taken = new ArrayList<>();

    /** What the lists of each message may add, which the length of a log does not show. */
    private final List<Taken> takenLists = new ArrayList<>();

    private long takenListBytes;
    private long tickedAtNanos;
    private long freeDiskKnownAt;

    /** By group, when uncommitted entries were first refused. */
    private final Int2LongMap refusedSince = new Int2LongOpenHashMap();

    MissedEntries(NodeView view, Store store, NodeBudget budget) {
        this.view = view;
        this.store = store;
        this.budget = budget;
        tickedAtNanos = view.clock().nanos();
    }

    /** The message as the replica is to receive it. */
    RaftMessage screen(int from, GroupReplica group, RaftMessage message, boolean swamped) {
        if (message instanceof RaftMessage.Append append
                && !append.isUrgent()
                && (view.now() < group.refusesEntriesUntil || isDiskFarBehind())) {
            return append.asBareHeartbeat();
        } else if (message instanceof RaftMessage.Append append
                && !append.entries().isEmpty()) {
            Verdict verdict = judge(group, append.previous(), append.entries(), append.commit(), swamped);
            group.offer.wantsSnapshot = verdict == Verdict.ASK_FOR_SNAPSHOT;
            if (verdict == Verdict.WAIT && !swamped) {
                // Or the rest of the window would be rejected, and sent again as fast as the link allows.
                group.refusesEntriesUntil = view.now() + PAUSE_MILLIS;
                return append.asBareHeartbeat();
            }
            return verdict == Verdict.TAKE ? append : append.withoutEntries();
        } else if (message instanceof RaftMessage.Copy copy && !copy.entries().isEmpty()) {
            Verdict verdict = isDiskFarBehind()
                    ? Verdict.WAIT
                    : judge(group, copy.previous(), copy.entries(), copy.commit(), swamped);
            if (verdict == Verdict.ASK_FOR_SNAPSHOT) {
                group.host.send(
                        from, new RaftMessage.Fetch(group.replica.term(), copy.life(), LogPosition.NOTHING.index()));
            }
            return verdict == Verdict.TAKE ? copy : copy.withoutEntries();
        }
        return message;
    }

    void tick(long now) {
        if (hasStoodStill()) {
            freeDiskKnownAt = now + LOOK_MILLIS;
        }
        tickedAtNanos = view.clock().nanos();
        taken.removeIf(each -> each.isOverAt(now));
        if (takenLists.removeIf(each -> each.isOverAt(now))) {
            takenListBytes = takenLists.stream().mapToLong(each -> each.bytes).sum();
        }
    }

    /** Each group's window is small, but a node has many. */
    private boolean isDiskFarBehind() {
        int queues = budget.condition().isDiskStalled() ? UNSYNCED_QUEUES_IN_STALL : UNSYNCED_QUEUES;
        return store.unsyncedBytes()
                > Math.max(LEAST_UNSYNCED_BYTES, queues * view.settings().queuedBytes());
    }

    private Verdict judge(GroupReplica group, LogPosition previous, List<Entry> entries, long commit, boolean swamped) {
        if (!group.hasState()) {
            return Verdict.TAKE;
        }
        boolean committed = previous.index() < commit;
        if (mayFillDisk(entries, committed) && (committed || !isNeeded(group))) {
            return Verdict.WAIT;
        }
        Growth growth = Growth.of(group, entries);
        if (committed || growth.beyondOffer == 0) {
            endRefusal(group, previous);
        }
        if (!committed && growth.beyondOffer == 0) {
            return Verdict.TAKE;
        } else if (committed && swamped) {
            return Verdict.WAIT;
        }
        long now = view.now();
        long listBytes = growth.addsData ? growthByLists(entries) : 0;
        long most = growth.most() + listBytes;
        long bearable = Math.min(budget.memory().bearableBytes(), bearableOnDisk(group, growth, committed));
        long others = takenListBytes;
        for (Taken each : taken) {
            others += each.group == group ? 0 : each.bytes;
        }
        if (most + others <= bearable) {
            endRefusal(group, previous);
        } else if (committed) {
            return most > bearable && group.unappliedBytes() == 0 ? Verdict.ASK_FOR_SNAPSHOT : Verdict.WAIT;
        } else if (!isNeeded(group)) {
            return Verdict.WAIT;
        }
        if (group.replica.holds(previous)) {
            taken.removeIf(each -> each.group == group);
            taken.add(new Taken(group, growth.most(), previous.index() + entries.size(), now));
            if (listBytes > 0) {
                takenLists.add(new Taken(group, listBytes, previous.index() + entries.size(), now));
                takenListBytes += listBytes;
            }
        }
        return Verdict.TAKE;
    }

    /** What was sent while this node stood still came with no offer of its disk, and arrives all at once. */
    private boolean mayFillDisk(List<Entry> entries, boolean committed) {
        NodeCondition condition = budget.condition();
        if (!condition.isDiskLow()) {
            return false;
        }
        long bytes = entries.stream().mapToLong(Entry::length).sum();
        return bytes + store.unsyncedBytes() >= SLIGHT_BYTES
                && (isFreeDiskOldNews() || (!committed && bytes > condition.lastResortDiskBytes()));
    }

    private boolean isFreeDiskOldNews() {
        return hasStoodStill() || view.now() < freeDiskKnownAt;
    }

    /** Not by the turn's time, which may have been read before the standstill. */
    private boolean hasStoodStill() {
        return (view.clock().nanos() - tickedAtNanos) / 1_000_000
                > view.settings().timing().electionMillis();
    }

    /** Notes a refusal of uncommitted entries, and says whether such refusals have gone on for too long. */
    private boolean isNeeded(GroupReplica group) {
        long now = view.now();
        return now - refusedSince.computeIfAbsent(group.id, _ -> now) >= NEEDED_AFTER_MILLIS;
    }

    private static long growthByLists(List<Entry> entries) {
        return entries.stream()
                .filter(entry -> entry.kind() == Commands.CALLS)
                .mapToLong(entry -> ListGrowth.of(Commands.Calls.read(entry)))
                .sum();
    }

    /** Entries that were made for a low disk add no data, and so take only half their growth. Long deletes could still fill it. */
    private long bearableOnDisk(GroupReplica group, Growth growth, boolean committed) {
        if (growth.addsData) {
            return budget.condition().bearableDiskBytes();
        }
        if (!committed || growth.bytes < SLIGHT_BYTES) {
            return Long.MAX_VALUE;
        }
        return budget.condition().hasDiskFor(group.stateBytes(), 0, 0)
                ? 2 * budget.condition().spareDiskBytes()
                : 2 * budget.condition().lastResortDiskBytes();
    }

    /** Entries that come after refused ones are rejected whatever their size, so they say nothing of those. */
    private void endRefusal(GroupReplica group, LogPosition previous) {
        if (!refusedSince.isEmpty() && group.replica.holds(previous)) {
            refusedSince.remove(group.id);
        }
    }

    /**
     * @param bytes of these entries and those that are yet to be applied
     * @param beyondOffer how far their ceilings pass what this replica has lately offered
     * @param addsData false if they were made for a disk that is low
     */
    private record Growth(long bytes, long beyondOffer, boolean addsData) {
        static Growth of(GroupReplica group, List<Entry> entries) {
            long bytes = group.replica.log().bytesAfter(group.appliedIndex());
            long ceiling = 0;
            boolean addsData = false;
            for (Entry entry : entries) {
                bytes += entry.length();
                if (entry.kind() == Commands.CALLS || entry.kind() == Commands.LAST_PIECE) {
                    Room room = Commands.Calls.read(entry).room();
                    ceiling = Math.max(ceiling, room.ceiling());
                    addsData |= !room.diskLow();
                }
            }
            return new Growth(bytes, Math.max(0, ceiling - group.offer.promisedCeiling()), addsData);
        }

        /** Whole calls add up to twice their own size, and beyond that what their ceilings allow. */
        long most() {
            return 2 * bytes + beyondOffer;
        }
    }
}
