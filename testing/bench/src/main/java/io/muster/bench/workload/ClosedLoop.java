package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.measure.Meter;
import io.muster.bench.store.Caller;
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

    private final Run run;
    private final Meter meter;
    private final Supplier<Traffic> traffic;
    private final Semaphore stopped = new Semaphore(0);
    private int started;

    ClosedLoop(Run run, Meter meter, Supplier<Traffic> traffic) {
        this.run = run;
        this.meter = meter;
        this.traffic = traffic;
    }

    @Override
    public void start(List<Caller> callers) {
        started = callers.size();
        callers.forEach(caller -> new Worker(caller).sendNext());
    }

    @Override
    public long finish() throws InterruptedException {
        stopped.acquire(started);
        return 0;
    }

    private final class Worker implements Completion {
        private final Caller caller;
        private final Traffic own = traffic.get();
        private long sentNanos;

        Worker(Caller caller) {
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
