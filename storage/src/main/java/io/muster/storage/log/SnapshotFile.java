package io.muster.storage.log;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.storage.Store;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.FrameWriter;
import io.muster.storage.disk.FreeSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A snapshot being written, one frame to a chunk. Until the log adopts it, a restart deletes it. */
final class SnapshotFile implements Store.SnapshotWriter {
    /** On a busy disk each sync waits its turn, so a snapshot that is behind makes fewer. */
    private static final int BEHIND_SYNC_FACTOR = 8;

    private enum Stage {
        WRITING,
        FINISHING,
        FINISHED,
        ADOPTED,
        ABANDONED
    }

    private final Disk disk;
    private final WriterThreads workers;
    private final FreeSpace freeSpace;
    private final long syncBytes;
    private final int group;
    private final long salt;

    private final AtomicLong backlogBytes = new AtomicLong();

    /** Not held by the writer's tasks, since a disk that hangs would then keep those of every abandoned snapshot. */
    private final Queue<byte[]> backlog = new ConcurrentLinkedQueue<>();

    // Changed only by the calling thread.
    private volatile Stage stage = Stage.WRITING;
    private FilePosition end = FilePosition.NOWHERE;
    private @Nullable OutvotedCopies keptAmong;

    // Owned by the snapshot writer's thread.
    private Disk.@Nullable Handle handle;
    private @Nullable FrameWriter file;
    private boolean closed;
    private long unsyncedBytes;

    SnapshotFile(Disk disk, WriterThreads workers, FreeSpace freeSpace, long syncBytes, int group, long salt) {
        this.disk = disk;
        this.workers = workers;
        this.freeSpace = freeSpace;
        this.syncBytes = syncBytes;
        this.group = group;
        this.salt = salt;
    }

    /** Before anything is written: the finished file goes there, and is never adopted. */
    SnapshotFile keptAmong(OutvotedCopies copies) {
        keptAmong = copies;
        return this;
    }

    @Override
    public void write(byte[] chunk) {
        invariant(stage == Stage.WRITING, "a snapshot is written only until it is finished or abandoned");
        backlogBytes.addAndGet(chunk.length);
        backlog.add(chunk);
        workers.inBackground(() -> {
            byte[] next = backlog.peek();
            if (next != null) {
                writeChunk(next);
                dropOldestChunk();
            }
            workers.onCaller(() -> {}); // Wakes the caller, which may be waiting for room.
        });
    }

    @Override
    public long backlogBytes() {
        return backlogBytes.get();
    }

    @Override
    public void finish() {
        if (stage != Stage.WRITING) {
            return;
        }
        stage = Stage.FINISHING;
        workers.inBackground(() -> {
            if (stage != Stage.ABANDONED) {
                FilePosition durableEnd = syncAndClose();
                workers.onCaller(() -> onFinished(durableEnd));
            }
        });
    }

    private void onFinished(FilePosition durableEnd) {
        if (stage == Stage.FINISHING) {
            stage = Stage.FINISHED;
            end = durableEnd;
        }
    }

    @Override
    public boolean isFinished() {
        return stage == Stage.FINISHED || stage == Stage.ADOPTED;
    }

    @Override
    public void readBack(Consumer<byte[]> chunks) {
        invariant(isFinished(), "a snapshot is read once it is finished");
        if (!readWhole(disk, FileNames.snapshot(group, salt), end, chunks)) {
            throw new UncheckedIOException(
                    new IOException(FileNames.snapshot(group, salt) + " does not hold what was just written to it"));
        }
    }

    /** Returns whether the file was whole. */
    static boolean readWhole(Disk disk, String name, FilePosition end, Consumer<byte[]> chunks) {
        try (var file = disk.open(name)) {
            FrameScanner frames = FrameScanner.open(file, name);
            if (frames == null || frames.end().salt() != end.salt()) {
                return false;
            }
            for (ByteReader chunk = frames.next(); chunk != null; chunk = frames.next()) {
                chunks.accept(chunk.raw(chunk.remaining()));
            }
            return frames.end().equals(end);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + name + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void abandon() {
        invariant(stage != Stage.ADOPTED, "an adopted snapshot is not abandoned");
        stage = Stage.ABANDONED;
        while (!backlog.isEmpty()) {
            dropOldestChunk();
        }
        workers.inBackground(() -> {
            if (handle != null) {
                handle.close();
                disk.delete(FileNames.snapshot(group, salt));
                freeSpace.look();
            }
        });
    }

    private void dropOldestChunk() {
        byte[] chunk = backlog.poll();
        backlogBytes.addAndGet(chunk == null ? 0 : -chunk.length);
    }

    /** Hands the file over to the log, and returns where it ends. */
    FilePosition adopt(int adopter) {
        invariant(adopter == group, "a snapshot is adopted by its own group", group, adopter);
        invariant(stage == Stage.FINISHED, "a snapshot is adopted once, when it is finished");
        stage = Stage.ADOPTED;
        return end;
    }

    private void writeChunk(byte[] chunk) throws IOException {
        freeSpace.lookIfHolding();
        file().write(Payload.of(chunk));
        unsyncedBytes += chunk.length;
        boolean behind = backlogBytes.get() > syncBytes;
        if (unsyncedBytes >= (behind ? BEHIND_SYNC_FACTOR : 1) * syncBytes) {
            sync();
        }
    }

    private FilePosition syncAndClose() throws IOException {
        if (!closed) {
            sync();
            file().close();
            closed = true;
        }
        if (keptAmong != null) {
            keptAmong.add(FileNames.snapshot(group, salt));
        }
        disk.syncDirectory();
        return file().end();
    }

    private void sync() throws IOException {
        file().sync();
        unsyncedBytes = 0;
        freeSpace.look();
    }

    private FrameWriter file() throws IOException {
        if (handle == null) {
            handle = disk.open(FileNames.snapshot(group, salt));
        }
        if (file == null) {
            file = FrameWriter.begin(handle, salt);
        }
        return file;
    }
}
