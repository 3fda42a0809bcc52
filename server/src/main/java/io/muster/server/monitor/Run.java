package io.muster.server.monitor;

import io.muster.client.NamespaceLimits;
import io.muster.protocol.CallHeader;
import io.muster.state.api.RoundSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A namespace, as the status page shows it.
 *
 * @param name null for the default one
 * @param underWay whether it has waits or unfinished tasks, or has just ended a round
 * @param bytes null if a group did not answer
 * @param rounds the latest first
 * @param lastSeconds how long the latest round took
 */
record Run(
        @Nullable String name,
        boolean underWay,
        @Nullable Long bytes,
        @Nullable Long quotaBytes,
        boolean overQuota,
        @Nullable Long secondsLeft,
        List<Point> rounds,
        @Nullable Double lastSeconds,
        List<ExplainedRound> slowest) {
    private static final int POINTS = 480;
    private static final int BETWEEN_ROUNDS_SECONDS = 10;

    /** The rounds that one object ended in one second. All sets of tasks count as one, which has no name. */
    record Point(@Nullable String object, long secondsAgo, long count, double meanSeconds, double longestSeconds) {}

    /** Those that are under way come first, then those over their quotas, and then the most recently active. */
    static List<Run> all(
            List<NamespaceLimits> namespaces,
            Ranges.Partial usage,
            Ranges.Partial rounds,
            Set<@Nullable String> busy,
            long now) {
        Map<Long, NamespaceUsage> used = NamespaceUsage.of(usage.answers());
        Map<Long, List<Point>> points = pointsOf(rounds.answers(), now);
        Map<Long, Double> lastSeconds = lastSecondsOf(rounds.answers());
        List<Run> runs = new ArrayList<>();
        for (NamespaceLimits limits : namespaces.reversed()) {
            long generation = limits.namespace().generation();
            NamespaceUsage own = used.getOrDefault(generation, NamespaceUsage.NONE);
            List<Point> ended = points.getOrDefault(generation, List.of());
            runs.add(new Run(
                    limits.namespace().name(),
                    busy.contains(limits.namespace().name()) || isBetweenRounds(ended),
                    usage.isWhole() ? own.bytes() : null,
                    limits.quota().isPresent() ? limits.quota().getAsLong() : null,
                    own.overQuota(),
                    limits.timeLeft().map(Duration::toSeconds).orElse(null),
                    ended,
                    lastSeconds.get(generation),
                    List.of()));
        }
        NamespaceUsage common = used.get(CallHeader.DEFAULT_NAMESPACE);
        if (common != null && common.bytes() > 0) {
            List<Point> own = points.getOrDefault(CallHeader.DEFAULT_NAMESPACE, List.of());
            runs.add(new Run(
                    null,
                    busy.contains(null) || isBetweenRounds(own),
                    usage.isWhole() ? common.bytes() : null,
                    null,
                    false,
                    null,
                    own,
                    lastSeconds.get(CallHeader.DEFAULT_NAMESPACE),
                    List.of()));
        }
        runs.sort(Comparator.comparing((Run run) -> !run.underWay)
                .thenComparing(run -> !run.overQuota)
                .thenComparingLong(Run::idleMinutes));
        return runs;
    }

    private static boolean isBetweenRounds(List<Point> rounds) {
        return !rounds.isEmpty() && rounds.getFirst().secondsAgo < BETWEEN_ROUNDS_SECONDS;
    }

    /** The page warns of those that are over their quotas, whatever its reader searches for. */
    boolean isShownFor(String search) {
        return overQuota || isFoundBy(search, Objects.requireNonNullElse(name, ""));
    }

    static boolean isFoundBy(String search, String name) {
        return name.toLowerCase(Locale.ROOT).contains(search.toLowerCase(Locale.ROOT));
    }

    /** Coarse, so that busy runs do not change places at every refresh. */
    private long idleMinutes() {
        return rounds.isEmpty() ? Long.MAX_VALUE : rounds.getFirst().secondsAgo / 60;
    }

    Run with(List<ExplainedRound> explained) {
        return new Run(name, underWay, bytes, quotaBytes, overQuota, secondsLeft, rounds, lastSeconds, explained);
    }

    private static Map<Long, Double> lastSecondsOf(List<Ranges.Answer> groups) {
        Map<Long, Double> seconds = new HashMap<>();
        groups.stream()
                .flatMap(group -> group.maps("namespaces").stream())
                .sorted(Comparator.comparingLong(space -> space.vector("latest")[0]))
                .forEach(space -> seconds.put(space.number("namespace"), space.vector("latest")[1] / 1e3));
        return seconds;
    }

    private static Map<Long, List<Point>> pointsOf(List<Ranges.Answer> groups, long now) {
        record Key(long generation, @Nullable String object, long secondsAgo) {}
        Map<Key, RoundSummary> sums = new HashMap<>();
        for (Ranges.Answer group : groups) {
            for (Fields space : group.maps("namespaces")) {
                long generation = space.number("namespace");
                long[] cells = space.vector("seconds");
                for (int i = 0; i < cells.length; i += 4) {
                    sums.merge(
                            new Key(
                                    generation,
                                    (String) space.list("objects").get(i / 4),
                                    Math.max(0, now / 1000 - cells[i])),
                            new RoundSummary(generation, cells[i + 1], cells[i + 2], cells[i + 3]),
                            RoundSummary::plus);
                }
            }
        }
        Map<Long, List<Point>> points = new HashMap<>();
        sums.forEach((key, rounds) -> points.computeIfAbsent(key.generation, _ -> new ArrayList<>())
                .add(new Point(
                        key.object,
                        key.secondsAgo,
                        rounds.count(),
                        rounds.totalMillis() / 1e3 / rounds.count(),
                        rounds.longestMillis() / 1e3)));
        points.replaceAll((_, all) -> all.stream()
                .sorted(Comparator.comparingLong(Point::secondsAgo))
                .limit(POINTS)
                .toList());
        return points;
    }
}
