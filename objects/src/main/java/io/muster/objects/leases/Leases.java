package io.muster.objects.leases;

import io.muster.objects.core.RecordRuns;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One object's leases, by key, by number, by place in line and by expiry. No change to one takes more than logarithmic time. */
final class Leases {
    /** The tags of saved records. Earlier releases saved only lower ones, so the first tells the formats apart. */
    static final int LAST_NUMBER = 16;

    static final int LEASE = 17;

    private static final int EMPTY_HEAP_BYTES = 288;
    private static final int HEAP_BYTES_PER_LEASE = 240;

    private static final Comparator<Lease> BY_EXPIRY = Comparator.comparingLong(Lease::expiry)
            .thenComparingLong(Lease::number)
            .thenComparingLong(Lease::waiter);

    private final Map<UUID, Lease> byKey = new HashMap<>();
    private final NavigableMap<Long, Lease> granted = new TreeMap<>();
    private final NavigableMap<Long, Lease> waiting = new TreeMap<>();
    private final NavigableSet<Lease> byExpiry = new TreeSet<>(BY_EXPIRY);
    private long lastNumber;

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
    Lease withKey(UUID key) {
        return byKey.get(key);
    }

    @Nullable
    Lease withNumber(long number) {
        return granted.get(number);
    }

    @Nullable
    Lease ofWaiter(long waiter) {
        return waiting.get(waiter);
    }

    @Nullable
    Lease firstInLine() {
        return waiting.isEmpty() ? null : waiting.firstEntry().getValue();
    }

    List<Lease> line() {
        return List.copyOf(waiting.values());
    }

    /** {@link Lease#NEVER} if none will expire. */
    long nextExpiry() {
        return byExpiry.isEmpty() ? Lease.NEVER : byExpiry.first().expiry();
    }

    Lease nextToExpire() {
        return byExpiry.first();
    }

    /** Adds a lease with the next number. */
    Lease grant(@Nullable UUID key, long amount, long expiry) {
        Lease lease = new Lease(key, 0, ++lastNumber, amount, expiry, false);
        add(lease);
        return lease;
    }

    void add(Lease lease) {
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

    void remove(Lease lease) {
        byKey.remove(lease.key());
        if (lease.isGranted()) {
            granted.remove(lease.number());
        } else {
            waiting.remove(lease.waiter());
        }
        byExpiry.remove(lease);
    }

    void setExpiry(Lease lease, long expiry, boolean isChosen) {
        remove(lease);
        add(lease.until(expiry, isChosen));
    }

    void shiftTimes(long millis) {
        for (Lease lease : List.copyOf(byExpiry)) {
            if (lease.expiry() != Lease.NEVER) {
                setExpiry(lease, Math.max(0, lease.expiry() + millis), lease.hasTerm());
            }
        }
    }

    RecordRuns save() {
        Lease[] all = byExpiry.toArray(Lease[]::new);
        return new RecordRuns()
                .add(LAST_NUMBER, new long[] {lastNumber})
                .add(LEASE, all.length, (out, index) -> all[index].write(out));
    }

    long heapBytes() {
        return EMPTY_HEAP_BYTES + (long) HEAP_BYTES_PER_LEASE * size();
    }
}
