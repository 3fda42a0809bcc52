package io.muster.state.namespace;

import java.util.Comparator;

/** A group time at which an object needs attention: its timer, or a {@link Waiter}'s limit. */
public class Alarm {
    /** Numbers are unique in a group, so every replica has the same order. */
    static final Comparator<Alarm> ORDER =
            Comparator.<Alarm>comparingLong(alarm -> alarm.time).thenComparingLong(alarm -> alarm.number);

    public final Waits waits;
    public final long number;

    /** {@code GroupClocks.NEVER} for a wait without a limit. */
    public long time;

    public Alarm(Waits waits, long number, long time) {
        this.waits = waits;
        this.number = number;
        this.time = time;
    }
}
