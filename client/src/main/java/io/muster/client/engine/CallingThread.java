package io.muster.client.engine;

import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/** The thread for which a request is made. A request's callbacks act for the thread that made it, wherever they run. */
final class CallingThread {
    /** The caller in every callback and on every pool's thread, where nothing tells one job from the next. */
    static final Object SHARED = new Object();

    private static final ThreadLocal<Object> CALLER = ThreadLocal.withInitial(() -> isInPool() ? SHARED : new Object());
    private static final ThreadLocal<@Nullable Thread> ACTING_FOR = new ThreadLocal<>();

    private CallingThread() {}

    static Thread current() {
        Thread thread = ACTING_FOR.get();
        return thread == null ? Thread.currentThread() : thread;
    }

    static boolean isInCallback() {
        return ACTING_FOR.get() != null;
    }

    /** Stands for code that makes its calls in one order. */
    static Object caller() {
        return isInCallback() ? SHARED : CALLER.get();
    }

    static boolean isInPool() {
        String pool = ThreadPoolExecutor.class.getName();
        return Thread.currentThread() instanceof ForkJoinWorkerThread
                || StackWalker.getInstance().walk(stack -> stack.anyMatch(frame -> pool.equals(frame.getClassName())));
    }

    /** Returns the thread that this one was acting for. */
    static @Nullable Thread actFor(@Nullable Thread thread) {
        Thread before = ACTING_FOR.get();
        ACTING_FOR.set(thread);
        return before;
    }
}
