package io.muster.state.namespace;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.IntervalSet;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Replies;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.table.CopyOnWrite;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's namespaces, with their totals and the order in which they fall due. Those are brought up to date for the
 * namespace last changed only when they are asked for or another is changed, so a run of calls pays once.
 */
public final class GroupNamespaces {
    public static final String GONE_BACK =
            "the namespace has gone back in time: a client saw calls confirmed that the nodes'"
                    + " disks no longer hold. Start the run again in a new namespace, or accept the loss with `muster namespace reopen`";

    /** In place of the time of a reopening. */
    public static final long NOT_NOTED = -1;

    /** As many as a cluster may have, and the default one. */
    private static final int MOST_GONE_BACK = 10_001;

    public final GroupClocks clocks;
    public final CopyOnWrite snapshots;

    private final Long2ObjectOpenHashMap<NamespaceState> byGeneration = new Long2ObjectOpenHashMap<>();
    private final IntervalSet dropped = new IntervalSet();
    private final SortedSet<Long> goneBack = new TreeSet<>();
    private final SortedMap<Long, Long> reopenedAt = new TreeMap<>();
    private final TreeSet<NamespaceState> schedule =
            new TreeSet<>(Comparator.<NamespaceState>comparingLong(space -> space.scheduledAt)
                    .thenComparingLong(space -> space.generation));
    private final SortedMap<Long, Integer> quotaSteps = new TreeMap<>();
    private @Nullable NamespaceState changing;
    private long bytes;
    private long objectCount;
    private long waiterCount;
    private long keptTotalsBytes;

    public GroupNamespaces(GroupClocks clocks) {
        this(clocks, new CopyOnWrite());
    }

    private GroupNamespaces(GroupClocks clocks, CopyOnWrite snapshots) {
        this.clocks = clocks;
        this.snapshots = snapshots;
    }

    public @Nullable NamespaceState find(long generation) {
        return byGeneration.get(generation);
    }

    /** Why the namespace takes no calls, or null if it does. */
    public byte @Nullable [] refusal(long generation) {
        if (hasGoneBack(generation)) {
            return Status.NO_NAMESPACE.result(GONE_BACK);
        }
        NamespaceState space = find(generation);
        if (space != null) {
            return space.sealed ? Status.LATER.result("namespace " + generation + " is being dropped") : null;
        }
        return dropped.contains(generation) ? wasDropped(generation) : null;
    }

    public boolean isLocked(long generation, int slot) {
        NamespaceState space = find(generation);
        return space != null && space.room.isLocked(slot);
    }

    /** The namespace, made if need be. It may be changed until any other method here is called. */
    public NamespaceState change(long generation) {
        if (changing == null || changing.generation != generation) {
            settle();
            NamespaceState space = find(generation);
            if (space == null) {
                space = new NamespaceState(generation, clocks, snapshots);
                space.setQuotaStep(quotaSteps.getOrDefault(generation, 0));
                byGeneration.put(generation, space);
            }
            changing = space;
        }
        return changing;
    }

    public void seal(long generation) {
        if (!dropped.contains(generation)) {
            change(generation).sealed = true;
        }
    }

    public void unseal(long generation) {
        if (find(generation) != null) {
            change(generation).sealed = false;
        }
    }

    /** Refuses its calls from now on. Its waiters are told so, but stay, in case it is reopened. */
    public void markGoneBack(long generation, Replies replies) {
        NamespaceState space = find(generation);
        if (!dropped.contains(generation)
                && goneBack.size() < MOST_GONE_BACK
                && goneBack.add(generation)
                && space != null) {
            answerWaiters(space, Status.DROPPED.result(GONE_BACK), replies);
        }
    }

    public void reopen(long generation, long clusterTime) {
        goneBack.remove(generation);
        if (clusterTime != NOT_NOTED) {
            reopenedAt.put(generation, clusterTime);
        }
    }

    /** The cluster time at which each was last reopened. */
    public SortedMap<Long, Long> reopenings() {
        return Collections.unmodifiableSortedMap(reopenedAt);
    }

    /** Whether its drop has begun. */
    public boolean isRetired(long generation) {
        NamespaceState space = find(generation);
        return space == null ? dropped.contains(generation) : space.sealed;
    }

    public boolean hasGoneBack(long generation) {
        return !goneBack.isEmpty() && goneBack.contains(generation);
    }

    public long[] goneBack() {
        return goneBack.stream().mapToLong(Long::longValue).toArray();
    }

    public long[] overQuota() {
        return QuotaSteps.list(quotaSteps);
    }

    /** Replaces the generations that may not grow, which are listed as {@link QuotaSteps} says. */
    public void setOverQuota(long[] generations) {
        quotaSteps.clear();
        quotaSteps.putAll(QuotaSteps.byGeneration(generations));
        quotaSteps.keySet().removeIf(dropped::contains);
        byGeneration.values().forEach(space -> space.setQuotaStep(quotaSteps.getOrDefault(space.generation, 0)));
    }

    /** Leaves the namespace itself as it is, because an open snapshot may still be reading it. */
    public void drop(long generation, Replies replies) {
        dropped.add(generation);
        goneBack.remove(generation);
        reopenedAt.remove(generation);
        quotaSteps.remove(generation);
        empty(generation, replies);
    }

    /** Takes away all that is held of it here, and leaves it open. */
    public void empty(long generation, Replies replies) {
        settle();
        NamespaceState space = byGeneration.remove(generation);
        if (space != null) {
            snapshots.onDropped(generation, space.countedBytes);
            count(space, 0, 0, 0, 0);
            schedule.remove(space);
            answerWaiters(space, wasDropped(generation), replies);
        }
    }

    private static void answerWaiters(NamespaceState space, byte[] result, Replies replies) {
        for (Waits waits : space.room.byObject()) {
            waits.waiters().forEach(waiter -> waiter.answer(result, replies));
        }
    }

    /** The namespace that has the earliest alarm or review, if any has one. */
    public @Nullable NamespaceState nextDue() {
        settle();
        return schedule.isEmpty() ? null : schedule.first();
    }

    public void forEachDropped(LongConsumer action) {
        dropped.forEach(action);
    }

    /** In order of generation. */
    public List<NamespaceState> all() {
        settle();
        return byGeneration.values().stream()
                .sorted(Comparator.comparingLong(space -> space.generation))
                .toList();
    }

    public long bytes() {
        settle();
        return bytes;
    }

    public long keptTotalsBytes() {
        settle();
        return keptTotalsBytes;
    }

    public long objectCount() {
        settle();
        return objectCount;
    }

    public long waiterCount() {
        settle();
        return waiterCount;
    }

    public GroupNamespaces splitOff(int firstSlot) {
        GroupNamespaces upper = new GroupNamespaces(clocks.copy(), snapshots.forChild());
        dropped.copyTo(upper.dropped);
        upper.goneBack.addAll(goneBack);
        upper.reopenedAt.putAll(reopenedAt);
        upper.quotaSteps.putAll(quotaSteps);
        for (NamespaceState space : all()) {
            change(space.generation).splitOff(firstSlot, upper.change(space.generation));
        }
        return upper;
    }

    /** Takes on what a backed-up group had sealed and dropped, and keeps clear of the numbers that its waiters had. */
    public void inherit(GroupNamespaces source) {
        keepClearOf(source);
        source.all().forEach(space -> seal(space.generation));
        source.dropped.forEach(generation -> drop(generation, Replies.NONE));
    }

    public void keepClearOf(GroupNamespaces source) {
        clocks.nextNumber = Math.max(clocks.nextNumber, source.clocks.nextNumber);
    }

    /** Writes what belongs to no object or client. */
    public void write(ByteWriter out) {
        clocks.write(out);
        dropped.write(out);
        List<NamespaceState> sealed =
                all().stream().filter(space -> space.sealed).toList();
        out.varint(sealed.size());
        sealed.forEach(space -> out.varint(space.generation));
    }

    public void restore(ByteReader in) {
        clocks.restore(in);
        dropped.restore(in);
        for (int left = in.count(); left > 0; left--) {
            restoreGeneration(SnapshotFormat.readNumber(in)).sealed = true;
        }
    }

    /** As {@link #change}, for a generation that a snapshot names. */
    public NamespaceState restoreGeneration(long generation) {
        SnapshotFormat.require(
                find(generation) != null || !dropped.contains(generation), "it uses a dropped namespace");
        return change(generation);
    }

    private void settle() {
        NamespaceState space = changing;
        if (space == null) {
            return;
        }
        changing = null;
        count(space, space.bytes(), space.objects.size(), space.room.waiterCount(), space.objects.keptTotalsBytes());
        long dueAt = space.dueAt();
        if (dueAt != space.scheduledAt) {
            schedule.remove(space);
            space.scheduledAt = dueAt;
            if (dueAt != GroupClocks.NEVER) {
                schedule.add(space);
            }
        }
        if (space.isEmpty()) {
            byGeneration.remove(space.generation);
        }
    }

    private void count(NamespaceState space, long newBytes, long newObjects, long newWaiters, long newKeptTotals) {
        bytes += newBytes - space.countedBytes;
        objectCount += newObjects - space.countedObjects;
        waiterCount += newWaiters - space.countedWaiters;
        keptTotalsBytes += newKeptTotals - space.countedKeptTotals;
        space.countedKeptTotals = newKeptTotals;
        space.countedBytes = newBytes;
        space.countedObjects = newObjects;
        space.countedWaiters = newWaiters;
    }

    private static byte[] wasDropped(long generation) {
        return Status.NO_NAMESPACE.result("namespace " + generation + " has been dropped");
    }
}
