package io.muster.storage;

import java.util.concurrent.atomic.AtomicInteger;

/** Deletes files on a thread of its own: at leisure, so that syncs are not held up, unless they come faster than that. */
final class Trash {
    private static final int LEISURELY_FILES = 3;

    private final Disk disk;
    private final Workers workers;
    private final FreeSpace freeSpace;
    private final AtomicInteger files = new AtomicInteger();

    Trash(Disk disk, Workers workers, FreeSpace freeSpace) {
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
