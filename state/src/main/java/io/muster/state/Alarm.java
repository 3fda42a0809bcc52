package io.muster.state;

import java.util.Comparator;

/** A group time at which an object needs attention: its timer, or a {@link Waiter}'s limit. */
class Alarm {
    /** Numbers are unique in a group, so every replica has the same order. */
    static final Comparator<Alarm> ORDER =
            Comparator.<Alarm>comparingLong(alarm -> alarm.time).thenComparingLong(alarm -> alarm.number);

    final Waits waits;
    final long number;

    /** {@link Clocks#NEVER} for a wait without a limit. */
    long time;

    Alarm(Waits waits, long number, long time) {
        this.waits = waits;
        this.number = number;
        this.time = time;
    }
}
