package io.muster.storage.log;

import io.muster.storage.Store;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.Framing;
import io.muster.storage.disk.FreeSpace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Store.Spool} in a scratch file, which a restart deletes. */
final class SpoolFile implements Store.Spool {
    /** So that no sync of the log waits behind much of it. */
    private static final long SYNC_BYTES = 4 << 20;

    private record Chunk(long position, int length, int checksum) {}

    private final Disk disk;
    private final WriterThreads workers;
    private final FreeSpace freeSpace;
    private final String name;
    private volatile boolean deleted;

    // Owned by the calling thread.
    private long backlogBytes;

    // Owned by the snapshot writer's thread.
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private Disk.@Nullable Handle file;
    private long end;
    private long syncedEnd;

    SpoolFile(Disk disk, WriterThreads workers, FreeSpace freeSpace, String name) {
        this.disk = disk;
        this.workers = workers;
        this.freeSpace = freeSpace;
        this.name = name;
    }

    @Override
    public void add(byte[] chunk) {
        backlogBytes += chunk.length;
        unlessDeleted(() -> {
            if (end - syncedEnd >= SYNC_BYTES) {
                file().sync();
                syncedEnd = end;
                freeSpace.look();
            }
            file().write(end, chunk, chunk.length);
            chunks.add(new Chunk(end, chunk.length, Framing.checksum(chunk, 0, chunk.length)));
            end += chunk.length;
            workers.onCaller(() -> backlogBytes -= chunk.length);
        });
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }

    @Override
    public void take(Consumer<byte[]> taker) {
        unlessDeleted(() -> {
            Chunk chunk = chunks.remove();
            var bytes = new byte[chunk.length];
            file().read(chunk.position, bytes, 0, bytes.length);
            if (Framing.checksum(bytes, 0, bytes.length) != chunk.checksum) {
                throw new IOException(name + " does not hold what was just written to it");
            }
            workers.onCaller(() -> taker.accept(bytes));
        });
    }

    @Override
    public void delete() {
        deleted = true;
        workers.inBackground(() -> {
            if (file != null) {
                file.close();
                file = null;
                new FileDeleter(disk, workers, freeSpace).add(name);
            }
        });
    }

    private void unlessDeleted(WriterThreads.Task task) {
        workers.inBackground(() -> {
            if (!deleted) {
                task.run();
            }
        });
    }

    private Disk.Handle file() throws IOException {
        if (file == null) {
            file = disk.open(name);
        }
        return file;
    }
}
