package io.muster.server.net;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process at once. A node that failed halfway through a change of state must not carry on. */
public final class Fatal {
    private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);
    private static final int EXIT_STATUS = 70;

    private Fatal() {}

    public static void halt(Throwable cause) {
        try {
            LOG.error("Halting: thread {} failed", Thread.currentThread().getName(), cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }

    /** A thread for tasks that must not fail. They may submit further ones, which are dropped once it is closing. */
    public static ExecutorService worker(String name) {
        ThreadPoolExecutor worker = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .name(name)
                        .daemon()
                        .uncaughtExceptionHandler((_, failure) -> halt(failure))
                        .factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        worker.prestartCoreThread(); // Started by the node thread, it might be confined to that thread's core.
        return worker;
    }

    /** Netty logs what a task throws and goes on, so every task is wrapped in this. */
    static Runnable guard(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (Throwable failure) {
                halt(failure);
            }
        };
    }
}
