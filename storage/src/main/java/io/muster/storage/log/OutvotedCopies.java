package io.muster.storage.log;

import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The snapshots that a folder keeps for salvage. An operator deletes them, so they are looked for in the background. */
final class OutvotedCopies {
    private final Disk disk;
    private final WriterThreads workers;
    private final AtomicBoolean looking = new AtomicBoolean();
    private volatile List<String> names = List.of();

    OutvotedCopies(Disk disk, WriterThreads workers) {
        this.disk = disk;
        this.workers = workers;
    }

    List<String> names() {
        if (!names.isEmpty() && !looking.getAndSet(true)) {
            workers.inBackground(() -> {
                looking.set(false);
                look();
            });
        }
        return names;
    }

    /** Takes a whole snapshot out of the store's hands. The caller syncs the directory. */
    void add(String snapshot) throws IOException {
        disk.rename(snapshot, FileNames.outvoted(snapshot));
        look();
    }

    void look() throws IOException {
        names = disk.list().stream().filter(FileNames::isOutvoted).toList();
    }
}
