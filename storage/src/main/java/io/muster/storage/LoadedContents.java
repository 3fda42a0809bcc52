package io.muster.storage;

import io.muster.protocol.ByteReader;
import io.muster.storage.Store.LoggedEntry;
import io.muster.storage.Store.SnapshotCondition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The state found at the start, unaffected by later writes. */
final class LoadedContents implements Store.Contents {
    private final Disk disk;
    private final Set<String> files;
    private final Replay state;
    private final NavigableMap<Integer, byte[]> records;
    private final NavigableMap<Integer, Position> snapshots;
    private final boolean damaged;

    LoadedContents(Disk disk, Set<String> files, Replay state) {
        this.disk = disk;
        this.files = files;
        this.state = state;
        this.records = new TreeMap<>(state.ledger().records());
        this.snapshots = new TreeMap<>(state.ledger().snapshots());
        this.damaged = state.ledger().damaged();
    }

    @Override
    public NavigableMap<Integer, byte[]> records() {
        return records;
    }

    @Override
    public boolean damaged() {
        return damaged;
    }

    @Override
    public List<LoggedEntry> takeEntries(int group) {
        return state.takeEntries(group);
    }

    @Override
    public SnapshotCondition readSnapshot(int group, Consumer<byte[]> chunks) {
        Position end = snapshots.get(group);
        if (end == null) {
            return SnapshotCondition.ABSENT;
        }
        String name = FileNames.snapshot(group, end.salt());
        try {
            return files.contains(name) && readWhole(name, end, chunks)
                    ? SnapshotCondition.WHOLE
                    : SnapshotCondition.DAMAGED;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + name + ": " + e.getMessage(), e);
        }
    }

    private boolean readWhole(String name, Position end, Consumer<byte[]> chunks) throws IOException {
        try (var file = disk.open(name)) {
            FrameReader frames = FrameReader.open(file, name);
            if (frames == null || frames.end().salt() != end.salt()) {
                return false;
            }
            for (ByteReader chunk = frames.next(); chunk != null; chunk = frames.next()) {
                chunks.accept(chunk.raw(chunk.remaining()));
            }
            return frames.end().equals(end);
        }
    }
}
