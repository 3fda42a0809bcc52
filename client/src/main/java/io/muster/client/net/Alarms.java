package io.muster.client.net;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** When each of a loop's clients wants its next tick. A busy client sets its alarm a few times a second. Thread-safe. */
final class Alarms {
    private static final long RETRY_NANOS = 100_000_000;

    private final NavigableSet<Alarm> set =
            new TreeSet<>((a, b) -> a.at == b.at ? Long.compare(a.order, b.order) : Long.compare(a.at, b.at));
    private long order;
    private volatile long earliest = Long.MAX_VALUE;

    /** One client's. */
    static final class Alarm {
        private long at;
        private long order;
        private volatile Runnable tick = () -> {};
    }

    long earliest() {
        return earliest;
    }

    synchronized void set(Alarm alarm, long at, Runnable tick) {
        set.remove(alarm);
        alarm.at = at;
        alarm.order = ++order;
        alarm.tick = tick;
        set.add(alarm);
        earliest = set.first().at;
    }

    /** If a tick throws, the other alarms stay due, and its own rings again, since it may have failed to set the next. */
    void ringDue(long now) {
        for (Alarm alarm = takeDue(now); alarm != null; alarm = takeDue(now)) {
            try {
                alarm.tick.run();
            } catch (RuntimeException | Error e) {
                setAgain(alarm, now + RETRY_NANOS);
                throw e;
            }
        }
    }

    private synchronized @Nullable Alarm takeDue(long now) {
        Alarm due = earliest <= now ? set.pollFirst() : null;
        earliest = set.isEmpty() ? Long.MAX_VALUE : set.first().at;
        return due;
    }

    private synchronized void setAgain(Alarm alarm, long at) {
        if (!set.contains(alarm)) {
            set(alarm, at, alarm.tick);
        }
    }
}
