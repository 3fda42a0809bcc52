package io.muster.simulation.oldlogs;

import static io.muster.simulation.oldlogs.OldEntries.operation;

import io.muster.protocol.ByteWriter;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Logs in which combined merges of short vectors often add up to zeros, some of which 0.5.0 dropped. What that release did
 * depends on where a replica was loaded, so each log is shorter than {@link OldLogsTest}'s stretch between reloads.
 */
final class ExtremeLogs {
    private static final int ENTRIES = 60;

    private final Random random;

    private ExtremeLogs(long seed) {
        random = new Random(seed);
    }

    static History record(Release release, long seed) {
        ExtremeLogs logs = new ExtremeLogs(seed);
        ReleasedGroups groups = new ReleasedGroups(release, "extremes-" + seed, 120_000);
        groups.found(0, Slots.COUNT);
        for (int entry = 1; entry <= ENTRIES; entry++) {
            groups.apply(0, OldEntries.entry(release.format, logs.draw(2L * entry)));
        }
        groups.snapshot(0);
        return groups.history;
    }

    private byte[] draw(long sequence) {
        String op = List.of("min", "max", "sum").get(random.nextInt(3));
        if (random.nextBoolean()) {
            return OldEntries.combined(sequence, mergeAll(op), mergeAll(op));
        }
        ByteWriter operation = switch (random.nextInt(4)) {
            case 0 -> operation("map", "m", "put", "k", vector());
            case 1 -> operation("map", "m", "compare-and-set", "k", vector(), vector());
            default -> operation("map", "m", "merge-and-get", "k", vector(), op);
        };
        return OldEntries.envelope(operation, sequence, 0);
    }

    private Object[] mergeAll(String op) {
        return new Object[] {Map.of("k", vector(), "long", new double[100]), op};
    }

    private long[] vector() {
        long element = random.nextInt(-1, 2);
        return new long[] {element, element};
    }
}
