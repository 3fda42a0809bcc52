package io.muster.cli.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.muster.state.snapshot.Unpacker;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A temporary file for the results that a restore may need again, since a whole cluster's would not fit in memory. */
final class SpillFile implements Unpacker.Spill, Closeable {
    private final FileChannel file = FileChannel.open(BackupPlace.newTemporaryFile(), READ, WRITE, DELETE_ON_CLOSE);

    SpillFile() throws IOException {}

    @Override
    public long put(byte[] bytes, int offset, int length) {
        ByteBuffer[] buffers = {
            ByteBuffer.allocate(Integer.BYTES).putInt(0, length), ByteBuffer.wrap(bytes, offset, length)
        };
        try {
            long place = file.position();
            while (buffers[0].hasRemaining() || buffers[1].hasRemaining()) {
                file.write(buffers);
            }
            return place;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write a temporary file: " + e.getMessage(), e);
        }
    }

    @Override
    public byte[] get(long place) {
        try {
            int length =
                    readFully(file, place, ByteBuffer.allocate(Integer.BYTES)).getInt(0);
            return readFully(file, place + Integer.BYTES, ByteBuffer.allocate(length))
                    .array();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a temporary file: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Fills a fresh buffer, and leaves the file's own position alone. */
    static ByteBuffer readFully(FileChannel file, long place, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (file.read(buffer, place + buffer.position()) < 0) {
                throw new EOFException("it is cut short");
            }
        }
        return buffer;
    }
}
