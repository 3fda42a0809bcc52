package io.muster.storage.disk;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A durable copy of the end of a segment. After a failed sync, pages can be readable and yet never be written, so a start
 * writes the log's last frame again. It may as well have been acknowledged, and a power cut during that write could spoil it.
 * So for as long as the copy exists, it is the segment's end to every reader.
 */
public final class LastFrame {
    private final String segment;
    private final FilePosition start;
    private final byte[] bytes;

    private LastFrame(String segment, FilePosition start, byte[] bytes) {
        this.segment = segment;
        this.start = start;
        this.bytes = bytes;
    }

    /** The one way to open a segment for reading. */
    public static Disk.Handle openSegment(Disk disk, String segment) throws IOException {
        LastFrame copy = find(disk, segment);
        Disk.Handle file = disk.open(segment);
        return copy == null || copy.isOfAnotherFileThan(file) ? file : copy.new LaidOver(file);
    }

    /** Takes in all of the frame's first block, which an earlier release shared with other frames. */
    public static LastFrame copy(Disk disk, String segment, long frameStart, FilePosition end) throws IOException {
        long offset = frameStart - frameStart % disk.blockBytes();
        var bytes = new byte[Math.toIntExact(end.offset() - offset)];
        try (var file = openSegment(disk, segment)) {
            file.read(offset, bytes, 0, bytes.length);
        }
        try (var copy = FrameWriter.begin(disk.open(FileNames.NEXT_LAST_FRAME), end.salt())) {
            copy.write(Payload.join(new ByteWriter().i64(offset).takePayload(), Payload.of(bytes)));
            copy.sync();
        }
        disk.rename(FileNames.NEXT_LAST_FRAME, FileNames.lastFrameOf(segment));
        disk.syncDirectory();
        return new LastFrame(segment, new FilePosition(end.salt(), offset), bytes);
    }

    /** Writes it into its segment, and deletes the copy. */
    public void putBack(Disk disk) throws IOException {
        try (var file = disk.open(segment)) {
            file.write(start.offset(), Payload.of(bytes));
            file.sync();
        }
        disk.delete(FileNames.lastFrameOf(segment));
        disk.syncDirectory();
    }

    private static @Nullable LastFrame find(Disk disk, String segment) throws IOException {
        String name = FileNames.lastFrameOf(segment);
        if (!disk.list().contains(name)) {
            return null;
        }
        try (var file = disk.open(name)) {
            FrameScanner frames = FrameScanner.open(file, name);
            ByteReader in = frames == null ? null : frames.next();
            return frames == null || in == null
                    ? null
                    : new LastFrame(segment, new FilePosition(frames.end().salt(), in.i64()), in.raw(in.remaining()));
        }
    }

    /** As when an older folder was put back over this one, and its node then made another segment of that name. */
    private boolean isOfAnotherFileThan(Disk.Handle file) throws IOException {
        FrameScanner frames = FrameScanner.open(file, segment);
        return frames != null && frames.end().salt() != start.salt();
    }

    private final class LaidOver implements Disk.Handle {
        private final Disk.Handle file;
        private final long end = start.offset() + bytes.length;

        LaidOver(Disk.Handle file) {
            this.file = file;
        }

        /** A file that stops short of the copy has lost more than the copy holds. */
        @Override
        public long size() throws IOException {
            long size = file.size();
            return size < start.offset() ? size : Math.max(size, end);
        }

        /** The disk may refuse to read a spoiled block, so it is not asked for what the copy has. */
        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            int from = Math.clamp(start.offset() - position, 0, length);
            int to = Math.clamp(end - position, 0, length);
            if (from > 0) {
                file.read(position, into, offset, from);
            }
            if (from < to) {
                System.arraycopy(bytes, (int) (position + from - start.offset()), into, offset + from, to - from);
            }
            if (to < length) {
                file.read(position + to, into, offset + to, length - to);
            }
        }

        @Override
        public void write(long position, Payload ignored) throws IOException {
            throw UnwritableDisk.readOnly();
        }

        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
