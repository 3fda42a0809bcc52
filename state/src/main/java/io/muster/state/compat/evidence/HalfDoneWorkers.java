package io.muster.state.compat.evidence;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the named workers of earlier releases that have records beyond their checkpoints. A worker's records and its
 * checkpoint lie in different groups, so this adds up what each knows. Every part keeps the first names in one order, so the
 * sum is exact for those that it keeps.
 */
public final class HalfDoneWorkers {
    private static final long NO_RECORDS = -1;
    private static final int MOST_WORKERS = 20_000;

    /** Longer names are told apart by their hashes, so that the whole fits in a packet. */
    private static final int KEPT_CHARACTERS = 100;

    private record Worker(long namespace, String name) {
        static Worker of(long namespace, String name) {
            return new Worker(
                    namespace,
                    name.length() > KEPT_CHARACTERS
                            ? name.substring(0, name.offsetByCodePoints(KEPT_CHARACTERS, -1)) + "..."
                                    + Integer.toHexString(name.hashCode())
                            : name);
        }

        String describe() {
            return "'" + name + (namespace == CallHeader.DEFAULT_NAMESPACE ? "'" : "' in namespace " + namespace);
        }
    }

    /** The highest floor of a checkpoint that would leave some record uncovered, and that of the one that it has. */
    private record Floors(long uncovered, long saved) {
        Floors highest(Floors other) {
            return new Floors(Math.max(uncovered, other.uncovered), Math.max(saved, other.saved));
        }
    }

    private final NavigableMap<Worker, Floors> workers =
            new TreeMap<>(Comparator.comparingLong(Worker::namespace).thenComparing(Worker::name));

    public void noteRecords(long namespace, String name, long uncoveredByFloor) {
        add(Worker.of(namespace, name), new Floors(uncoveredByFloor, 0));
    }

    public void noteCheckpoint(long namespace, String name, long floor) {
        add(Worker.of(namespace, name), new Floors(NO_RECORDS, floor));
    }

    public void addAll(HalfDoneWorkers part) {
        part.workers.forEach(this::add);
    }

    private void add(Worker worker, Floors floors) {
        workers.merge(worker, floors, Floors::highest);
        if (workers.size() > MOST_WORKERS) {
            workers.pollLastEntry();
        }
    }

    public boolean isCutShort() {
        return workers.size() == MOST_WORKERS;
    }

    /** As an operator is shown them. */
    public List<String> names() {
        return workers.entrySet().stream()
                .filter(each -> each.getValue().uncovered >= each.getValue().saved)
                .map(each -> each.getKey().describe())
                .toList();
    }

    public void write(ByteWriter out) {
        out.varint(workers.size());
        workers.forEach((worker, floors) -> out.varint(worker.namespace)
                .text(worker.name)
                .signed(floors.uncovered)
                .varint(floors.saved));
    }

    public static HalfDoneWorkers read(ByteReader in) {
        HalfDoneWorkers part = new HalfDoneWorkers();
        for (int left = in.count(); left > 0; left--) {
            part.add(new Worker(in.varint(), in.text()), new Floors(in.signed(), in.varint()));
        }
        return part;
    }
}
