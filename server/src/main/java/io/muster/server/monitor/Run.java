package io.muster.server.monitor;

import io.muster.client.NamespaceLimits;
import io.muster.protocol.CallHeader;
import io.muster.state.api.RoundSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A namespace, as the status page shows it.
 *
 * @param name null for the default one
 * @param bytes null if a group did not answer
 * @param rounds the latest first
 */
record Run(
        @Nullable String name,
        @Nullable Long bytes,
        @Nullable Long quotaBytes,
        boolean overQuota,
        @Nullable Long secondsLeft,
        List<Point> rounds) {
    private static final int POINTS = 120;

    /** The rounds that ended in one second. */
    record Point(long secondsAgo, long count, double meanSeconds, double longestSeconds) {}

    /** Those that are over their quotas come first, and then the most recently active. */
    static List<Run> all(List<NamespaceLimits> namespaces, Ranges.Partial usage, Ranges.Partial rounds, long now) {
        Map<Long, NamespaceUsage> used = NamespaceUsage.of(usage.answers());
        Map<Long, List<Point>> points = pointsOf(rounds.answers(), now);
        List<Run> runs = new ArrayList<>();
        for (NamespaceLimits limits : namespaces.reversed()) {
            long generation = limits.namespace().generation();
            NamespaceUsage own = used.getOrDefault(generation, NamespaceUsage.NONE);
            runs.add(new Run(
                    limits.namespace().name(),
                    usage.isWhole() ? own.bytes() : null,
                    limits.quota().isPresent() ? limits.quota().getAsLong() : null,
                    own.overQuota(),
                    limits.timeLeft().map(Duration::toSeconds).orElse(null),
                    points.getOrDefault(generation, List.of())));
        }
        NamespaceUsage common = used.get(CallHeader.DEFAULT_NAMESPACE);
        if (common != null && common.bytes() > 0) {
            List<Point> own = points.getOrDefault(CallHeader.DEFAULT_NAMESPACE, List.of());
            runs.add(new Run(null, usage.isWhole() ? common.bytes() : null, null, false, null, own));
        }
        runs.sort(Comparator.comparing((Run run) -> !run.overQuota).thenComparingLong(Run::idleMinutes));
        return runs;
    }

    /** Coarse, so that busy runs do not change places at every refresh. */
    private long idleMinutes() {
        return rounds.isEmpty() ? Long.MAX_VALUE : rounds.getFirst().secondsAgo / 60;
    }

    private static Map<Long, List<Point>> pointsOf(List<Ranges.Answer> groups, long now) {
        Map<Long, NavigableMap<Long, RoundSummary>> bySecond = new HashMap<>();
        for (Ranges.Answer group : groups) {
            for (Fields space : group.maps("namespaces")) {
                long generation = space.number("namespace");
                long[] cells = space.vector("seconds");
                for (int i = 0; i < cells.length; i += 4) {
                    bySecond.computeIfAbsent(generation, _ -> new TreeMap<>())
                            .merge(
                                    cells[i],
                                    new RoundSummary(generation, cells[i + 1], cells[i + 2], cells[i + 3]),
                                    RoundSummary::plus);
                }
            }
        }
        Map<Long, List<Point>> points = new HashMap<>();
        bySecond.forEach((generation, seconds) -> points.put(
                generation,
                seconds.descendingMap().entrySet().stream()
                        .limit(POINTS)
                        .map(second -> pointOf(second.getValue(), Math.max(0, now / 1000 - second.getKey())))
                        .toList()));
        return points;
    }

    private static Point pointOf(RoundSummary rounds, long secondsAgo) {
        return new Point(
                secondsAgo, rounds.count(), rounds.totalMillis() / 1e3 / rounds.count(), rounds.longestMillis() / 1e3);
    }
}
