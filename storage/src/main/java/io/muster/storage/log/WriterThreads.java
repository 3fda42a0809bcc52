package io.muster.storage.log;

import io.muster.storage.StoreThreads;
import io.muster.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each writer's tasks one at a time and in order. A task that meets a full disk keeps its place and is run again, so each must be safe to repeat after that. Any other failure ends the work of all. */
final class WriterThreads {
    private static final Logger LOG = LoggerFactory.getLogger(WriterThreads.class);

    interface Task {
        void run() throws IOException;
    }

    private final StoreThreads threads;
    private final Lane log;
    private final Lane background;
    private final Lane cleaner;
    private final FullDiskSpell spell = new FullDiskSpell();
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

    boolean isWaitingForRoom() {
        return log.lacksRoom || background.lacksRoom || cleaner.lacksRoom;
    }

    void tryAgain() {
        if (spell.ends(isWaitingForRoom())) {
            LOG.warn("The disk takes writes again");
        }
        log.tryAgain();
        background.tryAgain();
        cleaner.tryAgain();
    }

    private final class Lane {
        private final Executor executor;
        private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
        private final AtomicInteger unfinished = new AtomicInteger();
        private final AtomicBoolean paused = new AtomicBoolean();
        private volatile boolean lacksRoom;

        Lane(Executor executor) {
            this.executor = executor;
        }

        void add(Task task) {
            tasks.add(task);
            if (unfinished.getAndIncrement() == 0) {
                executor.execute(this::runNext);
            }
        }

        void tryAgain() {
            if (paused.compareAndSet(true, false)) {
                executor.execute(this::runNext);
            }
        }

        private void runNext() {
            if (failed.get()) {
                return;
            }
            try {
                tasks.element().run();
            } catch (DiskFullException e) {
                if (spell.begins()) {
                    LOG.error("The disk is full ({}). This node waits until you free some of it", e.getMessage());
                }
                lacksRoom = true;
                paused.set(true);
                return;
            } catch (IOException e) {
                if (!failed.getAndSet(true)) {
                    threads.onFailure().accept(e);
                }
                return;
            }
            lacksRoom = false;
            tasks.remove();
            if (unfinished.decrementAndGet() > 0) {
                executor.execute(this::runNext);
            }
        }
    }
}
