package io.muster.bench.measure;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The warm-up and the measured time after it. One thread runs it; any may ask where it stands. */
public final class MeasuredTime {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<LatencyMeter> meters = new ArrayList<>();
    private final CountDownLatch abandoned = new CountDownLatch(1);
    private final PrintWriter log;
    private final boolean showProgress;
    private volatile boolean warm;
    private volatile boolean over;
    private volatile long endNanos;

    public MeasuredTime(PrintWriter log, boolean showProgress) {
        this.log = log;
        this.showProgress = showProgress;
    }

    /** Progress lines describe the first meter. */
    public LatencyMeter newMeter(String prefix) {
        meters.add(new LatencyMeter(prefix));
        return meters.getLast();
    }

    public List<LatencyMeter> meters() {
        return meters;
    }

    public boolean isWarm() {
        return warm;
    }

    public boolean isOver() {
        return over;
    }

    /** Valid once the window is over. */
    public long endNanos() {
        return endNanos;
    }

    /** Ends the window early, because the workload cannot go on. */
    public void abandon() {
        abandoned.countDown();
    }

    public void run(double warmupSeconds, double seconds) throws InterruptedException {
        try {
            pass("warm-up", warmupSeconds);
            meters.forEach(LatencyMeter::openWindow);
            warm = true;
            log.println("measuring");
            pass("second", seconds);
            meters.forEach(LatencyMeter::closeWindow);
        } finally {
            endNanos = System.nanoTime();
            over = true;
        }
    }

    public void showRound(long number, long nanos) {
        if (showProgress) {
            log.println("round " + number + ": " + nanos / 1_000_000 + " ms");
        }
    }

    private void pass(String label, double seconds) throws InterruptedException {
        long began = System.nanoTime();
        long length = (long) (seconds * SECOND_NANOS);
        long previous = began;
        for (long second = 1; previous - began < length; second++) {
            long due = began + Math.min(second * SECOND_NANOS, length);
            if (abandoned.await(due - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                return;
            }
            long now = System.nanoTime();
            if (showProgress) {
                printProgress(label + " " + second, (now - previous) / 1e9);
            }
            previous = now;
        }
    }

    private void printProgress(String label, double seconds) {
        Histogram interval = meters.getFirst().collect();
        log.printf(
                Locale.ROOT,
                "%s: %.0f calls/s, p99 %.1f ms, worst %.1f ms%n",
                label,
                interval.getTotalCount() / seconds,
                interval.getValueAtPercentile(99) / 1e3,
                interval.getMaxValue() / 1e3);
    }
}
