package io.muster.storage;

import io.muster.storage.disk.FileDisk;
import io.muster.storage.log.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** A store on real files and threads, called from the thread that made it. */
public final class RealStore implements AutoCloseable {
    private final ExecutorService logWriter = Executors.newSingleThreadExecutor();
    private final ExecutorService snapshotWriter = Executors.newSingleThreadExecutor();
    private final ExecutorService cleaner = Executors.newSingleThreadExecutor();
    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
    private final FileDisk disk;
    public final Store store;
    public final Store.Contents contents;

    public RealStore(Path folder, StoreSettings settings) throws IOException {
        this(folder, settings, task -> task);
    }

    public RealStore(Path folder, StoreSettings settings, UnaryOperator<Runnable> aroundTasks) throws IOException {
        this(new FileDisk(folder), settings, aroundTasks);
    }

    public RealStore(FileDisk disk, StoreSettings settings, UnaryOperator<Runnable> aroundTasks) {
        this.disk = disk;
        var threads = new StoreThreads(
                until(logWriter, aroundTasks),
                until(snapshotWriter, aroundTasks),
                until(cleaner, aroundTasks),
                completions::add,
                this::fail);
        store = new LogStore(disk, settings, threads, new SplittableRandom());
        contents = store.load();
    }

    /** Tasks are dropped once the service is shut down. */
    private static Executor until(ExecutorService service, UnaryOperator<Runnable> aroundTasks) {
        return task -> {
            synchronized (service) {
                if (!service.isShutdown()) {
                    service.execute(aroundTasks.apply(task));
                }
            }
        };
    }

    private void fail(IOException failure) {
        completions.add(() -> {
            throw new AssertionError(failure);
        });
    }

    public void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Runnable completion = completions.poll(60, TimeUnit.SECONDS);
            if (completion == null) {
                throw new AssertionError("the store is stuck");
            }
            completion.run();
        }
    }

    public void sync() throws InterruptedException {
        store.flush();
        await(() -> store.synced() == store.written());
    }

    @Override
    public void close() throws IOException {
        for (ExecutorService service : new ExecutorService[] {logWriter, snapshotWriter, cleaner}) {
            synchronized (service) {
                service.shutdown();
            }
            service.close();
        }
        disk.close();
    }
}
