package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.FrameWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of the log, which a start writes again: after a failed sync, pages can be readable and yet never be written. It
 * may as well have been acknowledged, and a power cut during that write could spoil it. So a copy is made durable first.
 */
record LastFrame(long segment, long offset, Payload bytes) {
    /** The copy is never written over, so it needs no salt of its own. */
    private static final long SALT = 1;

    /** Takes in all of its first block, which an earlier release shared with other frames. */
    static LastFrame read(Disk disk, long segment, long start, long end) throws IOException {
        long offset = start - start % disk.blockBytes();
        var bytes = new byte[Math.toIntExact(end - offset)];
        try (var file = disk.open(FileNames.segment(segment))) {
            file.read(offset, bytes, 0, bytes.length);
        }
        return new LastFrame(segment, offset, Payload.of(bytes));
    }

    void persist(Disk disk) throws IOException {
        try (var copy = FrameWriter.begin(disk.open(FileNames.NEXT_LAST_FRAME), SALT)) {
            copy.write(Payload.join(new ByteWriter().i64(segment).i64(offset).takePayload(), bytes));
            copy.sync();
        }
        disk.rename(FileNames.NEXT_LAST_FRAME, FileNames.LAST_FRAME);
        writeInPlace(disk);
        deleteCopy(disk);
    }

    /** Finishes the work of a start that was cut short, before the log is read. */
    static void finishPersisting(Disk disk) throws IOException {
        List<String> files = disk.list();
        if (files.contains(FileNames.LAST_FRAME)) {
            LastFrame copy = readCopy(disk);
            if (copy != null && files.contains(FileNames.segment(copy.segment))) {
                copy.writeInPlace(disk);
            }
            deleteCopy(disk);
        }
    }

    private static @Nullable LastFrame readCopy(Disk disk) throws IOException {
        try (var file = disk.open(FileNames.LAST_FRAME)) {
            FrameScanner frames = FrameScanner.open(file, FileNames.LAST_FRAME);
            ByteReader in = frames == null ? null : frames.next();
            return in == null
                    ? null
                    : new LastFrame(in.i64(), in.i64(), Payload.of(in.array(), in.position(), in.remaining()));
        }
    }

    private void writeInPlace(Disk disk) throws IOException {
        disk.syncDirectory(); // For the copy's name.
        try (var file = disk.open(FileNames.segment(segment))) {
            file.write(offset, bytes);
            file.sync();
        }
    }

    private static void deleteCopy(Disk disk) throws IOException {
        disk.delete(FileNames.LAST_FRAME);
        disk.syncDirectory();
    }
}
