package io.muster.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process at once. A node that failed halfway through a change of state must not carry on. */
public final class Fatal {
    private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);
    private static final int EXIT_STATUS = 70;

    private static final Duration LAST_WORDS = Duration.ofSeconds(2);

    private static volatile @Nullable BackgroundLog log;

    private Fatal() {}

    public static void halt(Throwable cause) {
        try {
            LastRun.noteFailure(cause);
            LOG.error("Halting: thread {} failed", Thread.currentThread().getName(), cause);
        } finally {
            exit(EXIT_STATUS);
        }
    }

    /** From now on no thread waits for whoever reads stderr, unless the process is ending, and then only briefly. */
    public static void logInBackground() {
        log = new BackgroundLog(System.err);
        System.setErr(new PrintStream(log, true, UTF_8));
        Runtime.getRuntime().addShutdownHook(new Thread(Fatal::drainLog));
    }

    /** Runs no shutdown hooks. */
    public static void exit(int status) {
        try {
            drainLog();
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }

    private static void drainLog() {
        BackgroundLog draining = log;
        if (draining != null) {
            draining.drain(LAST_WORDS);
        }
    }

    /** A thread for tasks that must not fail. They may submit further ones, which are dropped once it is closing. */
    public static ExecutorService worker(String name) {
        return workers(name, 1);
    }

    /** The same with several threads, which take the tasks in any order. */
    public static ExecutorService workers(String name, int count) {
        ThreadPoolExecutor worker = new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .name(name)
                        .daemon()
                        .uncaughtExceptionHandler((_, failure) -> halt(failure))
                        .factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        worker.prestartAllCoreThreads(); // Started by the node thread, they might be confined to its core.
        return worker;
    }

    /** Netty logs what a task throws and goes on, so every task is wrapped in this. */
    public static Runnable guard(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (Throwable failure) {
                halt(failure);
            }
        };
    }
}
