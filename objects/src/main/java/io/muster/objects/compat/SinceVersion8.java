package io.muster.objects.compat;

/**
 * Every way in which a call's effect under version 8 differs from release 0.7.0. Until its cluster is raised, a replica may
 * have peers of that release, so under version 7 no result, saved byte or charge of room may differ from theirs.
 */
public interface SinceVersion8 {
    /** The format's number, with which an entry is marked. */
    int version();

    /** For the switches below. Other code asks one of those, whose name says what has changed. */
    default boolean isSinceVersion8() {
        return version() >= 8;
    }

    /** Whether a namespace's leases and wait limits stand still while it is being restored. */
    default boolean stopsClockInNamespaceRestores() {
        return isSinceVersion8();
    }

    /** Before, the record of a call on the directory needed no room, and belonged to no tenant. */
    default boolean chargesSystemRecords() {
        return isSinceVersion8();
    }

    /** A named take or poll gets the oldest item that is free, or that another try under its client's name holds. */
    default boolean givesNamedTakesTheOldest() {
        return isSinceVersion8();
    }

    /** Redis's INCR and its kin refuse a double whose digits are rounded. */
    default boolean refusesRoundedIncrements() {
        return isSinceVersion8();
    }

    /** A deployed type's fields keep their natural comparators and NaNs' payloads, and come back as the JDK's would. */
    default boolean restoresDeployedFieldsExactly() {
        return isSinceVersion8();
    }

    /** A deployed object's delete comes after the waiters that its last change may have released. */
    default boolean deletesAfterDueWaiters() {
        return isSinceVersion8();
    }

    /** Before, waiters that had filled a quota or a node kept out the short call that would have released them. */
    default boolean releasesWaitersWhenFull() {
        return isSinceVersion8();
    }
}
