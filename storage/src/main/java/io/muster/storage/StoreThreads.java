package io.muster.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Where a {@code LogStore} does its work. Its tasks wait for the disk but never for each other, so all the executors
 * may share one thread, and may delay or reorder tasks.
 *
 * @param logWriter writes and syncs the log
 * @param snapshotWriter writes snapshots
 * @param cleaner deletes files, and sleeps as it does
 * @param caller the thread that calls the store, which is told here of what has become durable
 * @param onFailure must stop the node; called once, on a writer's thread, after which the store does no more
 */
public record StoreThreads(
        Executor logWriter,
        Executor snapshotWriter,
        Executor cleaner,
        Executor caller,
        Consumer<IOException> onFailure) {}
