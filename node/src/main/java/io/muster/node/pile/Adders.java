package io.muster.node.pile;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the adding and encoding of large totals off the node thread.
 *
 * @param bulkBytes less work than this is done at once, since it takes less time than waking a thread
 */
public record Adders(Executor threads, Executor nodeThread, long bulkBytes) {
    /** Any thread may call it. */
    public void execute(long bytes, Runnable work) {
        if (bytes < bulkBytes) {
            work.run();
        } else {
            threads.execute(work);
        }
    }

    /** Call it on the node thread, which also gets the result. */
    public <T> void run(long bytes, Supplier<T> work, Consumer<T> then) {
        if (bytes < bulkBytes) {
            then.accept(work.get());
            return;
        }
        threads.execute(() -> {
            T result = work.get();
            nodeThread.execute(() -> then.accept(result));
        });
    }
}
