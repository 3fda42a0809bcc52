package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.PackedLongs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A large batch takes long to gather and stage, and one rival that wins meanwhile has it refused. So that a trickle of
 * rivals cannot do that time after time, the tasks of a refused batch are kept for its node's next for a short while.
 */
final class Precedence {
    static final int TAG = 20;

    /** A smaller batch is as quick as its rivals. */
    private static final int LEAST_TASKS = 8;

    private static final long LEAST_MILLIS = 1000;

    private final Map<Long, Right> byDesk = new TreeMap<>();

    /** The tasks are sorted. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Right(long desk, long until, long[] tasks) {}

    /** Those of a batcher's tasks that are kept for other batchers. */
    long[] barring(long desk, long[] tasks, long now) {
        List<Right> others = byDesk.values().stream()
                .filter(right -> right.desk != desk && right.until > now)
                .toList();
        return Arrays.stream(others.isEmpty() ? new long[0] : tasks)
                .filter(task -> others.stream().anyMatch(right -> Arrays.binarySearch(right.tasks, task) >= 0))
                .toArray();
    }

    void onRefused(long desk, long[] sentBack, long now) {
        byDesk.values().removeIf(right -> right.until <= now);
        Right held = byDesk.get(desk);
        if (sentBack.length >= Math.max(LEAST_TASKS, held == null ? 0 : held.tasks.length / 2)) {
            long until = now + LEAST_MILLIS + sentBack.length;
            byDesk.put(
                    desk,
                    new Right(desk, until, Arrays.stream(sentBack).sorted().toArray()));
        }
    }

    /** Some of its workers may have gone elsewhere, so a right ends when most of it has been used. */
    void onCommitted(long desk, int tasks) {
        byDesk.computeIfPresent(desk, (key, right) -> 2 * tasks >= right.tasks.length ? null : right);
    }

    void clear() {
        byDesk.clear();
    }

    void save(RecordRuns records) {
        records.addNow(
                TAG,
                byDesk.values(),
                (right, out) -> PackedLongs.write(out.i64(right.desk).varint(right.until), right.tasks));
    }

    void restore(ByteReader in) {
        Right right = new Right(in.i64(), in.varint(), PackedLongs.read(in));
        byDesk.put(right.desk, right);
    }

    long bytes() {
        long bytes = 0;
        for (Right right : byDesk.values()) {
            bytes += 128 + (long) Long.BYTES * right.tasks.length;
        }
        return bytes;
    }
}
