package io.muster.client.net;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** When each of a loop's clients wants its next tick. A busy client sets its alarm a few times a second. Thread-safe. */
final class Alarms {
    private final NavigableSet<Alarm> set =
            new TreeSet<>((a, b) -> a.at == b.at ? Long.compare(a.order, b.order) : Long.compare(a.at, b.at));
    private long order;
    private volatile long earliest = Long.MAX_VALUE;

    /** One client's. */
    static final class Alarm {
        private long at;
        private long order;
        private @Nullable Runnable tick;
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

    synchronized List<Runnable> takeDue(long now) {
        List<Runnable> due = new ArrayList<>();
        while (!set.isEmpty() && set.first().at <= now) {
            due.add(set.pollFirst().tick);
        }
        earliest = set.isEmpty() ? Long.MAX_VALUE : set.first().at;
        return due;
    }
}
