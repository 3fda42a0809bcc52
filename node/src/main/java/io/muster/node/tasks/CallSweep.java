package io.muster.node.tasks;

import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** Makes calls for each of some items, only so many bytes of them at a time. One thread owns it. */
final class CallSweep<T> {
    /** A call takes far more memory than a small piece, and a task may have 65,536 pieces. */
    private static final int BYTES_PER_CALL = 8 << 10;

    private static final int MOST_BYTES = 16 << 20;

    private final Iterator<T> items;
    private final ToLongFunction<T> bytesOf;
    private final BiConsumer<T, Runnable> begin;
    private final Runnable then;
    private long bytesUnderWay;
    private boolean beginning;

    private CallSweep(Iterator<T> items, ToLongFunction<T> bytesOf, BiConsumer<T, Runnable> begin, Runnable then) {
        this.bytesOf = bytesOf;
        this.items = items;
        this.begin = begin;
        this.then = then;
    }

    /** {@code begin} gets each item with what to run once that has ended. {@code then} follows the last. */
    static <T> void over(Iterable<T> items, BiConsumer<T, Runnable> begin, Runnable then) {
        over(items, _ -> 0, begin, then);
    }

    static <T> void over(Iterable<T> items, ToLongFunction<T> bytesOf, BiConsumer<T, Runnable> begin, Runnable then) {
        new CallSweep<>(items.iterator(), bytesOf, begin, then).goOn();
    }

    private void goOn() {
        if (beginning) {
            return;
        }
        beginning = true;
        while (bytesUnderWay < MOST_BYTES && items.hasNext()) {
            T item = items.next();
            long bytes = BYTES_PER_CALL + bytesOf.applyAsLong(item);
            bytesUnderWay += bytes;
            begin.accept(item, () -> {
                bytesUnderWay -= bytes;
                goOn();
            });
        }
        beginning = false;
        if (bytesUnderWay == 0) {
            then.run();
        }
    }
}
