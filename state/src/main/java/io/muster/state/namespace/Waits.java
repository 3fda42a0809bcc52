package io.muster.state.namespace;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
    private int calls;

    /** It changes with a split. */
    WaitingRoom room;

    Waits(long key, StoredObject object, WaitingRoom room) {
        this.key = key;
        this.object = object;
        this.room = room;
    }

    public int waiterCount() {
        return calls;
    }

    /** One for each call, valid until the next change. A crowd's members are only copies, so {@link #find} one before changing it. */
    public List<Waiter> waiters() {
        sweep();
        return waiters.size() == calls
                ? waiters
                : waiters.stream().flatMap(waiter -> waiter.each().stream()).toList();
    }

    /** Whether a waiter with this number may be added. */
    public boolean mayAdd(long number) {
        return waiters.isEmpty() || waiters.getLast().number + waiters.getLast().size() <= number;
    }

    void disperseAll() {
        waiters = new ArrayList<>(waiters.stream()
                .flatMap(waiter -> waiter.crowd == null ? Stream.of(waiter) : disperse(waiter).stream())
                .toList());
    }

    /** The waiter that stands for this call alone. */
    public @Nullable Waiter find(long number) {
        int low = 0;
        int high = waiters.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            Waiter waiter = waiters.get(middle);
            if (number < waiter.number) {
                high = middle - 1;
            } else if (number >= waiter.number + waiter.size()) {
                low = middle + 1;
            } else if (waiter.crowd == null) {
                return waiter.hasEnded ? null : waiter;
            } else {
                waiters.addAll(middle, disperse(waiters.remove(middle)));
                return waiters.get(middle + (int) (number - waiter.number));
            }
        }
        return null;
    }

    private List<Waiter> disperse(Waiter waiter) {
        List<Waiter> each = waiter.each();
        room.silence(waiter);
        each.forEach(room::schedule);
        return each;
    }

    void add(Waiter waiter) {
        waiters.add(waiter);
        calls += waiter.size();
    }

    void remove(Waiter waiter) {
        waiter.hasEnded = true;
        calls--;
        if (++ended > waiters.size() / 2) {
            sweep();
        }
    }

    List<Waiter> removeAll() {
        sweep();
        List<Waiter> all = waiters;
        calls = 0;
        waiters = new ArrayList<>(1);
        return all;
    }

    private void sweep() {
        if (ended > 0) {
            waiters.removeIf(waiter -> waiter.hasEnded);
            ended = 0;
        }
    }
}
