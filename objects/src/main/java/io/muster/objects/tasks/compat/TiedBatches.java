package io.muster.objects.tasks.compat;

import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batches that wait to be decided together, because a primary of format 3 or 4 has added some of their writes up. Each names its shared
 * pieces, and how many batches are in them. A batch whose piece was staged twice has heard of only one copy, so the
 * other never has all its batches here, and never counts.
 */
public final class TiedBatches {
    public static final int TAG = 21;

    /** A slot, a ticket and a number of batches. */
    static final int LONGS_PER_SHARE = 3;

    private static final long LEAST_PATIENCE_MILLIS = 250;
    private static final long MOST_PATIENCE_MILLIS = 1000;

    private final Map<Long, Batch> byWaiter = new LinkedHashMap<>(0);
    private long giveUpAt;

    /** What a node asks the set to commit. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Batch(long id, long desk, long[] tasks, long[] receipts, long[] shares) {
        long bytes() {
            return 192 + (long) Long.BYTES * (tasks.length + receipts.length + shares.length);
        }

        private void write(ByteWriter out) {
            out.i64(id).i64(desk);
            List.of(tasks, receipts, shares).forEach(numbers -> PackedLongs.write(out, numbers));
        }
    }

    private record Piece(long slot, long ticket) {}

    /** The set's part. */
    public interface Judge {
        boolean mayCommit(long batch, long desk, long[] tasks, long now);

        void commit(long batch, long desk, long[] tasks, long[] receipts, long now);

        void sendBack(long batch, long now);

        byte[] decision(boolean committed, long[] tasks, long[] barred);
    }

    public void decide(Batch asked, long ageMillis, Judge set, Invocation call) {
        call.reserve(asked.bytes());
        if (isCompletedBy(asked)) {
            call.complete(set.decision(decideAll(asked, set, call), asked.tasks, new long[0]));
        } else {
            add(call.park(), asked, ageMillis, call.now());
        }
    }

    /** Commits those that wait and the last that they need, or none of them. Without the last, none. */
    public boolean decideAll(@Nullable Batch last, Judge set, Context context) {
        long now = context.now();
        Map<Long, Batch> waiting = takeAll();
        List<Batch> all = Stream.concat(waiting.values().stream(), Stream.ofNullable(last))
                .toList();
        Set<Long> tasks = new HashSet<>();
        boolean commits = last != null
                && all.stream()
                        .allMatch(batch -> set.mayCommit(batch.id, batch.desk, batch.tasks, now)
                                && Arrays.stream(batch.tasks).allMatch(tasks::add));
        for (Batch batch : all) {
            if (commits) {
                set.commit(batch.id, batch.desk, batch.tasks, batch.receipts, now);
            } else {
                set.sendBack(batch.id, now);
            }
        }
        waiting.forEach((waiter, batch) -> context.wake(waiter, set.decision(commits, batch.tasks, new long[0])));
        return commits;
    }

    /** Whether every shared piece would have all its batches, if this one joined those that wait. */
    private boolean isCompletedBy(Batch last) {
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
    private void add(long waiter, Batch batch, long ageMillis, long now) {
        if (byWaiter.isEmpty()) {
            giveUpAt = now + Math.min(Math.max(ageMillis, LEAST_PATIENCE_MILLIS), MOST_PATIENCE_MILLIS);
        }
        byWaiter.put(waiter, batch);
    }

    public void remove(long waiter) {
        byWaiter.remove(waiter);
    }

    /** By their waiters. */
    public Map<Long, Batch> takeAll() {
        Map<Long, Batch> all = new LinkedHashMap<>(byWaiter);
        byWaiter.clear();
        return all;
    }

    public long giveUpAt() {
        return byWaiter.isEmpty() ? Long.MAX_VALUE : giveUpAt;
    }

    public void shiftTimes(long millis) {
        giveUpAt += millis;
    }

    public void save(RecordRuns records) {
        records.addNow(
                TAG,
                byWaiter.entrySet(),
                (tied, out) -> tied.getValue().write(out.signed(giveUpAt).varint(tied.getKey())));
    }

    public void restore(ByteReader in) {
        giveUpAt = in.signed();
        byWaiter.put(
                in.varint(),
                new Batch(in.i64(), in.i64(), PackedLongs.read(in), PackedLongs.read(in), PackedLongs.read(in)));
    }

    public long bytes() {
        return byWaiter.values().stream().mapToLong(Batch::bytes).sum();
    }
}
