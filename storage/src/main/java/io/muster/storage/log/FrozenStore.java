package io.muster.storage.log;

import io.muster.protocol.Payload;
import io.muster.storage.Store;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.Framing;
import java.util.List;
import java.util.Set;

/** One state of a folder, to be loaded and looked at. Whatever is written to it is thrown away. */
public final class FrozenStore implements Store {
    private final Contents contents;
    private final LogIndex logIndex;

    FrozenStore(Disk disk, List<String> files, Replay state) {
        contents = new LoadedContents(disk, Set.copyOf(files), state);
        logIndex = state.logIndex();
    }

    public Set<Integer> groupsWithSnapshots() {
        return Set.copyOf(logIndex.snapshots().keySet());
    }

    @Override
    public Contents load() {
        return contents;
    }

    @Override
    public long snapshotBytes(int group) {
        return logIndex.snapshots().getOrDefault(group, FilePosition.NOWHERE).offset();
    }

    @Override
    public long logBytes() {
        return logIndex.logBytes();
    }

    @Override
    public long lineage() {
        return 1;
    }

    @Override
    public void append(int group, long index, long term, Payload entry) {}

    @Override
    public void saveRecord(int key, byte[] record) {}

    @Override
    public SnapshotWriter beginSnapshot(int group) {
        throw new UnsupportedOperationException("a frozen store takes no snapshots");
    }

    @Override
    public SnapshotWriter beginOutvotedCopy(int group) {
        return beginSnapshot(group);
    }

    @Override
    public List<String> outvotedCopies() {
        return List.of();
    }

    @Override
    public void adopt(int group, SnapshotWriter finished, long index, boolean keepLater) {}

    @Override
    public void erase(int group) {}

    @Override
    public long written() {
        return 0;
    }

    @Override
    public long synced() {
        return 0;
    }

    @Override
    public void flush() {}

    @Override
    public long writtenBytes() {
        return 0;
    }

    @Override
    public long unsyncedBytes() {
        return 0;
    }

    @Override
    public int[] groupsPinningLog() {
        return new int[0];
    }

    @Override
    public void rollLog() {}

    @Override
    public void raiseFormat(int format) {}

    @Override
    public int format() {
        return Framing.VERSION;
    }

    @Override
    public Spool beginSpool() {
        throw new UnsupportedOperationException("a frozen store writes nothing");
    }

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }
}
