package io.muster.replication;

import static io.muster.protocol.Invariants.invariant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of a replica's log that is in memory: the entries after a base position, and the memberships in them. */
public final class Log {
    /** A rough cost of keeping an entry, beyond its bytes. */
    private static final int ENTRY_OVERHEAD = 64;

    private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
    private @Nullable Entry[] ring = new Entry[16];
    /** For each entry, the running total of bytes up to and including it. */
    private long[] totals = new long[16];

    private LogPosition base = LogPosition.NOTHING;
    private long baseTotal;
    private long lastIndex;
    private Membership latest = Membership.UNKNOWN;

    public Log(LogPosition base, Membership membership) {
        reset(base, membership);
    }

    public LogPosition base() {
        return base;
    }

    public long lastIndex() {
        return lastIndex;
    }

    public LogPosition last() {
        return positionAt(lastIndex);
    }

    public LogPosition positionAt(long index) {
        return new LogPosition(termAt(index), index);
    }

    public long termAt(long index) {
        return index == base.index() ? base.term() : entryAt(index).term();
    }

    public Entry entryAt(long index) {
        invariant(index > base.index() && index <= lastIndex, "the entry is in memory", index, lastIndex);
        return Objects.requireNonNull(ring[slot(index)]);
    }

    /** The membership in force, committed or not. */
    public Membership membership() {
        return latest;
    }

    public Membership membershipAt(long index) {
        return memberships.floorEntry(index).getValue();
    }

    public long bytesAfter(long index) {
        return totalAt(lastIndex) - totalAt(index);
    }

    public void append(Entry entry) {
        if (lastIndex - base.index() == ring.length) {
            grow();
        }
        long total = totalAt(lastIndex) + entry.length() + ENTRY_OVERHEAD;
        lastIndex++;
        ring[slot(lastIndex)] = entry;
        totals[slot(lastIndex)] = total;
        if (entry.kind() == Entry.MEMBERSHIP) {
            latest = Membership.read(entry.body());
            memberships.put(lastIndex, latest);
        } else if (entry.kind() == Entry.SPLIT) {
            latest = latest.withSplit(last());
            memberships.put(lastIndex, latest);
        }
    }

    /** Forgets the entries up to an index that has been applied. */
    public void trimThrough(long index) {
        if (index <= base.index()) {
            return;
        }
        LogPosition newBase = positionAt(index);
        baseTotal = totalAt(index);
        for (long gone = base.index() + 1; gone <= index; gone++) {
            ring[slot(gone)] = null;
        }
        base = newBase;
        if (memberships.size() > 1) {
            memberships.headMap(memberships.floorKey(index)).clear();
        }
    }

    /** Whether the log is known to hold this position. Everything up to the base is committed, so it agrees. */
    boolean holds(LogPosition position) {
        return position.index() < base.index()
                || (position.index() <= lastIndex && termAt(position.index()) == position.term());
    }

    /** The entries after an index: at least one if there are any, and otherwise no more than the bytes given. */
    List<Entry> entriesAfter(long index, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        long limit = totalAt(index) + maxBytes;
        for (long next = index + 1; next <= lastIndex && (entries.isEmpty() || totalAt(next) <= limit); next++) {
            entries.add(entryAt(next));
        }
        return entries;
    }

    void truncateFrom(long index) {
        for (; lastIndex >= index; lastIndex--) {
            ring[slot(lastIndex)] = null;
        }
        memberships.tailMap(index).clear();
        latest = memberships.lastEntry().getValue();
    }

    void reset(LogPosition position, Membership membership) {
        Arrays.fill(ring, null);
        base = position;
        lastIndex = position.index();
        latest = membership;
        memberships.clear();
        memberships.put(position.index(), membership);
    }

    private long totalAt(long index) {
        return index <= base.index() ? baseTotal : totals[slot(index)];
    }

    private int slot(long index) {
        return (int) index & (ring.length - 1);
    }

    private void grow() {
        @Nullable Entry[] oldRing = ring;
        long[] oldTotals = totals;
        ring = new Entry[oldRing.length * 2];
        totals = new long[ring.length];
        for (long index = base.index() + 1; index <= lastIndex; index++) {
            int oldSlot = (int) index & (oldRing.length - 1);
            ring[slot(index)] = oldRing[oldSlot];
            totals[slot(index)] = oldTotals[oldSlot];
        }
    }
}
