package io.muster.objects.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.BitSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One object's state. All its methods are called by one thread. */
public interface LiveObject {
    ObjectType type();

    /**
     * Runs a method: completes the call or parks it. To refuse, throws {@code Refusal} having changed nothing and
     * woken nobody.
     */
    void apply(Invocation call);

    /** Forgets a parked call whose wait limit has passed; the host answers it. Returns false to keep it waiting. */
    default boolean withdraw(long waiter, Context context) {
        return true;
    }

    /** Whether what this method brings would go straight to a waiter. */
    default boolean handsToWaiter(String method) {
        return false;
    }

    /** The time asked for through {@link Context#wakeAt} has come. */
    default void onTime(Context context) {}

    /** Adds to the times that it holds: it has a timer, and was restored into a group with another clock. */
    default void shiftTimes(long millis) {}

    /** Whether it runs {@code delete} itself, and so keeps its name, instead of being removed. */
    default boolean outlivesDeletion() {
        return false;
    }

    /** The highest number that it has handed out as a lease or as its own identity, or that it started above. */
    default long highestNumber() {
        return 0;
    }

    /** Tells a new object the highest number of any deleted one, so that it cannot be taken for a predecessor. */
    default void startAbove(long number) {}

    /** The state as it is now, whatever calls follow. It must return quickly however large the object is. */
    Saved save();

    /**
     * Adds one part of a saved state, in order, to an object fresh from {@link ObjectType#create()}. A snapshot may be taken
     * between any two parts, so the object must be able to be saved and restored there, and then take the rest.
     */
    void restore(ByteReader part);

    /** For a restore: has a parked call go on waiting under a higher number. Returns false if it must be withdrawn instead. */
    default boolean renumber(long waiter, long newNumber) {
        return false;
    }

    /**
     * Takes each part of one saved state in turn, and tells the heap that {@link #restore} would add for it beyond a few
     * times the part's size. It does not use this object, and builds nothing.
     */
    default ToLongFunction<ByteReader> partWeigher() {
        return part -> 0;
    }

    /** An estimate of the heap that the object holds, in constant time. It differs between replicas, so no call may go by it. */
    long bytes();

    /** What a new one is charged for the tables that its first call may make, beyond what any object is. */
    default int tableBytes() {
        return 0;
    }

    /** For monitoring: whether some parties have come to a round that has not ended. */
    default boolean hasArrivals() {
        return false;
    }

    /** About the size of the values that it stores, in constant time. It is the same on every replica. */
    default long dataBytes() {
        return 0;
    }

    /** A hint to load the data that is this many pointers away into the cache. The result means nothing. */
    default long touch(int depth) {
        return 0;
    }

    /** An object that only queues its calls, even reads. A later log entry says how each ended. */
    interface Deferring {
        /** Whether it has neither state nor calls, and so need not be kept. */
        boolean isBlank();

        void forgetCalls();

        /** Whether the call has been tried on the present state, and must wait. */
        boolean isKnownToWait(long waiter);

        /** If so, it outlives deletion, so that those calls come after the delete. */
        boolean hasUntriedCalls();

        /** Whether its last change has waiters yet to be tried. From version 8, a delete comes after those. */
        boolean hasDueWaiters();
    }

    /** An object of the system, whose callers' lasting records are in no namespace that a quota could count. */
    interface Sponsor {
        /** Why nobody can pay for such a call and its record, or null if somebody can. It changes nothing. */
        @Nullable
        String objectionTo(String method, ByteReader arguments, long recordBytes);

        void onRecorded(String method, ByteReader arguments, long recordBytes);
    }

    /** An object whose callers wait for each other, and must hear if one of them is turned away. */
    interface Collective {
        /** Returns whether the refusal of a call with these arguments has changed the object. */
        boolean onRefusal(ByteReader arguments, String cause, Context context);

        /** The least that the round of such a call must hold before it can end. It is the same on every replica. */
        long bytesOfRound(ByteReader arguments);

        /** The heap of the finished rounds that it keeps. */
        long keptTotalsBytes();

        /** A copy of the set of parties that have counted in a round, or null if no more can with those terms. */
        @Nullable
        BitSet countedParties(long round, int termsHash);
    }

    /** A state fixed at one instant. An object has at most one open at a time. */
    interface Saved {
        /**
         * How much more a snapshot may come to keep before its node can next look and hold calls back. A few bytes of
         * sparse vectors can change all that a node holds.
         */
        static long mostKeptAtOnce(long freeBytes) {
            return Math.min(Math.max(0, freeBytes), Long.MAX_VALUE / 2) + (48 << 20);
        }

        /**
         * Writes the next part, of about 256 KiB at most unless one value is larger, and returns whether more follow.
         * Equal states give equal parts, however they were reached: replicas compare them.
         */
        boolean writePart(ByteWriter out);

        /** The heap that only this keeps alive by now, or -1 if that may be as much as the whole object took. */
        default long keptBytes() {
            return -1;
        }

        /** Whether it has let go of what it had yet to write, since one call changed more than there was room to keep. */
        default boolean isSpoilt() {
            return false;
        }

        /** No more parts will be asked for, though some are left. */
        default void abandon() {}
    }
}
