package io.muster.server.net;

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
