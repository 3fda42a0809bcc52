package io.muster.objects.tasks;

import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * How many tasks each worker asked for when it joined. Workers ask for the same tasks set after set, so one that has two
 * more than another must give one up, or the fleet would wait for it every time.
 */
final class TaskShares {
    static final int SHARE = 29;
    static final int LAST_TASK = 30;
    static final int NONE = -1;

    /** A worker that is not listed has one task. */
    private final Map<Long, Integer> byWorker = new TreeMap<>();

    /** Each listed worker's last task, with its share in the upper half. */
    private final TreeSet<Long> lastTasks = new TreeSet<>();

    void onFirstClaim(long worker, long[] hint) {
        if (hint.length > 1 && hint[hint.length - 1] >>> 31 == 0) {
            byWorker.put(worker, hint.length);
            lastTasks.add((long) hint.length << 32 | hint[hint.length - 1]);
        }
    }

    /** A task for a worker that has done its own, or {@link #NONE} if that would make the shares no more even. */
    int takeSurplus(long worker, IntPredicate isUnclaimed) {
        int share = byWorker.getOrDefault(worker, 1);
        while (!lastTasks.isEmpty() && lastTasks.last() >> 32 > share + 1) {
            int task = lastTasks.pollLast().intValue();
            if (isUnclaimed.test(task)) {
                byWorker.put(worker, share + 1);
                return task;
            }
        }
        return NONE;
    }

    void save(RecordRuns records) {
        records.addNow(
                        SHARE,
                        byWorker.entrySet(),
                        (share, out) -> out.i64(share.getKey()).varint(share.getValue()))
                .add(LAST_TASK, lastTasks.stream().mapToLong(task -> task).toArray());
    }

    void restore(int tag, ByteReader in) {
        if (tag == SHARE) {
            byWorker.put(in.i64(), in.natural());
        } else {
            lastTasks.add(in.varint());
        }
    }

    long bytes() {
        return 64L * (byWorker.size() + lastTasks.size());
    }
}
