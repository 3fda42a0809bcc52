package io.muster.client.net;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * When each of a loop's clients wants its next tick. Most alarms are put off before they ring, so setting one is a mere
 * store, and finding those that are due is a scan. Thread-safe.
 */
final class Alarms {
    private static final long RETRY_NANOS = 100_000_000;
    private static final long LEAST_NANOS_BETWEEN_SCANS = 1_000_000;

    private final List<Alarm> set = new ArrayList<>();
    private long[] times = new long[1];
    private volatile long earliest = Long.MAX_VALUE;

    /** One client's. */
    static final class Alarm {
        /** Null unless it is set. */
        private @Nullable Runnable tick;

        private int place;
    }

    private record Due(Alarm alarm, Runnable tick) {}

    /** None need ring before this. */
    long earliest() {
        return earliest;
    }

    synchronized void set(Alarm alarm, long at, Runnable tick) {
        if (alarm.tick == null) {
            alarm.place = set.size();
            times = alarm.place < times.length ? times : Arrays.copyOf(times, 2 * times.length);
            set.add(alarm);
        }
        alarm.tick = tick;
        times[alarm.place] = at;
        if (at < earliest) {
            earliest = at;
        }
    }

    /** If a tick throws, its alarm rings again, since it may have failed to set the next. */
    void ringDue(long now, Consumer<Throwable> report) {
        for (Due due : takeDue(now)) {
            try {
                due.tick.run();
            } catch (RuntimeException | Error e) {
                setAgain(due, now + RETRY_NANOS);
                report.accept(e);
            }
        }
    }

    private synchronized List<Due> takeDue(long now) {
        List<Due> due = new ArrayList<>();
        long next = Long.MAX_VALUE;
        for (int place = 0; place < set.size(); place++) {
            if (times[place] <= now) {
                due.add(new Due(set.get(place), Objects.requireNonNull(set.get(place).tick)));
            } else {
                next = Math.min(next, times[place]);
            }
        }
        // Only now, so that a heap that is full loses no alarm.
        for (int i = 0; i < due.size(); i++) {
            unset(due.get(i).alarm);
        }
        earliest = Math.max(next, now + LEAST_NANOS_BETWEEN_SCANS);
        return due;
    }

    private void unset(Alarm alarm) {
        Alarm last = set.get(set.size() - 1);
        set.set(alarm.place, last);
        times[alarm.place] = times[last.place];
        set.remove(last.place);
        last.place = alarm.place;
        alarm.tick = null;
    }

    private synchronized void setAgain(Due due, long at) {
        if (due.alarm.tick == null) {
            set(due.alarm, at, due.tick);
        }
    }
}
