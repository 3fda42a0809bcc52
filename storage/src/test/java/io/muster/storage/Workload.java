package io.muster.storage;

import io.muster.protocol.Payload;
import io.muster.storage.Store.SnapshotWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Makes the same random writes to a store and to a model, and remembers the model as of each flush. */
public final class Workload {
    private record Pending(int group, SnapshotWriter writer, String contents) {}

    private final Machine machine;
    private final SplittableRandom random;
    private final Store store;
    private final Model model;
    private final NavigableMap<Long, Model> flushed = new TreeMap<>();
    private final List<Pending> snapshots = new ArrayList<>();

    public Workload(Machine machine, Model start) {
        this.machine = machine;
        this.random = machine.random;
        this.store = machine.store;
        this.model = start.copy();
        flushed.put(0L, start);
    }

    public Workload run(int steps) {
        for (int step = 0; step < steps; step++) {
            int group = random.nextInt(Model.GROUPS);
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3, 4 -> append(group);
                case 5 -> saveRecord(random.nextInt(-2, Model.GROUPS));
                case 6 -> beginSnapshot(group);
                case 7, 8 -> endSnapshot();
                case 9 -> doSomethingRare(group);
                case 10, 11, 12 -> flush();
                default -> runTasks();
            }
        }
        return this;
    }

    public Model settle() {
        flush();
        machine.settle();
        return model;
    }

    public Collection<Model> everyState() {
        return flushed.values();
    }

    /** The states that a crash may leave: each ends at a flush, and none is older than what was reported as synced. */
    Collection<Model> allowedStates() {
        return flushed.tailMap(store.synced(), true).values();
    }

    private void append(int group) {
        long last = model.lastIndex(group);
        long index =
                last == 0 ? random.nextLong(1, 50) : random.nextInt(6) == 0 ? random.nextLong(1, last + 1) : last + 1;
        long term = random.nextLong(9);
        byte[] entry = randomBytes();
        store.append(group, index, term, Payload.of(entry));
        model.append(group, index, term, entry);
    }

    private void saveRecord(int key) {
        byte[] record = randomBytes();
        store.saveRecord(key, record);
        model.records().put(key, Model.hex(record));
    }

    private void beginSnapshot(int group) {
        SnapshotWriter writer = store.beginSnapshot(group);
        var contents = new StringBuilder();
        for (int left = random.nextInt(4); left > 0; left--) {
            byte[] chunk = randomBytes();
            writer.write(chunk);
            contents.append(Model.hex(chunk)).append('|');
        }
        writer.finish();
        snapshots.add(new Pending(group, writer, contents.toString()));
    }

    private void endSnapshot() {
        if (snapshots.isEmpty()) {
            return;
        }
        Pending snapshot = snapshots.getFirst();
        if (random.nextInt(8) == 0) {
            snapshots.removeFirst().writer.abandon();
        } else if (snapshot.writer.isFinished()) {
            long index = Math.max(0, model.lastIndex(snapshot.group) + random.nextInt(-3, 2));
            boolean keepLater = random.nextInt(4) > 0;
            store.adopt(snapshot.group, snapshots.removeFirst().writer, index, keepLater);
            model.adopt(snapshot.group, snapshot.contents, index, keepLater);
        }
    }

    private void doSomethingRare(int group) {
        if (random.nextBoolean()) {
            store.erase(group);
            model.erase(group);
        } else {
            store.rollLog();
            flush();
        }
    }

    private void flush() {
        store.flush();
        flushed.put(store.written(), model.copy());
    }

    private void runTasks() {
        for (int left = random.nextInt(5); left > 0; left--) {
            machine.runTask();
        }
    }

    private byte[] randomBytes() {
        var bytes = new byte[random.nextInt(60)];
        random.nextBytes(bytes);
        return bytes;
    }
}
