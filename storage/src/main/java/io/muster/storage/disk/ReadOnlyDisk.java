package io.muster.storage.disk;

import io.muster.protocol.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stopped node's folder, which may be on a read-only mount. No node can start on it until this is closed. */
public final class ReadOnlyDisk extends UnwritableDisk implements Closeable {
    private final Path folder;
    private final @Nullable FileChannel lock;

    /** Fails if a node is using the folder. */
    public ReadOnlyDisk(Path folder) throws IOException {
        this.folder = folder;
        Path lockFile = folder.resolve("lock");
        lock = Files.exists(lockFile) ? FileChannel.open(lockFile) : null;
        if (lock != null && !tryToShare(lock)) {
            lock.close();
            throw new FileSystemException(
                    folder.toString(), null, "a running node is using this folder, so stop it first");
        }
    }

    private static boolean tryToShare(FileChannel lock) throws IOException {
        try {
            return lock.tryLock(0, Long.MAX_VALUE, true) != null;
        } catch (OverlappingFileLockException _) {
            return true; // This process holds it already, for a copy that was made of hard links.
        }
    }

    @Override
    public List<String> list() throws IOException {
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public Handle open(String name) throws IOException {
        return openToRead(folder.resolve(name));
    }

    @Override
    public byte[] readMark() {
        return MarkFile.peek(folder);
    }

    static Handle openToRead(Path file) throws IOException {
        return new ReadOnlyHandle(new RandomAccessFile(file.toFile(), "r"));
    }

    @Override
    public void close() throws IOException {
        if (lock != null) {
            lock.close();
        }
    }

    private record ReadOnlyHandle(RandomAccessFile file) implements Handle {
        @Override
        public long size() throws IOException {
            return file.length();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            file.seek(position);
            file.readFully(into, offset, length);
        }

        @Override
        public void write(long position, Payload bytes) throws IOException {
            throw readOnly();
        }

        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
