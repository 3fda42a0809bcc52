package io.muster.storage.disk;

import static io.muster.storage.disk.Framing.HEADER_BYTES;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Adds frames to a file, each with one write unless it is large. */
public final class FrameWriter implements Closeable {
    public static final int MAX_GROWTH_BYTES = 256 << 10;

    static final byte[] ZEROS = new byte[MAX_GROWTH_BYTES];

    private final Disk.Handle file;
    private final long salt;
    private long position;
    private long fileBytes;

    /** Carries on after the frames that end at {@code end}. */
    public FrameWriter(Disk.Handle file, FilePosition end) throws IOException {
        this.file = file;
        this.salt = end.salt();
        this.position = end.offset();
        this.fileBytes = file.size();
    }

    /** Starts a file, over whatever it held. */
    public static FrameWriter begin(Disk.Handle file, long salt) throws IOException {
        return begin(file, salt, Framing.UNPINNED_VERSION);
    }

    public static FrameWriter begin(Disk.Handle file, long salt, int version) throws IOException {
        ByteWriter preamble = preamble(version, salt);
        file.write(0, preamble.array(), preamble.size());
        return new FrameWriter(file, new FilePosition(salt, preamble.size()));
    }

    public static ByteWriter preamble(int version, long salt) {
        var preamble = new ByteWriter().i32(Framing.MAGIC).i32(version).i64(salt);
        return preamble.i32(Framing.checksum(preamble.array(), 0, preamble.size()));
    }

    public FilePosition end() {
        return new FilePosition(salt, position);
    }

    /** Where the frames would end after this one. */
    public long endAfter(Payload frame) {
        return position + HEADER_BYTES + frame.length();
    }

    public void write(Payload frame) throws IOException {
        write(frame, 0);
    }

    /** Writes a frame. If that grows the file, it grows by {@code growthBytes} of zeros more. */
    public void write(Payload frame, int growthBytes) throws IOException {
        var checksum = new CRC32C();
        for (int i = 0; i < frame.chunkCount(); i++) {
            ByteReader chunk = frame.chunk(i);
            checksum.update(chunk.array(), chunk.position(), chunk.remaining());
        }
        ByteWriter header =
                new ByteWriter(HEADER_BYTES).i64(salt).i32(frame.length()).i32((int) checksum.getValue());
        header.i32(Framing.headerChecksum(header.array(), 0, salt, position));
        long end = endAfter(frame);
        Payload zeros = Payload.of(ZEROS, 0, end > fileBytes ? growthBytes : 0);
        file.write(position, Payload.join(header.takePayload(), frame, zeros));
        fileBytes = Math.max(fileBytes, end + zeros.length());
        position = end;
    }

    public void sync() throws IOException {
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
