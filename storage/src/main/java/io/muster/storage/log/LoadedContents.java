package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.storage.Store;
import io.muster.storage.Store.LoggedEntry;
import io.muster.storage.Store.SnapshotCondition;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.LastFrame;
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
    private final NavigableMap<Integer, FilePosition> snapshots;
    private final List<Shelf> shelves;
    private final boolean damaged;

    LoadedContents(Disk disk, Set<String> files, Replay state) {
        this.disk = disk;
        this.files = files;
        this.state = state;
        this.records = new TreeMap<>(state.logIndex().records());
        this.snapshots = new TreeMap<>(state.logIndex().snapshots());
        this.shelves = state.logIndex().shelves();
        this.damaged = state.logIndex().damaged();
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
    public void readEntries(Consumer<LoggedEntry> entries) {
        shelves.forEach(shelf -> shelf.read(disk, entries));
        LiveEntries.Filter filter = state.entries().filter();
        state.segmentEnds().forEach((segment, end) -> {
            try {
                if (filter.hasAnyIn(segment)) {
                    readSegment(segment, end, filter, entries);
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + FileNames.segment(segment) + ": " + e.getMessage(), e);
            }
        });
    }

    private void readSegment(long segment, FilePosition end, LiveEntries.Filter filter, Consumer<LoggedEntry> entries)
            throws IOException {
        String name = FileNames.segment(segment);
        try (var file = LastFrame.openSegment(disk, name)) {
            FrameScanner frames = FrameScanner.open(file, name);
            if (frames == null || frames.next() == null) {
                throw new IOException("its start has changed since it was first read");
            }
            for (long appends = 0; !frames.end().equals(end); ) {
                ByteReader frame = frames.next();
                if (frame == null) {
                    throw new IOException("it has changed since it was first read");
                }
                while (frame.hasMore()) {
                    if (Change.decode(frame) instanceof Change.Append(int group, long index, long term, Payload entry)
                            && filter.isLive(group, index, segment, appends++)) {
                        entries.accept(new LoggedEntry(group, index, term, entry));
                    }
                }
            }
        }
    }

    @Override
    public SnapshotCondition readSnapshot(int group, Consumer<byte[]> chunks) {
        FilePosition end = snapshots.get(group);
        if (end == null) {
            return SnapshotCondition.ABSENT;
        }
        String name = FileNames.snapshot(group, end.salt());
        return files.contains(name) && SnapshotFile.readWhole(disk, name, end, chunks)
                ? SnapshotCondition.WHOLE
                : SnapshotCondition.DAMAGED;
    }

    @Override
    public void setSnapshotAside(int group) {
        String name = FileNames.snapshot(
                group, snapshots.getOrDefault(group, FilePosition.NOWHERE).salt());
        try {
            if (files.contains(name)) {
                disk.rename(name, FileNames.setAside(name));
                disk.syncDirectory();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set " + name + " aside: " + e.getMessage(), e);
        }
    }
}
