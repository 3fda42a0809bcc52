package io.muster.placement.directory;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.api.SlowRound;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The slowest rounds of the latest runs, until a day after their namespaces were dropped. */
final class RunHistories {
    private static final int MOST_RUNS = 200;
    private static final long KEPT_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final long NOT_DROPPED = Long.MAX_VALUE;
    private static final byte[] NO_ROUNDS = SlowRound.encode(List.of());

    /** Runs that have no rounds go first, then those dropped longest ago, and then the oldest. */
    private static final Comparator<Map.Entry<Long, Run>> BY_WORTH =
            Map.Entry.comparingByValue(Comparator.comparing((Run run) -> run.rounds.length > NO_ROUNDS.length)
                    .thenComparingLong(Run::droppedAt));

    private final NavigableMap<Long, Run> byGeneration = new TreeMap<>();

    private record Run(String name, long droppedAt, byte[] rounds) {}

    /** A round can come after its namespace's drop, and can come twice. The name is null unless the namespace exists. */
    void add(SlowRound round, @Nullable String name, LogRules rules) {
        Run run = byGeneration.getOrDefault(
                round.namespace(), name == null ? null : new Run(name, NOT_DROPPED, NO_ROUNDS));
        if (run == null) {
            return;
        }
        List<SlowRound> kept = new ArrayList<>(SlowRound.decode(run.rounds));
        if (rules.recordsOutages()) {
            kept.removeIf(round::addsLateCommitTo);
            if (kept.stream().anyMatch(other -> other.addsLateCommitTo(round))) {
                return;
            }
        }
        if (kept.stream().noneMatch(round::isSameRoundAs)) {
            List<SlowRound> slowest = Stream.concat(kept.stream(), Stream.of(round))
                    .sorted(SlowRound.SLOWEST_FIRST)
                    .limit(SlowRound.KEPT)
                    .toList();
            put(round.namespace(), new Run(run.name, run.droppedAt, SlowRound.encode(slowest)));
        }
    }

    void onDropped(long generation, String name, long now) {
        byGeneration.values().removeIf(run -> now - KEPT_MILLIS > run.droppedAt);
        put(generation, new Run(name, now, roundsOf(generation)));
    }

    byte[] roundsOf(long generation) {
        Run run = byGeneration.get(generation);
        return run == null ? NO_ROUNDS : run.rounds;
    }

    /** The latest first. */
    Stream<Long> generationsCalled(String name) {
        return byGeneration.descendingMap().entrySet().stream()
                .filter(run -> run.getValue().name.equals(name))
                .map(Map.Entry::getKey);
    }

    void shiftTimes(long millis) {
        byGeneration.replaceAll((_, run) -> run.droppedAt == NOT_DROPPED
                ? run
                : new Run(run.name, Math.max(0, run.droppedAt + millis), run.rounds));
    }

    boolean isEmpty() {
        return byGeneration.isEmpty();
    }

    long bytes() {
        return byGeneration.values().stream()
                .mapToLong(run -> 160 + 2L * run.name.length() + run.rounds.length)
                .sum();
    }

    void write(ByteWriter out) {
        out.varint(byGeneration.size());
        byGeneration.forEach((generation, run) ->
                out.varint(generation).text(run.name).varint(run.droppedAt).blob(run.rounds));
    }

    void restore(ByteReader in) {
        byGeneration.putAll(in.map(ByteReader::varint, _ -> new Run(in.text(), in.varint(), in.blob())));
    }

    private void put(long generation, Run run) {
        if (byGeneration.size() == MOST_RUNS && !byGeneration.containsKey(generation)) {
            byGeneration.remove(
                    byGeneration.entrySet().stream().min(BY_WORTH).orElseThrow().getKey());
        }
        byGeneration.put(generation, run);
    }
}
