package io.muster.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A real folder, locked until it is closed. It uses no {@code FileChannel}, which an interrupt would close: cached bytes go
 * through {@code RandomAccessFile}, and syncs through {@code AsynchronousFileChannel.force}, which blocks all the same.
 */
public final class FileDisk implements Disk, Closeable {
    /** Shorter chunks of a cached write share a system call. */
    private static final int GATHERED_BYTES = 64 << 10;

    private static final String LOCK = "lock";
    private static final long CHECK_EVERY_NANOS = 1_000_000_000;
    private static final long FREED_AT_ONCE_BYTES = 1 << 20;

    private static final long FREEING_REST_FACTOR = 4;

    private final Path folder;
    private final FileStore volume;
    private final AsynchronousFileChannel lock;
    private final long createdAt;
    private final boolean keepsCreationTimes;
    private final FolderWatch watch;
    private final HeldRoom heldRoom;
    private final @Nullable MarkFile mark;

    /** Outside the JVM's limit on direct memory, which sockets may have filled. */
    private final Arena buffers = Arena.ofShared();

    private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();
    private final Set<FileHandle> handles = ConcurrentHashMap.newKeySet();
    private volatile long checkedAt = System.nanoTime();
    private @Nullable ByteBuffer startNote;

    /** Creates the folder if it is missing, and fails if another node is using it. */
    public FileDisk(Path folder) throws IOException {
        this(folder, ChangeNotices::open);
    }

    FileDisk(Path folder, Supplier<@Nullable ChangeNotices> notices) throws IOException {
        createDurably(folder.toAbsolutePath());
        this.folder = folder.toRealPath();
        this.volume = Files.getFileStore(this.folder);
        this.heldRoom = new HeldRoom(this.folder.resolve(FileNames.spare(0)));

        this.lock = lock(this.folder);
        try {
            this.createdAt = creationTimeOf(this.folder.resolve(LOCK));
            this.keepsCreationTimes = keepsCreationTimes(this.folder);
            this.mark = MarkFile.open(this.folder);
            this.watch = new FolderWatch(this.folder.resolve(LOCK), notices.get());
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    /** Removes the mark of a folder that no node is using. Call it before the folder is deleted. */
    public static void removeMark(Path folder) throws IOException {
        MarkFile.remove(folder);
    }

    private static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            syncDirectory(parent);
        }
    }

    private static AsynchronousFileChannel lock(Path folder) throws IOException {
        var channel = AsynchronousFileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
        try {
            if (channel.tryLock() != null) {
                return channel;
            }
        } catch (OverlappingFileLockException e) {
            // The channel stays open: closing any descriptor of a file releases this process's lock on it.
            throw new IOException("the data folder " + folder + " is in use by another node in this process", e);
        }
        channel.close();
        throw new IOException("the data folder " + folder + " is in use by another process");
    }

    private static long creationTimeOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.MICROSECONDS);
    }

    /** Where the file system keeps none, Java gives the time of the last change instead. */
    private static boolean keepsCreationTimes(Path folder) throws IOException {
        Path probe = Files.write(folder.resolve(FileNames.spare(0)), new byte[0]);
        try {
            long created = creationTimeOf(probe);
            Files.setLastModifiedTime(probe, FileTime.from(created + TimeUnit.DAYS.toMicros(1), TimeUnit.MICROSECONDS));
            return creationTimeOf(probe) == created;
        } catch (FileSystemException _) {
            return false; // Some network file systems let nobody set a file's times.
        } finally {
            Files.delete(probe);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (var channel = AsynchronousFileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        syncDirectory(folder);
    }

    @Override
    public long createdAt() {
        return createdAt;
    }

    @Override
    public long createdAt(String name) throws IOException {
        return keepsCreationTimes ? creationTimeOf(folder.resolve(name)) : 0;
    }

    @Override
    public List<String> list() throws IOException {
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public Handle openLog(String name) throws IOException {
        FileHandle handle = openHandle(name);

        handle.direct = DirectAppender.open(
                folder.resolve(name),
                () -> Objects.requireNonNullElseGet(spareBuffers.poll(), () -> DirectAppender.newBuffer(buffers)),
                handle);
        return handle;
    }

    @Override
    public Handle open(String name) throws IOException {
        return openHandle(name);
    }

    private FileHandle openHandle(String name) throws IOException {
        watch.checkFolder();
        if (FileNames.isScratch(name) && isLinkedElsewhere(folder.resolve(name))) {
            delete(name); // It is about to be written over, and a copy of the folder may need it.
        }
        try {
            var handle = new FileHandle(name);
            handles.add(handle);
            return handle;
        } catch (IOException e) {
            throw DiskFullException.ifFull(e);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        watch.checkFolder();
        watch.unwatch(from);
        watch.unwatch(to);
        try {
            Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw DiskFullException.ifFull(e);
        }
        for (FileHandle handle : handles) {
            handle.followRename(from, to);
        }
        if (FileNames.holdsData(to)) {
            watch.watch(to); // In case it is not open.
        }
    }

    @Override
    public void delete(String name) throws IOException {
        watch.checkFolder();
        watch.unwatch(name);
        Files.deleteIfExists(folder.resolve(name));
    }

    /** A file system may tell the drive of freed blocks at once, which holds up every sync for 0.6 ms a MiB. */
    @Override
    public void deleteGently(String name, BooleanSupplier mayRest) throws IOException {
        watch.checkFolder();
        watch.unwatch(name);
        Path path = folder.resolve(name);
        if (Files.exists(path) && !isLinkedElsewhere(path)) {
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                for (long left = file.length() - FREED_AT_ONCE_BYTES; left > 0; left -= FREED_AT_ONCE_BYTES) {
                    long start = System.nanoTime();
                    file.setLength(left);
                    if (mayRest.getAsBoolean()) {
                        LockSupport.parkNanos(FREEING_REST_FACTOR * (System.nanoTime() - start));
                    }
                }
            }
        }
        delete(name);
    }

    private static boolean isLinkedElsewhere(Path file) throws IOException {
        return Files.exists(file) && !Files.getAttribute(file, "unix:nlink").equals(1);
    }

    @Override
    public int blockBytes() {
        return DirectAppender.BLOCK_BYTES;
    }

    /** The store asks this regularly even when idle, so it is also when all the files are looked at. */
    @Override
    public long freeBytes() throws IOException {
        if (System.nanoTime() - checkedAt >= CHECK_EVERY_NANOS) {
            checkedAt = System.nanoTime();
            watch.checkAll();
        }
        return volume.getUsableSpace();
    }

    @Override
    public long holdRoom(long bytes) throws IOException {
        try {
            return heldRoom.resize(bytes);
        } catch (FileSystemException _) {
            return 0; // There was no room even for an empty file.
        }
    }

    @Override
    public byte[] readMark() throws IOException {
        return mark == null ? new byte[0] : mark.read();
    }

    @Override
    public void writeMark(byte[] bytes) throws IOException {
        if (mark != null) {
            mark.write(bytes);
        }
    }

    @Override
    public synchronized ByteBuffer startNote() {
        if (startNote == null) { // Opening it replaces the file, which would cut off an earlier caller's bytes.
            startNote = StartNote.open(folder.resolve(FileNames.START_NOTE), StartNote.BOOT_ID);
        }
        return startNote;
    }

    /** Closes every file and unlocks the folder. The store's executors must have ended first. */
    @Override
    public void close() throws IOException {
        try (lock;
                heldRoom;
                mark) {
            watch.close();
            for (FileHandle handle : handles) {
                handle.release();
            }
            if (buffers.scope().isAlive()) {
                buffers.close();
            }
        }
    }

    private final class FileHandle implements Handle, DirectAppender.Witness {
        private final RandomAccessFile file;
        private final OutputStream stream;
        private final AsynchronousFileChannel syncs;

        private final FolderWatch.Watched watched;
        private final RecentWrites recentWrites = new RecentWrites();
        private volatile String name;
        private long filePointer;
        private OutputStream cached;

        private @Nullable DirectAppender direct;

        FileHandle(String name) throws IOException {
            Path path = folder.resolve(name);
            file = new RandomAccessFile(path.toFile(), "rw");
            stream = new FileOutputStream(file.getFD());
            cached = newCachedStream();
            syncs = AsynchronousFileChannel.open(path, WRITE);
            watched = watch.watch(name);
            this.name = name;
        }

        private OutputStream newCachedStream() {
            return new BufferedOutputStream(stream, GATHERED_BYTES);
        }

        void followRename(String from, String to) {
            if (name.equals(from)) {
                name = to;
                watch.onRenamed(watched, to);
            }
        }

        @Override
        public long size() throws IOException {
            flush();
            return file.length();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            flush();
            moveOver(position, length);
            try {
                file.readFully(into, offset, length);
            } catch (IOException e) {
                filePointer = -1; // It stopped somewhere on the way.
                throw e;
            }
        }

        @Override
        public void write(long position, Payload bytes) throws IOException {
            recentWrites.onWrite(position, bytes);
            if (direct != null) {
                direct.write(position, bytes);
                return;
            }
            moveOver(position, bytes.length());
            beforeWrite();
            try {
                for (int i = 0; i < bytes.chunkCount(); i++) {
                    ByteReader chunk = bytes.chunk(i);
                    cached.write(chunk.array(), chunk.position(), chunk.remaining());
                }
                cached.flush();
            } catch (IOException e) {
                filePointer = -1;
                cached = newCachedStream(); // The old one keeps what it could not write.
                throw afterFailedWrite(e);
            }
            afterWrite(position + bytes.length());
        }

        @Override
        public void beforeWrite() throws IOException {
            watch.beforeWrite(watched);
        }

        @Override
        public void afterWrite(long end) throws IOException {
            watch.afterWrite(watched, end);
        }

        @Override
        public IOException afterFailedWrite(IOException failure) throws IOException {
            afterWrite(file.length());
            return DiskFullException.ifFull(failure);
        }

        private void flush() throws IOException {
            if (direct != null) {
                direct.flush();
            }
        }

        /** Most reads and writes go on where the last one ended, and need no system call for it. */
        private void moveOver(long position, int length) throws IOException {
            if (position != filePointer) {
                file.seek(position);
            }
            filePointer = position + length;
        }

        @Override
        public void sync() throws IOException {
            flush();
            syncs.force(false);
            if (!watch.checkAfterSync(watched) && !recentWrites.areStillIn(this)) {
                throw watch.tampered(watched);
            }
            recentWrites.onSynced();
        }

        @Override
        public void close() throws IOException {
            try {
                flush();
            } finally {
                release();
            }
            watch.onClosed(watched);
        }

        void release() throws IOException {
            try (file;
                    syncs) {
                if (handles.remove(this) && direct != null) {
                    direct.close();
                    spareBuffers.add(direct.buffer());
                }
            }
        }
    }
}
