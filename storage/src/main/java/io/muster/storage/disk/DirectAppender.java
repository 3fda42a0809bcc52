package io.muster.storage.disk;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a file past the system's cache, which spares a copy and the cache's upkeep. Such writes must be whole blocks, so
 * the last block is filled up with zeros, and is written again with what follows.
 */
final class DirectAppender implements Closeable {
    static final int BLOCK_BYTES = 4096;
    private static final int BUFFER_BYTES = 1 << 20;

    /** Is told of each write to the file. */
    interface Witness {
        void beforeWrite() throws IOException;

        void afterWrite(long end) throws IOException;

        /** Returns what to throw. */
        IOException afterFailedWrite(IOException failure) throws IOException;
    }

    private final NativeFile file;
    private final Witness witness;

    /** The bytes from {@link #start} on, up to its position. */
    private final ByteBuffer buffer;

    private long start;
    private boolean hasUnwritten;

    private DirectAppender(NativeFile file, ByteBuffer buffer, Witness witness) {
        this.file = file;
        this.buffer = buffer.clear();
        this.witness = witness;
    }

    static ByteBuffer newBuffer(Arena arena) {
        return arena.allocate(BUFFER_BYTES, BLOCK_BYTES).asByteBuffer();
    }

    /** Null if the file system has no such writes. */
    static @Nullable DirectAppender open(Path path, Supplier<ByteBuffer> buffer, Witness witness) {
        NativeFile file = NativeFile.openDirect(path);
        return file == null ? null : new DirectAppender(file, buffer.get(), witness);
    }

    void write(long position, Payload bytes) throws IOException {
        if (position != start + buffer.position()) {
            moveTo(position);
        }
        for (int i = 0; i < bytes.chunkCount(); i++) {
            append(bytes.chunk(i));
        }
    }

    private void append(ByteReader bytes) throws IOException {
        while (bytes.hasMore()) {
            int count = Math.min(bytes.remaining(), buffer.remaining());
            buffer.put(bytes.array(), bytes.skip(count), count);
            hasUnwritten = true;
            if (!buffer.hasRemaining()) {
                flush();
            }
        }
    }

    void flush() throws IOException {
        if (!hasUnwritten) {
            return;
        }
        hasUnwritten = false;
        int tail = buffer.position() % BLOCK_BYTES;
        int whole = buffer.position() - tail;
        buffer.put(FrameWriter.ZEROS, 0, -tail & (BLOCK_BYTES - 1)).flip();
        witness.beforeWrite();
        try {
            file.write(buffer, start);
        } catch (IOException e) {
            IOException failure = witness.afterFailedWrite(e);
            hasUnwritten = failure instanceof DiskFullException; // No other write that fails is tried again.
            buffer.clear().position(whole + tail);
            throw failure;
        }
        witness.afterWrite(start + buffer.limit());
        buffer.limit(whole + tail).position(whole).compact();
        start += whole;
    }

    private void moveTo(long position) throws IOException {
        flush();
        int kept = (int) (position % BLOCK_BYTES);
        start = position - kept;

        if (kept > 0 && file.read(buffer.clear().limit(BLOCK_BYTES), start) < kept) {
            throw new IOException("a log file has been cut short before byte " + position);
        }

        buffer.clear().position(kept);
    }

    /** It is free for another file once this one is closed. */
    ByteBuffer buffer() {
        return buffer;
    }

    @Override
    public void close() {
        file.close();
    }
}
