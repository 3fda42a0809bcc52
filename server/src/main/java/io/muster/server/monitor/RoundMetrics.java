package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.CallHeader;
import io.muster.state.api.RoundSummary;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The round times of the groups that this node leads, for the namespaces that were last active. Thread-safe. */
final class RoundMetrics {
    private static final int MOST_NAMESPACES = 100;
    private static final double[] BOUNDS = DoubleStream.concat(
                    DoubleStream.iterate(0.004, bound -> 2 * bound).limit(20),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final SequencedMap<Long, Series> byGeneration = new LinkedHashMap<>();

    private static final class Series {
        final long[] counts = new long[BOUNDS.length];
        long totalMillis;

        @Nullable
        String name;

        void observe(double millis, long times) {
            int bucket = 0;
            while (millis / 1000 > BOUNDS[bucket]) {
                bucket++;
            }
            counts[bucket] += times;
        }
    }

    /** Of rounds that come together only the longest is known, so the others count at their mean. */
    synchronized void add(RoundSummary rounds) {
        Series series = byGeneration.computeIfAbsent(rounds.namespace(), _ -> new Series());
        byGeneration.putLast(rounds.namespace(), series);
        if (byGeneration.size() > MOST_NAMESPACES) {
            byGeneration.pollFirstEntry();
        }
        long others = rounds.count() - 1;
        series.totalMillis += rounds.totalMillis();
        series.observe((double) rounds.longestMillis(), 1);
        series.observe((double) (rounds.totalMillis() - rounds.longestMillis()) / Math.max(1, others), others);
    }

    /** Asks the directory only for names that are new. A series waits for its name, and goes if it has none by now. */
    HistogramSnapshot collect(Supplier<Muster.Builder> clients) {
        List<Long> unnamed = unnamed();
        if (!unnamed.isEmpty()) {
            try (Muster muster = clients.get().build()) {
                Map<Long, String> names = new HashMap<>(Map.of(CallHeader.DEFAULT_NAMESPACE, ""));
                muster.namespaces().list().forEach(each -> names.put(each.generation(), each.name()));
                name(unnamed, names);
            } catch (MusterException _) {
                // The next scrape asks again.
            }
        }
        return snapshot();
    }

    private synchronized List<Long> unnamed() {
        return byGeneration.entrySet().stream()
                .filter(entry -> entry.getValue().name == null)
                .map(Map.Entry::getKey)
                .toList();
    }

    private synchronized void name(List<Long> generations, Map<Long, String> names) {
        for (long generation : generations) {
            byGeneration.computeIfPresent(generation, (_, series) -> {
                series.name = names.get(generation);
                return series.name == null ? null : series;
            });
        }
    }

    private synchronized HistogramSnapshot snapshot() {
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder()
                .name("muster_round_seconds")
                .unit(Unit.SECONDS)
                .help("Rounds of barriers and allreduces, and sets of tasks, in the groups that this node leads.");
        byGeneration.forEach((generation, series) -> {
            if (series.name != null) {
                histogram.dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(Labels.of("namespace", series.name, "generation", generation.toString()))
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS, series.counts))
                        .sum(series.totalMillis / 1e3)
                        .build());
            }
        });
        return histogram.build();
    }
}
