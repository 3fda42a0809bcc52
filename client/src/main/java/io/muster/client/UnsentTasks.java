package io.muster.client;

import io.muster.client.engine.calls.TaskWrite;
import io.muster.protocol.TaskCalls;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tiny tasks that have finished, and wait to be sent in one call. Sending an attempt twice does no harm, so any thread may send
 * a copy of them. Thread-safe.
 */
final class UnsentTasks {
    /** A larger task may join a wave. */
    private static final int TINY_BYTES = 16 << 10;

    private static final int MOST_BYTES = 256 << 10;

    /** This also bounds the stack of a run whose stages are complete at once. */
    private static final int MOST_TASKS = 128;

    /** After so much work, a call costs little beside it. */
    private static final long LONGEST_WAIT_NANOS = 20_000_000;

    private final LongSupplier nanoTime;
    private final Map<Integer, List<TaskWrite>> attempts = new LinkedHashMap<>();
    private long bytes;
    private long since;
    private boolean wasBeaten;

    UnsentTasks(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    synchronized void begin() {
        bytes = 0;
        since = nanoTime.getAsLong();
        wasBeaten = false;
    }

    static boolean takes(long size) {
        return size < TINY_BYTES;
    }

    synchronized boolean mayWait() {
        return bytes < MOST_BYTES && attempts.size() + 1 < MOST_TASKS && !haveWaited(LONGEST_WAIT_NANOS);
    }

    synchronized boolean haveWaited(long nanos) {
        return nanoTime.getAsLong() - since >= nanos;
    }

    synchronized void add(int task, List<TaskWrite> writes, long size) {
        writes.forEach(TaskWrite::giveBack); // The next task may change the arrays that this one lent.
        attempts.put(task, writes);
        bytes += size;
    }

    synchronized boolean isEmpty() {
        return attempts.isEmpty();
    }

    synchronized Map<Integer, List<TaskWrite>> copy() {
        return new LinkedHashMap<>(attempts);
    }

    static Object[] asArguments(Map<Integer, List<TaskWrite>> sent) {
        return sent.entrySet().stream()
                .flatMap(attempt -> Stream.<Object>of(attempt.getKey(), new TaskWrite.Several(attempt.getValue())))
                .toArray();
    }

    /** Drops those that need not come again, by the result of {@code finish-all}. Returns whether there were any. */
    synchronized boolean settle(Set<Integer> sent, @Nullable Object result) {
        if (Boolean.FALSE.equals(result)) {
            return false;
        }
        Set<Long> notWon =
                result instanceof long[] tasks ? Arrays.stream(tasks).boxed().collect(Collectors.toSet()) : Set.of();
        wasBeaten |= sent.stream().anyMatch(task -> notWon.contains(TaskCalls.beaten(task)));
        return attempts.keySet().removeIf(task -> sent.contains(task) && !notWon.contains((long) task));
    }

    synchronized void settle(int task, boolean isBeaten) {
        attempts.remove(task);
        wasBeaten |= isBeaten;
    }

    synchronized boolean wasBeaten() {
        return wasBeaten;
    }
}
