package io.muster.server;

import io.muster.storage.Store;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A data folder that the calling thread writes to before any node runs on it. */
final class FolderEdit implements AutoCloseable {
    final DataFolder folder;

    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();

    FolderEdit(Path path) {
        folder = new DataFolder(path, completions::add);
    }

    /** Returns once all that was written is durable. */
    void sync() throws InterruptedIOException {
        sync(folder.store(), completions);
    }

    static void sync(Store store, BlockingQueue<Runnable> completions) throws InterruptedIOException {
        store.flush();
        try {
            while (store.synced() < store.written()) {
                Runnable completion = completions.poll(1, TimeUnit.SECONDS);
                if (completion == null) {
                    store.freeBytes(); // Tries again if the disk was full.
                } else {
                    completion.run();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing to the data folder");
        }
    }

    /** Comes before an identity is written. With one, a folder on trial would pass for a member's that no verdict names. */
    void endTrial() throws IOException {
        sync();
        folder.endTrial();
    }

    @Override
    public void close() throws IOException {
        folder.close();
    }
}
