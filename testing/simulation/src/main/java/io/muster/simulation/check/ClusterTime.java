package io.muster.simulation.check;

import java.util.function.LongSupplier;

/**
 * What the checks of leases may assume of a cluster's time.
 *
 * @param clock in milliseconds; no group's gains on it
 * @param forgetAfterMillis how long groups keep an idle client's records, which the simulator makes shorter than a lease
 */
public record ClusterTime(LongSupplier clock, long forgetAfterMillis) {
    private static final long USUAL_FORGET_AFTER_MILLIS = 120_000;

    public ClusterTime(LongSupplier clock) {
        this(clock, USUAL_FORGET_AFTER_MILLIS);
    }

    public long millis() {
        return clock.getAsLong();
    }

    /** A client asks for a lease again if that has expired, or the record of its request has. */
    long mostRepeats(long millisTaken, long termMillis) {
        return millisTaken / Math.min(termMillis, forgetAfterMillis);
    }
}
