package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Batches that wait to be decided together, because a primary has added some of their writes up. Each names its shared
 * pieces, and how many batches are in them. A batch whose piece was staged twice has heard of only one copy, so the
 * other never has all its batches here, and never counts.
 */
final class TiedBatches {
    static final int TAG = 21;

    /** A slot, a ticket and a number of batches. */
    static final int LONGS_PER_SHARE = 3;

    private static final long LEAST_PATIENCE_MILLIS = 250;
    private static final long MOST_PATIENCE_MILLIS = 1000;

    private final Map<Long, Batch> byWaiter = new LinkedHashMap<>(0);
    private long giveUpAt;

    /** What a node asks the set to commit. */
    @SuppressWarnings("ArrayRecordComponent")
    record Batch(long id, long desk, long[] tasks, long[] receipts, long[] shares) {
        long bytes() {
            return 192 + (long) Long.BYTES * (tasks.length + receipts.length + shares.length);
        }

        private void write(ByteWriter out) {
            out.i64(id).i64(desk);
            List.of(tasks, receipts, shares).forEach(numbers -> PackedLongs.write(out, numbers));
        }
    }

    private record Piece(long slot, long ticket) {}

    /** Whether every shared piece would have all its batches, if this one joined those that wait. */
    boolean isCompletedBy(Batch last) {
        Map<Piece, Long> missing = new HashMap<>();
        byWaiter.values().forEach(batch -> countIn(batch, missing));
        countIn(last, missing);
        return missing.values().stream().allMatch(batches -> batches == 0);
    }

    private static void countIn(Batch batch, Map<Piece, Long> missing) {
        long[] shares = batch.shares;
        for (int i = 0; i + LONGS_PER_SHARE <= shares.length; i += LONGS_PER_SHARE) {
            missing.merge(new Piece(shares[i], shares[i + 1]), shares[i + 2] - 1, (left, first) -> left - 1);
        }
    }

    /** If the others take as long again as the first one's tasks have, their nodes have probably died. */
    void add(long waiter, Batch batch, long ageMillis, long now) {
        if (byWaiter.isEmpty()) {
            giveUpAt = now + Math.min(Math.max(ageMillis, LEAST_PATIENCE_MILLIS), MOST_PATIENCE_MILLIS);
        }
        byWaiter.put(waiter, batch);
    }

    void remove(long waiter) {
        byWaiter.remove(waiter);
    }

    /** By their waiters. */
    Map<Long, Batch> takeAll() {
        Map<Long, Batch> all = new LinkedHashMap<>(byWaiter);
        byWaiter.clear();
        return all;
    }

    long giveUpAt() {
        return byWaiter.isEmpty() ? Schedule.NEVER : giveUpAt;
    }

    void shiftTimes(long millis) {
        giveUpAt += millis;
    }

    void save(RecordRuns records) {
        records.addNow(
                TAG,
                byWaiter.entrySet(),
                (tied, out) -> tied.getValue().write(out.signed(giveUpAt).varint(tied.getKey())));
    }

    void restore(ByteReader in) {
        giveUpAt = in.signed();
        byWaiter.put(
                in.varint(),
                new Batch(in.i64(), in.i64(), PackedLongs.read(in), PackedLongs.read(in), PackedLongs.read(in)));
    }

    long bytes() {
        return byWaiter.values().stream().mapToLong(Batch::bytes).sum();
    }
}
