package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import java.util.Map;
import java.util.TreeMap;

/** The batches whose homes have said that they are staging them. */
final class StagingLeases {
    static final int TAG = 43;

    private static final long LEASE_MILLIS = 10_000;

    private final Map<Long, Long> expiryByBatch = new TreeMap<>();

    void renew(long batch, long now) {
        expiryByBatch.values().removeIf(expiry -> expiry <= now);
        expiryByBatch.put(batch, now + LEASE_MILLIS);
    }

    boolean isHeld(long batch, long now) {
        return expiryByBatch.getOrDefault(batch, now) > now;
    }

    void end(long batch) {
        expiryByBatch.remove(batch);
    }

    void clear() {
        expiryByBatch.clear();
    }

    void save(RecordRuns records) {
        records.addNow(
                TAG,
                expiryByBatch.entrySet(),
                (lease, out) -> out.i64(lease.getKey()).signed(lease.getValue()));
    }

    void restore(ByteReader in) {
        expiryByBatch.put(in.i64(), in.signed());
    }

    long bytes() {
        return 96L * expiryByBatch.size();
    }
}
