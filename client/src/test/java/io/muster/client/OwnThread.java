package io.muster.client;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** A thread that is no pool's, and does what a test tells it. */
final class OwnThread implements Executor, AutoCloseable {
    private final BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
    private final Thread thread = new Thread(this::run);
    private boolean isClosed;

    OwnThread() {
        thread.setDaemon(true);
        thread.start();
    }

    static <T> T on(Executor thread, Supplier<T> step) {
        return CompletableFuture.supplyAsync(step, thread).join();
    }

    @Override
    public void execute(Runnable step) {
        steps.add(step);
    }

    @Override
    public void close() {
        execute(() -> isClosed = true);
    }

    private void run() {
        try {
            while (!isClosed) {
                steps.take().run();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
