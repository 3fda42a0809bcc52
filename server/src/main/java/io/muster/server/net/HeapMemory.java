package io.muster.server.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.muster.node.env.Inflow;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The node's one total for long calls and results on a small heap, where the bounds of their buffers add up to more than is
 * free. It asks the collector, so no copy can be left out. Nobody holds a part of it, and nothing waits for ever: past the
 * total, each inflow slows to a trickle, since what fills the heap may be waiting for the next call. Any thread may use it.
 */
public final class HeapMemory {
    public static final HeapMemory OF_NODE = ofThisJvm();

    /** Up to this length, the buffers' own bounds are enough. */
    private static final int UNCOUNTED_BYTES = 3 << 19;

    /** So they are from this heap on, where a full collection would take too long. */
    private static final long LARGE_HEAP_BYTES = 512 << 20;

    /** What has just been let in counts so many times and for so long, since its copies have yet to be made. */
    private static final int COPIES = 3;

    private static final long COPYING_MILLIS = 100;

    /** The trickle's gap, which doubles with each such share of the heap by which the total is passed. */
    private static final long LEAST_GAP_MILLIS = 250;

    private static final int DOUBLINGS_PER_HEAP = 32;

    private static final int TIME_PER_COLLECTING_TIME = 10;

    private final long heapBytes;
    private final long totalBytes;
    private final LongSupplier usedBytes;
    private final Runnable collect;
    private final LongSupplier clockMillis;
    private final long startedAt;
    private final Queue<Admitted> recent = new ArrayDeque<>();
    private final Map<Inflow, Long> lastAdmittedAt = new EnumMap<>(Inflow.class);
    private long nextCollectionAt;

    private record Admitted(long bytes, long at) {}

    HeapMemory(long heapBytes, LongSupplier usedBytes, Runnable collect, LongSupplier clockMillis) {
        this.heapBytes = heapBytes;
        this.usedBytes = usedBytes;
        this.collect = collect;
        this.clockMillis = clockMillis;
        totalBytes = heapBytes / 8 * 5;
        startedAt = nextCollectionAt = clockMillis.getAsLong();
    }

    /** Eden is left out: it is mostly garbage, it takes only what the rest leaves, and G1 puts no long array there. */
    private static HeapMemory ofThisJvm() {
        List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool ->
                        pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
                .toList();
        return new HeapMemory(
                Runtime.getRuntime().maxMemory(),
                () -> pools.stream()
                        .mapToLong(pool -> pool.getUsage().getUsed())
                        .sum(),
                System::gc,
                () -> NANOSECONDS.toMillis(System.nanoTime()));
    }

    /** Returns whether so many bytes may come in now. Nothing is to be given back. */
    public boolean tryAdmit(Inflow inflow, long bytes) {
        return bytes <= UNCOUNTED_BYTES || heapBytes >= LARGE_HEAP_BYTES || tryAdmitLong(inflow, bytes);
    }

    /** The item's own size has no say, or shorter ones could keep a longer one out for ever. */
    private synchronized boolean tryAdmitLong(Inflow inflow, long bytes) {
        if (!isOpen(inflow) && !(tryCollect() && isOpen(inflow))) {
            return false;
        }
        long now = clockMillis.getAsLong();
        recent.add(new Admitted(bytes, now));
        lastAdmittedAt.put(inflow, now);
        return true;
    }

    private boolean isOpen(Inflow inflow) {
        long now = clockMillis.getAsLong();
        recent.removeIf(admitted -> now - admitted.at >= COPYING_MILLIS);
        long coming = COPIES * recent.stream().mapToLong(Admitted::bytes).sum();
        long excess = Math.min(usedBytes.getAsLong() + coming, heapBytes) - totalBytes;
        return excess <= 0
                || now - lastAdmittedAt.getOrDefault(inflow, startedAt)
                        >= LEAST_GAP_MILLIS << (excess * DOUBLINGS_PER_HEAP / heapBytes);
    }

    /** Garbage counts as used, and a node that lets nothing in would never collect it. */
    private boolean tryCollect() {
        long began = clockMillis.getAsLong();
        if (began < nextCollectionAt || usedBytes.getAsLong() <= totalBytes) {
            return false;
        }
        collect.run();
        nextCollectionAt = began + TIME_PER_COLLECTING_TIME * (clockMillis.getAsLong() - began);
        return true;
    }
}
