package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.FrameWriter;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A second copy of the node's own records, so that it still knows who it is when its log is damaged. The copy has every
 * key, but its values may be as old as the current segment. Owned by the log writer.
 */
final class IdentityCopy {
    /** The file is never written over, so it needs no salt of its own. */
    private static final long SALT = 1;

    private final Disk disk;
    private NavigableMap<Integer, byte[]> records = new TreeMap<>();

    IdentityCopy(Disk disk) {
        this.disk = disk;
    }

    /** Empty if the copy is missing or damaged. */
    static NavigableMap<Integer, byte[]> read(Disk disk, List<String> files) throws IOException {
        if (!files.contains(FileNames.IDENTITY)) {
            return new TreeMap<>();
        }
        try (var file = disk.open(FileNames.IDENTITY)) {
            FrameScanner frames = FrameScanner.open(file, FileNames.IDENTITY);
            ByteReader frame = frames == null ? null : frames.next();
            return frame == null ? new TreeMap<>() : LogCheckpoint.decodeRecords(frame);
        }
    }

    void onDurable(Change.Save save) throws IOException {
        if (save.key() < 0 && save.key() >= Store.LAST_COPIED_KEY && !records.containsKey(save.key())) {
            var latest = new TreeMap<>(records);
            latest.put(save.key(), save.record());
            write(latest);
        }
    }

    void onDurable(LogCheckpoint checkpoint) throws IOException {
        var latest = checkpoint.records().subMap(Store.LAST_COPIED_KEY, 0);
        // A record that was not saved again is still the same array.
        if (!latest.equals(records)) {
            write(new TreeMap<>(latest));
        }
    }

    private void write(NavigableMap<Integer, byte[]> latest) throws IOException {
        ByteWriter frame = new ByteWriter();
        LogCheckpoint.encodeRecords(latest, frame);
        try (var file = FrameWriter.begin(disk.open(FileNames.NEXT_IDENTITY), SALT)) {
            file.write(frame.takePayload());
            file.sync();
        }
        disk.rename(FileNames.NEXT_IDENTITY, FileNames.IDENTITY);
        disk.syncDirectory();
        records = latest;
    }
}
