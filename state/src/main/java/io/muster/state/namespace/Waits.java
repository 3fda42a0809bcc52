package io.muster.state.namespace;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One object's waiters, in arrival order, and its timer. Their numbers rise, so one is found by binary search. */
public final class Waits {
    public static final long UNKNOWN = -1;

    public final long key;
    public final StoredObject object;

    public @Nullable Alarm timer;

    /** For monitoring: the cluster time since which somebody has waited in this round. It is in no snapshot. */
    public long since = UNKNOWN;

    /** Those that have ended stay in place until they are half of it. */
    private List<Waiter> waiters = new ArrayList<>(1);

    private int ended;

    Waits(long key, StoredObject object) {
        this.key = key;
        this.object = object;
    }

    public int waiterCount() {
        return waiters.size() - ended;
    }

    /** Valid until the next change. */
    public List<Waiter> waiters() {
        if (ended > 0) {
            sweep();
        }
        return waiters;
    }

    public @Nullable Waiter find(long number) {
        int low = 0;
        int high = waiters.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            Waiter waiter = waiters.get(middle);
            if (waiter.number == number) {
                return waiter.hasEnded ? null : waiter;
            }
            if (waiter.number < number) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    void add(Waiter waiter) {
        waiters.add(waiter);
    }

    void remove(Waiter waiter) {
        waiter.hasEnded = true;
        if (++ended > waiters.size() / 2) {
            sweep();
        }
    }

    List<Waiter> removeAll() {
        List<Waiter> all = waiters();
        waiters = new ArrayList<>(1);
        return all;
    }

    private void sweep() {
        waiters.removeIf(waiter -> waiter.hasEnded);
        ended = 0;
    }
}
