package io.muster.node.entry;

import io.muster.replication.Entry;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How long a group's calls take to apply for their bytes. It is measured, because that depends on what the objects hold
 * as much as on the calls. Nothing that is replicated depends on it. Whichever thread has the state updates it.
 */
public final class ApplyCost {
    /** Small calls and heartbeats wait for no more than about this. */
    private static final long SLOW_NANOS = 10_000_000;

    /** One slow entry may have met a pause of the collector, so it is soon forgotten. */
    private static final double KEPT_PER_ENTRY = 0.75;

    /** So many bytes can hold tens of thousands of keys, which take a cold node a large part of its election timeout. */
    private static final int LARGE_BYTES = 128 << 10;

    final LongSupplier nanoClock;
    private final long slowBytes;
    private volatile double nanosPerByte;

    /** Small entries say nothing about large ones, which count as slow until one has been timed. */
    private volatile double nanosPerLargeByte = Double.POSITIVE_INFINITY;

    /** So many bytes are taken to be slow whatever came before them. */
    public ApplyCost(LongSupplier nanoClock, long slowBytes) {
        this.nanoClock = nanoClock;
        this.slowBytes = slowBytes;
    }

    public boolean isSlow(long bytes) {
        return bytes >= slowBytes
                || nanosPerByte * counted(bytes) >= SLOW_NANOS
                || (bytes >= LARGE_BYTES && nanosPerLargeByte * bytes >= SLOW_NANOS);
    }

    /** Whether applying so much would take several times too long. */
    public boolean isBacklog(long bytes) {
        return nanosPerByte * bytes >= 4 * SLOW_NANOS;
    }

    /** Applies entries, times that, and returns how many calls they had. */
    int apply(CallRuns runs, GroupState state, List<Entry> entries, long bytes, Replies replies) {
        long start = nanoClock.getAsLong();
        int calls = runs.apply(state, entries, replies);
        observe(bytes, nanoClock.getAsLong() - start);
        return calls;
    }

    void observe(long bytes, long nanos) {
        double measured = (double) nanos / counted(bytes);
        nanosPerByte = Math.max(measured, KEPT_PER_ENTRY * nanosPerByte);
        if (bytes >= LARGE_BYTES) {
            nanosPerLargeByte = measured;
        }
    }

    /** A short entry's time says little about its bytes. */
    private static long counted(long bytes) {
        return Math.max(bytes, EntryBatch.ENTRY_BYTES);
    }
}
