package io.muster.storage.log;

import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FreeSpace;
import java.util.concurrent.atomic.AtomicInteger;

/** Deletes files on a thread of its own: at leisure, so that syncs are not held up, unless they come faster than that. */
final class FileDeleter {
    private static final int LEISURELY_FILES = 3;

    private final Disk disk;
    private final WriterThreads workers;
    private final FreeSpace freeSpace;
    private final AtomicInteger files = new AtomicInteger();

    FileDeleter(Disk disk, WriterThreads workers, FreeSpace freeSpace) {
        this.disk = disk;
        this.workers = workers;
        this.freeSpace = freeSpace;
    }

    void add(String name) {
        files.incrementAndGet();
        workers.onCleaner(() -> {
            disk.deleteGently(name, () -> files.get() <= LEISURELY_FILES);
            files.decrementAndGet();
            freeSpace.look();
        });
    }
}
