package io.muster.bench.workload;

import io.muster.bench.measure.MeasuredTime;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * A thread that starts tasks at even intervals until the window is over. Each task is told when it was due, so time
 * spent behind schedule counts as latency. A bound on unfinished tasks keeps an overload from filling memory.
 */
final class Pacer {
    /** How long after the window a pacer that is behind may go on catching up. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Waking costs more than a call, so a quick pacer starts several at a time. Their wait counts as latency. */
    private static final long LEAST_SLEEP_NANOS = 150_000;

    private final MeasuredTime window;
    private final double intervalNanos;
    private final int mostUnfinished;
    private final Semaphore room;
    private final Semaphore stopped = new Semaphore(0);
    private long skipped;

    Pacer(MeasuredTime window, double perSecond, int mostUnfinished) {
        this.window = window;
        this.mostUnfinished = mostUnfinished;
        intervalNanos = 1e9 / perSecond;
        room = new Semaphore(mostUnfinished);
    }

    /** The phase, from 0 to 1, is how far into its interval each task starts. Tasks must call {@link #taskEnded}. */
    void start(double phase, LongConsumer task) {
        long firstNanos = System.nanoTime() + (long) (phase * intervalNanos);
        Thread.ofPlatform().daemon().name("pacer").start(() -> {
            try {
                pace(firstNanos, task);
            } finally {
                stopped.release();
            }
        });
    }

    void taskEnded() {
        room.release();
    }

    /** Waits for all tasks, and returns how many fell due but never started. */
    long finish() throws InterruptedException {
        stopped.acquire();
        room.acquire(mostUnfinished);
        return skipped;
    }

    private void pace(long firstNanos, LongConsumer task) {
        long started = 0;
        while (!window.isOver() || dueNanos(firstNanos, started) < window.endNanos()) {
            long now = System.nanoTime();
            long due = dueNanos(firstNanos, started);
            if (window.isOver() && now - window.endNanos() > GRACE_NANOS) {
                skipped = (long) Math.ceil((window.endNanos() - due) / intervalNanos);
                return;
            } else if (now < due) {
                LockSupport.parkNanos(Math.clamp(due - now, LEAST_SLEEP_NANOS, GRACE_NANOS));
            } else if (room.tryAcquire()) {
                task.accept(due);
                started++;
            } else {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
        }
    }

    private long dueNanos(long firstNanos, long task) {
        return firstNanos + (long) (task * intervalNanos);
    }
}
