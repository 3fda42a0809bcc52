package io.muster.storage.disk;

import static io.muster.storage.disk.Framing.HEADER_BYTES;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Adds frames to a file, each with one write unless it is large. */
public final class FrameWriter implements Closeable {
    /** Small enough to stay in the cache through the two copies that a write makes. */
    static final int PIECE_BYTES = 256 << 10;

    private final Disk.Handle file;
    private final long salt;
    private final ByteWriter piece = new ByteWriter(0);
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
        ByteWriter preamble = preamble(Framing.VERSION, salt);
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

    public void write(Frame frame) throws IOException {
        write(frame, 0);
    }

    /** Writes a frame. If that grows the file, it grows by {@code growthBytes} of zeros more. */
    public void write(Frame frame, int growthBytes) throws IOException {
        var checksum = new CRC32C();
        frame.forEachPiece(HEADER_BYTES, (part, from, to) -> checksum.update(part, from, to - from));
        byte[] bytes = frame.out.array();
        int length = frame.size() - HEADER_BYTES;
        LittleEndian.putLong(bytes, 0, salt);
        LittleEndian.putInt(bytes, Framing.LENGTH_AT, length);
        LittleEndian.putInt(bytes, Framing.PAYLOAD_CHECKSUM_AT, (int) checksum.getValue());
        LittleEndian.putInt(bytes, Framing.HEADER_CHECKSUM_AT, Framing.headerChecksum(bytes, 0, salt, position));
        long end = position + frame.size();
        if (end > fileBytes) {
            int zerosAt = frame.out.reserve(growthBytes);
            Arrays.fill(frame.out.array(), zerosAt, frame.out.size(), (byte) 0);
            fileBytes = end + growthBytes;
        }
        frame.forEachPiece(0, this::gather);
        writePiece();
        position = end;
    }

    private void gather(byte[] bytes, int from, int to) throws IOException {
        while (from < to) {
            int count = Math.min(to - from, PIECE_BYTES - piece.size());
            piece.raw(bytes, from, count);
            from += count;
            if (piece.size() == PIECE_BYTES) {
                writePiece();
            }
        }
    }

    private void writePiece() throws IOException {
        if (!piece.isEmpty()) {
            file.write(position, piece.array(), piece.size());
            position += piece.size();
            piece.clear();
        }
    }

    public void sync() throws IOException {
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
