package io.muster.objects.core;

import io.muster.objects.compat.LogRules;
import io.muster.objects.vectors.Accumulator;

/** What an object can do to the calls parked on it. Valid only during the method that received it. */
public interface Context {
    /** The group's clock in milliseconds: the same on every replica, and still while the group has no primary. */
    long now();

    /** The same on every replica too. It goes on through an outage, but jumps with a wall clock, so it is only for figures. */
    default long clusterTime() {
        return now();
    }

    /** Completes a parked call with a result: a status code, then a value or message. The array is never changed. */
    void wake(long waiter, byte[] result);

    /** As {@link #wake}, for a request that has been granted a lease. Only the lease's number is recorded. */
    default void wakeWithGrant(long waiter, long number, byte[] result) {
        wake(waiter, result);
    }

    /** Completes every call that was parked on this object before the current one, as {@link #wake} would. */
    void wakeAll(byte[] result);

    /**
     * Comes just before calls are given a result for whose length no room was taken. Their records may hold this sum in its
     * place, which has the same value and never changes again.
     */
    default void recordAs(byte[] result, Accumulator sum) {}

    /** Asks for one {@link LiveObject#onTime} at this time, in place of any earlier request; negative for none. */
    void wakeAt(long time);

    /** Those of the entry's mark. A read has those of its group's last entry. */
    LogRules rules();

    /** The room that is left for data. It comes from the log, so it is the same on every replica. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }

    /** The same, or about what is left of the namespace's quota if that is less. */
    default long freeBytesWithinQuota() {
        return freeBytes();
    }

    /** For monitoring: the first party or worker has come, and the round goes on. */
    default void roundBegan() {}

    /** For monitoring: one of the object's rounds has ended. It is timed from the end of the one before. */
    default void roundEnded(long round, Latecomers latecomers) {}

    /** The same for an object that has one round, and knows how long that took by the group's clock. */
    default void onlyRoundEnded(long millis, Latecomers latecomers) {}
}
