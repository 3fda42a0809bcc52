package io.muster.objects.leases;

import io.muster.objects.core.RecordRuns;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One object's leases, by key, by number, by place in line and by expiry. No change to one takes more than logarithmic time. */
final class LeaseTable {
    /** The tags of saved records. Earlier releases saved only lower ones, so the first tells the formats apart. */
    static final int LAST_NUMBER = 16;

    static final int LEASE = 17;
    /** Above the tags that queues and semaphores add. */
    static final int LAST_DELETED = 24;

    private static final int EMPTY_HEAP_BYTES = 40;
    private static final int HEAP_BYTES_OF_TABLES = 288;
    static final int HEAP_BYTES_PER_LEASE = 240;

    private static final Comparator<LeaseEntry> BY_EXPIRY = Comparator.comparingLong(LeaseEntry::expiry)
            .thenComparingLong(LeaseEntry::number)
            .thenComparingLong(LeaseEntry::waiter);

    // A cluster may have millions of idle queues, so these are made only while there are leases.
    private NavigableMap<UUID, LeaseEntry> byKey = Collections.emptyNavigableMap();
    private NavigableMap<Long, LeaseEntry> granted = Collections.emptyNavigableMap();
    private NavigableMap<Long, LeaseEntry> waiting = Collections.emptyNavigableMap();
    private NavigableSet<LeaseEntry> byExpiry = Collections.emptyNavigableSet();
    private long lastNumber;
    /** The numbers up to this one were given out by objects that had been deleted when this one was made. */
    long lastDeleted;

    int size() {
        return byExpiry.size();
    }

    boolean hasGrants() {
        return !granted.isEmpty();
    }

    long lastNumber() {
        return lastNumber;
    }

    void startAbove(long number) {
        lastNumber = number;
    }

    @Nullable
    LeaseEntry withKey(UUID key) {
        return byKey.get(key);
    }

    /** Those whose keys begin with the holder. */
    List<LeaseEntry> ofHolder(long holder) {
        UUID first = new UUID(holder, Long.MIN_VALUE);
        return List.copyOf(byKey.subMap(first, true, new UUID(holder, Long.MAX_VALUE), true)
                .values());
    }

    @Nullable
    LeaseEntry withNumber(long number) {
        return granted.get(number);
    }

    /** The lowest number above this one that a lease has, or {@link Long#MAX_VALUE}. */
    long numberAfter(long number) {
        return Objects.requireNonNullElse(granted.higherKey(number), Long.MAX_VALUE);
    }

    @Nullable
    LeaseEntry ofWaiter(long waiter) {
        return waiting.get(waiter);
    }

    @Nullable
    LeaseEntry firstInLine() {
        return waiting.isEmpty() ? null : waiting.firstEntry().getValue();
    }

    Collection<LeaseEntry> grants() {
        return granted.values();
    }

    List<LeaseEntry> line() {
        return List.copyOf(waiting.values());
    }

    /** {@link LeaseEntry#NEVER} if none will expire. */
    long nextExpiry() {
        return byExpiry.isEmpty() ? LeaseEntry.NEVER : byExpiry.first().expiry();
    }

    LeaseEntry nextToExpire() {
        return byExpiry.first();
    }

    /** Adds a lease with the next number. */
    LeaseEntry grant(@Nullable UUID key, long amount, long expiry) {
        LeaseEntry lease = new LeaseEntry(key, 0, ++lastNumber, amount, expiry, false);
        add(lease);
        return lease;
    }

    void add(LeaseEntry lease) {
        if (size() == 0) {
            byKey = new TreeMap<>();
            granted = new TreeMap<>();
            waiting = new TreeMap<>();
            byExpiry = new TreeSet<>(BY_EXPIRY);
        }
        if (lease.key() != null) {
            byKey.put(lease.key(), lease);
        }
        if (lease.isGranted()) {
            granted.put(lease.number(), lease);
        } else {
            waiting.put(lease.waiter(), lease);
        }
        byExpiry.add(lease);
    }

    void remove(LeaseEntry lease) {
        if (lease.key() != null) {
            byKey.remove(lease.key());
        }
        if (lease.isGranted()) {
            granted.remove(lease.number());
        } else {
            waiting.remove(lease.waiter());
        }
        byExpiry.remove(lease);
        if (size() == 0) {
            byKey = Collections.emptyNavigableMap();
            granted = Collections.emptyNavigableMap();
            waiting = Collections.emptyNavigableMap();
            byExpiry = Collections.emptyNavigableSet();
        }
    }

    void setExpiry(LeaseEntry lease, long expiry, boolean isChosen) {
        remove(lease);
        add(lease.until(expiry, isChosen));
    }

    void shiftTimes(long millis) {
        for (LeaseEntry lease : List.copyOf(byExpiry)) {
            if (lease.expiry() != LeaseEntry.NEVER) {
                setExpiry(lease, Math.max(0, lease.expiry() + millis), lease.hasTerm());
            }
        }
    }

    RecordRuns save() {
        LeaseEntry[] all = byExpiry.toArray(LeaseEntry[]::new);
        return new RecordRuns()
                .add(LAST_NUMBER, new long[] {lastNumber})
                .add(LAST_DELETED, lastDeleted == 0 ? new long[0] : new long[] {lastDeleted})
                .add(LEASE, all.length, (out, index) -> all[index].write(out));
    }

    long heapBytes() {
        return EMPTY_HEAP_BYTES + (size() == 0 ? 0 : HEAP_BYTES_OF_TABLES + (long) HEAP_BYTES_PER_LEASE * size());
    }
}
