package io.muster.node.tasks;

import java.util.Iterator;
import java.util.function.BiConsumer;

/** Makes calls for each of some items, a limited number at a time. One thread owns it. */
final class CallSweep<T> {
    /** A call takes far more memory than a small piece, and a task may have 65,536 pieces. */
    static final int MOST_AT_ONCE = 2048;

    private final Iterator<T> items;
    private final BiConsumer<T, Runnable> begin;
    private final Runnable then;
    private int underWay;
    private boolean beginning;

    private CallSweep(Iterator<T> items, BiConsumer<T, Runnable> begin, Runnable then) {
        this.items = items;
        this.begin = begin;
        this.then = then;
    }

    /** {@code begin} gets each item with what to run once that has ended. {@code then} follows the last. */
    static <T> void over(Iterable<T> items, BiConsumer<T, Runnable> begin, Runnable then) {
        new CallSweep<>(items.iterator(), begin, then).goOn();
    }

    private void goOn() {
        if (beginning) {
            return;
        }
        beginning = true;
        while (underWay < MOST_AT_ONCE && items.hasNext()) {
            underWay++;
            begin.accept(items.next(), () -> {
                underWay--;
                goOn();
            });
        }
        beginning = false;
        if (underWay == 0) {
            then.run();
        }
    }
}
