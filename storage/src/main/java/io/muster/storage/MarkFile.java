package io.muster.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a folder's mark in shared memory, where only this user can change it and a reboot clears it. */
final class MarkFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");
    private static final int MAX_BYTES = 256;

    private final RandomAccessFile file;

    private MarkFile(RandomAccessFile file) {
        this.file = file;
    }

    /** Null if this machine has no safe place for it. */
    static @Nullable MarkFile open(Path realFolder) {
        try {
            return new MarkFile(new RandomAccessFile(claim(pathFor(realFolder)).toFile(), "rw"));
        } catch (IOException e) {
            LOG.info(
                    "No mark is kept for {}, so every restart must ask the other replicas: {}",
                    realFolder,
                    e.toString());
            return null;
        }
    }

    static void remove(Path realFolder) throws IOException {
        Files.deleteIfExists(pathFor(realFolder));
    }

    static Path pathFor(Path realFolder) {
        return SHARED_MEMORY.resolve(
                "muster-" + UUID.nameUUIDFromBytes(realFolder.toString().getBytes(UTF_8)));
    }

    private static Path claim(Path path) throws IOException {
        if (!Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
            throw new IOException(SHARED_MEMORY + " is not backed by memory");
        }
        if (Files.notExists(path, NOFOLLOW_LINKS)) {
            Files.createFile(path, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            // Takes its page now, so that shared memory filling up later cannot fail a write.
            Files.write(path, new byte[1]);
        }
        var found = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
        if (!found.isRegularFile()
                || found.size() == 0
                || !found.permissions().equals(OWNER_ONLY)
                || !found.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
            throw new IOException(path + " is not a mark that only this user can change");
        }
        return path;
    }

    byte[] read() throws IOException {
        var mark = new byte[(int) Math.min(file.length(), MAX_BYTES)];
        file.seek(0);
        file.readFully(mark);
        return mark;
    }

    /** One small write call, which a kill cannot cut in half. */
    void write(byte[] mark) throws IOException {
        file.seek(0);
        file.write(mark);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
