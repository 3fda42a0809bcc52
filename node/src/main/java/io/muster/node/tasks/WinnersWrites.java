package io.muster.node.tasks;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps beaten workers waiting until the writes that won their tasks have been made, since their next tasks may read those.
 * It waits only for the batches that were unwritten when it first asked, as a busy set always has some. It runs on its port's thread.
 */
final class WinnersWrites {
    private static final long FIRST_PAUSE_NANOS = 1_000_000;
    private static final long LONGEST_PAUSE_NANOS = 50_000_000;

    private final BatcherPort port;
    private final SetAddress set;
    private final LongSupplier nanoClock;
    private final List<WorkerCall> beaten;
    private @Nullable LongSet awaited;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    WinnersWrites(BatcherPort port, SetAddress set, LongSupplier nanoClock, List<WorkerCall> beaten) {
        this.port = port;
        this.set = set;
        this.nanoClock = nanoClock;
        this.beaten = beaten;
    }

    /** If the set is aborted meanwhile, the workers are told that instead. */
    void await(Runnable then) {
        port.call(set.reading("unwritten"), () -> WorkerCall.moveOn(beaten), result -> {
            if (!SetAddress.isOk(result)) {
                WorkerCall.fail(beaten, result);
            } else if (!(SetAddress.valueOf(result) instanceof long[] unwritten) || !awaitsAnyOf(unwritten)) {
                then.run();
            } else if (!beaten.stream().allMatch(worker -> worker.gone.getAsBoolean())) {
                port.after(pauseNanos, nanoClock, () -> false, () -> await(then));
                pauseNanos = Math.min(LONGEST_PAUSE_NANOS, 2 * pauseNanos);
            }
        });
    }

    private boolean awaitsAnyOf(long[] unwritten) {
        awaited = awaited == null ? new LongOpenHashSet(unwritten) : awaited;
        return Arrays.stream(unwritten).anyMatch(awaited::contains);
    }
}
