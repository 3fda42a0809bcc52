package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.PackedLongs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A set's decisions on batches. It needs to remember only those that are committed and not yet applied, and those that
 * were given up before they were decided. Any other batch that comes again is refused, since one of its tasks is won.
 */
final class Commits {
    static final int PENDING = 14;
    static final int GIVEN_UP = 15;
    static final int KEPT = 22;

    /** The node that committed a batch applies it at once. After this long, others help. */
    private static final long OVERDUE_MILLIS = 200;

    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private final Set<Long> givenUp = new TreeSet<>();

    /** Batches whose pieces have grown old, with the task that their worker was at when the set first heard of that. */
    private final Map<Long, Integer> kept = new TreeMap<>();

    private int tasks;
    private long bytes;

    @SuppressWarnings("ArrayRecordComponent")
    private record Pending(long batch, int tasks, long committedAt, long[] receipts) {}

    static long bytesOf(long[] receipts) {
        return 128 + (long) Long.BYTES * receipts.length;
    }

    boolean isPending(long batch) {
        return pending.containsKey(batch);
    }

    long[] pendingBatches() {
        return pending.keySet().stream().mapToLong(batch -> batch).toArray();
    }

    boolean wasGivenUp(long batch) {
        return givenUp.contains(batch);
    }

    boolean isEmpty() {
        return pending.isEmpty();
    }

    /** How many tasks are won but not yet written. */
    int tasks() {
        return tasks;
    }

    void commit(long batch, int taskCount, long[] receipts, long now) {
        pending.put(batch, new Pending(batch, taskCount, now, receipts));
        tasks += taskCount;
        bytes += bytesOf(receipts);
    }

    /** Returns how many tasks the batch had, or 0 if it is not pending. */
    int complete(long batch) {
        Pending done = pending.remove(batch);
        if (done == null) {
            return 0;
        }
        tasks -= done.tasks;
        bytes -= bytesOf(done.receipts);
        return done.tasks;
    }

    void giveUp(long batch) {
        givenUp.add(batch);
        kept.remove(batch);
    }

    /** Returns the task that was first given for the batch. */
    int keepFor(long batch, int task) {
        return kept.computeIfAbsent(batch, first -> task);
    }

    /** A set that has ended commits nothing more. */
    void forgetGivenUp() {
        givenUp.clear();
        kept.clear();
    }

    /** So that the group's clock moves on until the oldest batch is overdue. */
    long nextOverdueAt(long now) {
        for (Pending batch : pending.values()) {
            if (batch.committedAt + OVERDUE_MILLIS > now) {
                return batch.committedAt + OVERDUE_MILLIS;
            }
        }
        return Schedule.NEVER;
    }

    List<TaskSet.Committed> overdue(long now) {
        return pending.values().stream()
                .takeWhile(batch -> batch.committedAt + OVERDUE_MILLIS <= now)
                .map(batch -> new TaskSet.Committed(batch.batch, batch.receipts))
                .toList();
    }

    void shiftTimes(long millis) {
        pending.replaceAll((id, batch) -> new Pending(id, batch.tasks, batch.committedAt + millis, batch.receipts));
    }

    void save(RecordRuns records) {
        List<Pending> batches = List.copyOf(pending.values());
        records.add(PENDING, batches.size(), (out, i) -> {
            Pending batch = batches.get(i);
            PackedLongs.write(out.varint(batch.batch).varint(batch.tasks).signed(batch.committedAt), batch.receipts);
        });
        records.add(GIVEN_UP, givenUp.stream().mapToLong(batch -> batch).toArray());
        records.addNow(
                KEPT,
                kept.entrySet(),
                (entry, out) -> out.varint(entry.getKey()).varint(entry.getValue()));
    }

    void restorePending(ByteReader in) {
        long batch = in.varint();
        int taskCount = in.natural();
        long committedAt = in.signed();
        commit(batch, taskCount, PackedLongs.read(in), committedAt);
    }

    long bytes() {
        return 160 + bytes + 64L * (givenUp.size() + kept.size());
    }
}
