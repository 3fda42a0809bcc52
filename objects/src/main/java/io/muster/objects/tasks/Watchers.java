package io.muster.objects.tasks;

import io.muster.objects.core.Context;
import io.muster.objects.core.RecordRuns;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The nodes that have idle workers. An idle worker is never handed a task, since it may be dead, and each such grant
 * would cost a lease. It is told to claim again, and twice as many are told each time until one does.
 */
final class Watchers {
    static final int PROGRESS = 16;
    static final int WATCHER = 17;

    /** How long woken workers have to claim. */
    private static final long CALL_INTERVAL_MILLIS = 50;

    /** Once all have been woken in vain, the interval doubles up to this many times. */
    private static final int MOST_DOUBLINGS = 4;

    private final Map<Long, Integer> idleByWaiter = new LinkedHashMap<>();
    private long nextCallAt;
    private int fruitlessCalls;
    private int doublings;

    void add(long waiter, int idle) {
        idleByWaiter.put(waiter, idle);
    }

    void remove(long waiter) {
        idleByWaiter.remove(waiter);
    }

    long idle() {
        return idleByWaiter.values().stream().mapToLong(idle -> idle).sum();
    }

    void wakeAll(byte[] result, Context context) {
        idleByWaiter.keySet().forEach(waiter -> context.wake(waiter, result));
    }

    void onGrant() {
        fruitlessCalls = doublings = 0;
    }

    long callAt(long workAt) {
        return idleByWaiter.isEmpty() ? Schedule.NEVER : Math.max(nextCallAt, workAt);
    }

    /** Tells nodes how many workers to wake. The last gets all that is left, as it may have more by now. */
    void call(long tasks, Context context) {
        long left = tasks << fruitlessCalls;
        fruitlessCalls = Math.min(20, fruitlessCalls + 1);
        nextCallAt = context.now() + (CALL_INTERVAL_MILLIS << doublings);
        doublings = left >= idle() ? Math.min(MOST_DOUBLINGS, doublings + 1) : 0;
        for (Iterator<Map.Entry<Long, Integer>> all = idleByWaiter.entrySet().iterator(); left > 0 && all.hasNext(); ) {
            Map.Entry<Long, Integer> watcher = all.next();
            long share = all.hasNext() ? Math.min(left, watcher.getValue()) : left;
            context.wake(watcher.getKey(), Values.result(share));
            all.remove();
            left -= share;
        }
    }

    void shiftTimes() {
        nextCallAt = 0;
    }

    void save(RecordRuns records) {
        records.add(
                        PROGRESS,
                        new ByteWriter()
                                .varint(nextCallAt)
                                .varint(fruitlessCalls)
                                .varint(doublings))
                .addNow(
                        WATCHER,
                        idleByWaiter.entrySet(),
                        (watcher, out) -> out.varint(watcher.getKey()).varint(watcher.getValue()));
    }

    void restoreProgress(ByteReader in) {
        nextCallAt = in.varint();
        fruitlessCalls = in.upTo(20);
        doublings = in.upTo(MOST_DOUBLINGS);
    }

    long bytes() {
        return 96 + 96L * idleByWaiter.size();
    }
}
