package io.muster.storage.log;

import io.muster.storage.StoreThreads;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs each writer's tasks one at a time and in order. The first failure ends the work of all. */
final class WriterThreads {
    interface Task {
        void run() throws IOException;
    }

    private final StoreThreads threads;
    private final Lane log;
    private final Lane background;
    private final Lane cleaner;
    private final AtomicBoolean failed = new AtomicBoolean();

    WriterThreads(StoreThreads threads) {
        this.threads = threads;
        this.log = new Lane(threads.logWriter());
        this.background = new Lane(threads.snapshotWriter());
        this.cleaner = new Lane(threads.cleaner());
    }

    void onLogWriter(Task task) {
        log.add(task);
    }

    void inBackground(Task task) {
        background.add(task);
    }

    void onCleaner(Task task) {
        cleaner.add(task);
    }

    void onCaller(Runnable task) {
        threads.caller().execute(task);
    }

    private final class Lane {
        private final Executor executor;
        private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
        private final AtomicInteger unfinished = new AtomicInteger();

        Lane(Executor executor) {
            this.executor = executor;
        }

        void add(Task task) {
            tasks.add(task);
            if (unfinished.getAndIncrement() == 0) {
                executor.execute(this::runNext);
            }
        }

        private void runNext() {
            if (failed.get()) {
                return;
            }
            try {
                tasks.remove().run();
            } catch (IOException e) {
                if (!failed.getAndSet(true)) {
                    threads.onFailure().accept(e);
                }
                return;
            }
            if (unfinished.decrementAndGet() > 0) {
                executor.execute(this::runNext);
            }
        }
    }
}
