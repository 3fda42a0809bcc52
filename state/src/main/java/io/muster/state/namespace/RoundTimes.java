package io.muster.state.namespace;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.api.RoundSummary;
import io.muster.state.core.SnapshotFormat;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How long one namespace's latest rounds took in one group. Every replica keeps it, so it outlives a failover. A
 * snapshot has the last round and the starts of the current ones.
 */
public final class RoundTimes {
    private static final int SECONDS_KEPT = 120;
    private static final int MOST_POINTS = 4 * SECONDS_KEPT;
    private static final int NAMESPACES_REPORTED = 100;
    private static final long BYTES = 300;
    private static final long BYTES_PER_SECOND = 72;

    public final RoundStarts starts = new RoundStarts();
    private final long namespace;
    private final Deque<Second> history = new ArrayDeque<>(1);
    private @Nullable RoundSummary untaken;
    private long latestMillis;
    private long latestAt;

    /** The rounds that one object, or else all sets of tasks, ended in one second. */
    private record Second(long second, @Nullable String object, RoundSummary rounds) {}

    RoundTimes(long namespace) {
        this.namespace = namespace;
    }

    public void add(@Nullable String object, long millis, long now) {
        RoundSummary sum = new RoundSummary(namespace, 1, millis, millis);
        untaken = untaken == null ? sum : untaken.plus(sum);
        latestMillis = millis;
        latestAt = now;
        long second = now / 1000;
        for (Iterator<Second> back = history.descendingIterator(); back.hasNext(); ) {
            Second point = back.next();
            if (point.second != second) {
                break;
            } else if (Objects.equals(point.object, object)) {
                sum = sum.plus(point.rounds);
                back.remove();
            }
        }
        history.add(new Second(second, object, sum));
        if (history.size() > MOST_POINTS
                || (history.size() > SECONDS_KEPT && second - history.getFirst().second > SECONDS_KEPT)) {
            history.removeFirst();
        }
    }

    long bytes() {
        return BYTES + BYTES_PER_SECOND * history.size() + starts.bytes();
    }

    /** The rounds that have ended since this was last called. */
    public static List<RoundSummary> take(GroupNamespaces spaces) {
        return spaces.all().stream()
                .map(space -> space.roundTimes)
                .filter(times -> times != null && times.untaken != null)
                .map(times -> Objects.requireNonNull(times).take())
                .toList();
    }

    /** The result of {@code $range rounds}. */
    public static Map<String, Object> report(GroupNamespaces spaces, int end) {
        List<Map<String, Object>> namespaces = spaces.all().stream()
                .map(space -> space.roundTimes)
                .filter(Objects::nonNull)
                .filter(times -> !times.history.isEmpty())
                .sorted(Comparator.comparingLong(times -> -times.history.getLast().second))
                .limit(NAMESPACES_REPORTED)
                .map(times -> Map.<String, Object>of(
                        "namespace",
                        times.namespace,
                        "seconds",
                        times.flatHistory(),
                        "objects",
                        times.history.stream().map(Second::object).toList(),
                        "latest",
                        new long[] {times.latestAt, times.latestMillis}))
                .toList();
        return Map.of("namespaces", namespaces, "end", end);
    }

    /** Writes a snapshot's {@link SnapshotFormat#TIMES}, for as many of the newest namespaces as fit a chunk. */
    static byte[] save(GroupNamespaces spaces) {
        ByteWriter out = new ByteWriter();
        spaces.clocks.standstills.write(out);
        spaces.all().stream()
                .map(space -> space.roundTimes)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(times -> -times.namespace))
                .takeWhile(_ -> out.size() < SnapshotFormat.CHUNK_BYTES)
                .forEach(times -> times.write(out.varint(times.namespace)));
        return out.toArray();
    }

    /** Comes after the namespaces' objects. */
    public static void restore(GroupNamespaces spaces, byte[] saved) {
        ByteReader in = new ByteReader(saved);
        spaces.clocks.standstills.restore(in);
        while (in.hasMore()) {
            long generation = in.varint();
            RoundTimes times = spaces.find(generation) == null
                    ? new RoundTimes(generation)
                    : spaces.change(generation).roundTimes();
            times.starts.restore(in);
            if (in.bool()) {
                times.add(in.bool() ? in.text() : null, in.signed(), in.signed());
                times.untaken = null;
            }
        }
    }

    private void write(ByteWriter out) {
        starts.write(out);
        out.bool(!history.isEmpty());
        if (!history.isEmpty()) {
            String object = history.getLast().object;
            out.bool(object != null);
            if (object != null) {
                out.text(object);
            }
            out.signed(latestMillis).signed(latestAt);
        }
    }

    private RoundSummary take() {
        RoundSummary taken = Objects.requireNonNull(untaken);
        untaken = null;
        return taken;
    }

    private long[] flatHistory() {
        return history.stream()
                .flatMapToLong(each -> LongStream.of(
                        each.second, each.rounds.count(), each.rounds.totalMillis(), each.rounds.longestMillis()))
                .toArray();
    }
}
