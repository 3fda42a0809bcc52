package io.muster.client.engine;

import org.jspecify.annotations.Nullable;

/** The thread for which a request is made. A request's callbacks act for the thread that made it, wherever they run. */
final class CallingThread {
    private static final ThreadLocal<@Nullable Thread> ACTING_FOR = new ThreadLocal<>();

    private CallingThread() {}

    static Thread current() {
        Thread thread = ACTING_FOR.get();
        return thread == null ? Thread.currentThread() : thread;
    }

    static boolean isInCallback() {
        return ACTING_FOR.get() != null;
    }

    /** Returns the thread that this one was acting for. */
    static @Nullable Thread actFor(@Nullable Thread thread) {
        Thread before = ACTING_FOR.get();
        ACTING_FOR.set(thread);
        return before;
    }
}
