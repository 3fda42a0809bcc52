package io.muster.server.redis;

import io.muster.server.net.EventThread;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * A relay's thread, for one connection's tasks. They change nothing that is replicated, so an exception in one costs that
 * connection, and does not halt the node.
 */
record ConnectionThread(EventThread thread, Consumer<RuntimeException> onFailure) implements Executor {
    @Override
    public void execute(Runnable task) {
        thread.execute(guarded(task));
    }

    Future<?> after(long millis, Runnable task) {
        return thread.after(millis, guarded(task));
    }

    private Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                onFailure.accept(e);
            }
        };
    }
}
