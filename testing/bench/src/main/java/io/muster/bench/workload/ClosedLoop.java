package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.measure.LatencyMeter;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Each worker sends its next call from the answer to its last, on the client's own thread. */
final class ClosedLoop implements Driver {
    /** A call can fail on the caller's stack, so going on at once could recurse without end. */
    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

    private final BenchRun run;
    private final LatencyMeter meter;
    private final Supplier<CallSource> traffic;
    private final Semaphore stopped = new Semaphore(0);
    private int started;

    ClosedLoop(BenchRun run, LatencyMeter meter, Supplier<CallSource> traffic) {
        this.run = run;
        this.meter = meter;
        this.traffic = traffic;
    }

    @Override
    public void start(List<StoreCaller> callers) {
        started = callers.size();
        callers.forEach(caller -> new Worker(caller).sendNext());
    }

    @Override
    public long finish() throws InterruptedException {
        stopped.acquire(started);
        return 0;
    }

    private final class Worker implements Completion {
        private final StoreCaller caller;
        private final CallSource own = traffic.get();
        private long sentNanos;

        Worker(StoreCaller caller) {
            this.caller = caller;
        }

        void sendNext() {
            if (run.window().isOver()) {
                stopped.release();
                return;
            }
            sentNanos = System.nanoTime();
            own.sendNext(caller, this);
        }

        @Override
        public void completed(int payloadBytes, @Nullable Throwable failure) {
            if (failure == null) {
                meter.record(sentNanos, payloadBytes);
                sendNext();
            } else {
                run.findings().failure(failure);
                AFTER_A_PAUSE.execute(this::sendNext);
            }
        }
    }
}
