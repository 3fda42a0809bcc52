package io.muster.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a folder's mark in shared memory, where only this user can change it and a reboot clears it. The mark is found by
 * a random name that is kept in the folder, so all copies of a folder share one, and only the latest reaches it.
 */
final class MarkFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");
    private static final String NAME_FILE = "mark";
    private static final int MAX_BYTES = 256;

    /** Closing any descriptor of a file releases this process's lock on it, so no mark may be opened twice. */
    private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final RandomAccessFile file;

    private MarkFile(Path path, RandomAccessFile file) {
        this.path = path;
        this.file = file;
    }

    /** Null if this machine has no safe place for it. Throws if a copy of the folder is in use on this machine. */
    static @Nullable MarkFile open(Path folder) throws IOException {
        Path path = pathFor(folder);
        if (path == null) {
            String name = nameFor(folder).toString();
            // Not synced: a power loss clears the mark too. A new file, as the old may be linked into a copy.
            Files.deleteIfExists(folder.resolve(NAME_FILE));
            Files.writeString(folder.resolve(NAME_FILE), name + "\n");
            path = requireNonNull(pathFor(folder));
        }
        if (!OPEN.add(path)) {
            throw copyInUse(folder);
        }
        MarkFile mark;
        try {
            mark = new MarkFile(path, new RandomAccessFile(claim(path).toFile(), "rw"));
        } catch (IOException e) {
            OPEN.remove(path);
            LOG.info("No mark is kept for {}, so every restart must ask the other replicas: {}", folder, e.toString());
            return null;
        }
        if (mark.file.getChannel().tryLock() == null) {
            mark.close();
            throw copyInUse(folder);
        }
        return mark;
    }

    /** No bytes unless this machine has a mark for the folder, and lets it be read. */
    static byte[] peek(Path folder) {
        try {
            Path path = pathFor(folder);
            boolean usable = path != null
                    && !OPEN.contains(path)
                    && Files.isRegularFile(path, NOFOLLOW_LINKS)
                    && Files.size(path) <= MAX_BYTES;
            return usable ? Files.readAllBytes(path) : new byte[0];
        } catch (IOException _) {
            return new byte[0];
        }
    }

    static void remove(Path folder) throws IOException {
        Path path = pathFor(folder);
        if (path != null) {
            Files.deleteIfExists(path);
        }
    }

    /** Null if the folder names no mark. */
    static @Nullable Path pathFor(Path folder) throws IOException {
        try {
            String name = Files.readString(folder.resolve(NAME_FILE), ISO_8859_1);
            return pathOf(UUID.fromString(name.strip()));
        } catch (AccessDeniedException e) {
            throw e;
        } catch (IOException | IllegalArgumentException _) {
            return null; // It is missing or damaged.
        }
    }

    /**
     * Version 0.1.0 put no name in its folders. Theirs comes from where the log ends, so that copies made before the upgrade
     * share it, until that version runs on one again.
     */
    private static UUID nameFor(Path folder) throws IOException {
        FilePosition end = endOfVersion1Log(folder);
        if (end == null) {
            return UUID.randomUUID();
        }
        var bytes = new ByteWriter();
        end.encode(bytes);
        UUID name = UUID.nameUUIDFromBytes(bytes.toArray());
        Path mark = pathOf(name);
        if (Files.isRegularFile(mark, NOFOLLOW_LINKS) && Files.size(mark) > 1) {
            throw new UnusableFolderException("it is a copy from before the upgrade, and this machine has since run the"
                    + " upgraded folder. Start the node on that one. To go back to the copies and lose the calls made"
                    + " since, run version 0.1.0 on them first, or delete " + mark);
        }
        return name;
    }

    private static @Nullable FilePosition endOfVersion1Log(Path folder) throws IOException {
        String newest;
        try (var files = Files.list(folder)) {
            newest = files.map(file -> file.getFileName().toString())
                    .filter(FileNames::isSegment)
                    .max(String::compareTo)
                    .orElse(null);
        }
        if (newest == null) {
            return null;
        }
        try (var file = ReadOnlyDisk.openToRead(folder.resolve(newest))) {
            FrameScanner frames = FrameScanner.open(file, newest);
            return frames == null || frames.version() != 1 ? null : frames.skipToEnd();
        }
    }

    private static Path pathOf(UUID name) {
        return SHARED_MEMORY.resolve("muster-" + name);
    }

    private static IOException copyInUse(Path folder) {
        return new UnusableFolderException(
                "a copy of the data folder " + folder + " is in use by another node on this machine."
                        + " To add a node, start it on an empty folder with --join");
    }

    private static Path claim(Path path) throws IOException {
        if (!Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
            throw new IOException(SHARED_MEMORY + " is not backed by memory");
        }
        if (Files.notExists(path, NOFOLLOW_LINKS)) {
            Files.createFile(path, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        }
        var found = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
        if (!found.isRegularFile()
                || !found.permissions().equals(OWNER_ONLY)
                || !found.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
            throw new IOException(path + " is not a mark that only this user can change");
        }
        if (found.size() == 0) {
            // Takes its page now, so that shared memory filling up later cannot fail a write. It may have been full
            // last time.
            Files.write(path, new byte[1]);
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
        OPEN.remove(path);
    }
}
