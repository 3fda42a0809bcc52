package io.muster.bench.measure;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Latency and throughput of one kind of call. Any thread records; one thread collects. */
public final class LatencyMeter {
    static final int DIGITS = 3;

    private static final int STRIPES = 61;
    private static final long LONGEST_MICROS = TimeUnit.HOURS.toMicros(1);

    private final String prefix;
    private final Recorder[] stripes = Stream.generate(() -> new Recorder(LONGEST_MICROS, DIGITS))
            .limit(STRIPES)
            .toArray(Recorder[]::new);
    private final Histogram[] spares = new Histogram[STRIPES];
    private final LongAdder bytes = new LongAdder();
    private final Histogram kept = new Histogram(DIGITS);
    private long openedNanos;
    private long callsPerSecond;
    private long bytesPerSecond;

    /** The prefix starts the names of this meter's figures. */
    public LatencyMeter(String prefix) {
        this.prefix = prefix;
        collect(); // Allocates the spare histograms now, rather than under load.
    }

    public void record(long startNanos, int payloadBytes) {
        long micros = Math.clamp((System.nanoTime() - startNanos) / 1000, 0, LONGEST_MICROS);
        stripes[(int) (Thread.currentThread().threadId() % STRIPES)].recordValue(micros);
        bytes.add(payloadBytes);
    }

    /** Returns what was recorded since the last collection. */
    public Histogram collect() {
        Histogram interval = new Histogram(LONGEST_MICROS, DIGITS);
        for (int i = 0; i < STRIPES; i++) {
            spares[i] = stripes[i].getIntervalHistogram(spares[i]);
            if (spares[i].getTotalCount() > 0) {
                interval.add(spares[i]);
            }
        }
        kept.add(interval);
        return interval;
    }

    /** Forgets the warm-up. */
    public void openWindow() {
        openedNanos = System.nanoTime();
        bytes.reset();
        collect();
        kept.reset();
    }

    /** Fixes the rates. Calls that end later still count for latency, so that a stall at the end is not hidden. */
    public void closeWindow() {
        double seconds = (System.nanoTime() - openedNanos) / 1e9;
        bytesPerSecond = Math.round(bytes.sum() / seconds);
        collect();
        callsPerSecond = Math.round(kept.getTotalCount() / seconds);
    }

    public void addTo(Summary summary) {
        collect();
        summary.timing(prefix + "latency").add(kept);
        summary.add(prefix + "calls/s", callsPerSecond);
        summary.add(prefix + "bytes/s", bytesPerSecond);
    }

    public void report(Summary fleet, Map<String, Object> figures) {
        figures.put(prefix + "calls_per_s", fleet.sum(prefix + "calls/s"));
        figures.put(prefix + "mb_per_s", Math.round(fleet.sum(prefix + "bytes/s") / 1e3) / 1e3);
        figures.put(prefix + "p50_ms", fleet.millisAt(prefix + "latency", 50));
        figures.put(prefix + "p99_ms", fleet.millisAt(prefix + "latency", 99));
        figures.put(prefix + "p999_ms", fleet.millisAt(prefix + "latency", 99.9));
        figures.put(prefix + "max_ms", fleet.millisAt(prefix + "latency", 100));
    }
}
