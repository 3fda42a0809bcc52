package io.muster.node.tasks;

import io.muster.node.pile.PileMemory;
import io.muster.objects.core.Arguments;
import io.muster.objects.tasks.CountAndJob;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's batchers, one for each set, and the memory that they share. Thread-safe. */
public final class AttemptBatchers {
    private static final long RETRY_NANOS = 1_000_000;
    private static final long UNUSED_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** What is added up on any node, and on a large one. Larger operands' exact total could outgrow a call. */
    private static final int LEAST_OPERAND_BYTES = 4 << 20;

    private static final int MOST_OPERAND_BYTES = Limits.MODEST_PAYLOAD_BYTES;

    public final TaskSources sources = new TaskSources();

    final WaveExchange waves;

    private final PileMemory memory;
    private final Map<Key, AttemptBatcher> batchers = new ConcurrentHashMap<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final LongSupplier nanoClock;
    private final long maxBytes;

    private record Key(SetAddress set, CountAndJob countAndJob) {}

    /** Writes that have yet to be applied leave a quarter of the piles' memory to other calls. */
    public AttemptBatchers(LongSupplier nanoClock, PileMemory memory, WaveExchange waves) {
        this.nanoClock = nanoClock;
        this.memory = memory;
        this.waves = waves;
        maxBytes = memory.limitBytes() / 4 * 3;
    }

    /**
     * Takes a whole attempt.
     *
     * @param free ends the loan of the writes' bytes, which hold a place in the window. Without it, none of them is kept.
     */
    void finish(AttemptBatcher batcher, WorkerCall caller, List<AttemptWrite> writes, @Nullable Runnable free) {
        if (tryAdd(batcher, caller, writes, free)) {
            return;
        }
        if (free == null) {
            throw new Refusal(Status.NOT_SENT, "the node has too many writes to stage");
        }
        caller.port.poll(() -> tryAdd(batcher, caller, writes, free) ? -1 : RETRY_NANOS);
    }

    List<AttemptWrite> readWrites(List<Arguments> parts) {
        return AttemptWrite.readAll(parts, Math.clamp(maxBytes / 8, LEAST_OPERAND_BYTES, MOST_OPERAND_BYTES));
    }

    /** They are counted until their batch counts them, or every relay could let in an attempt that takes all the room. */
    boolean tryAdd(AttemptBatcher batcher, WorkerCall caller, List<AttemptWrite> writes, @Nullable Runnable free) {
        long expected = (long) writes.size() * PiledWrites.BYTES_PER_STOP;
        boolean fits = heldBytes.getAndAdd(expected) <= maxBytes;
        boolean joinsWave = fits && AttemptWrite.suitWaves(writes, batcher.count) && batcher.usesWaves();
        if (joinsWave && free != null) {
            batcher.finishLent(caller, writes, free);
        } else if (fits) {
            batcher.finish(caller, writes, joinsWave);
            if (free != null) {
                free.run();
            }
        }
        heldBytes.addAndGet(-expected);
        return fits;
    }

    AttemptBatcher batcherOf(SetAddress set, CountAndJob countAndJob, BatcherPort port) {
        Key key = new Key(set, countAndJob);
        AttemptBatcher batcher = batchers.get(key);
        return batcher != null
                ? batcher
                : batchers.computeIfAbsent(key, _ -> new AttemptBatcher(this, set, countAndJob, port.random()));
    }

    void dropUnused() {
        long time = nanos() - UNUSED_NANOS;
        batchers.values().removeIf(batcher -> batcher.isUnusedSince(time));
    }

    PiledWrites newPiles() {
        return new PiledWrites(memory, heldBytes);
    }

    /** Whether batches must be sent on at once, for lack of memory. */
    boolean isCrowded() {
        return heldBytes.get() > maxBytes / 2;
    }

    /** Whether waves must close, since further attempts or merges would have to wait for them. */
    boolean isShortOfRoom() {
        return heldBytes.get() > maxBytes || memory.isShort();
    }

    long nanos() {
        return nanoClock.getAsLong();
    }
}
