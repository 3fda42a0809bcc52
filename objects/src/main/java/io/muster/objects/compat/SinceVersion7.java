package io.muster.objects.compat;

/**
 * Every way in which a call's effect under version 7 differs from release 0.6.0. A cluster that opens that release's folders
 * stays at version 6 until it is raised, and no result, saved byte or charge of room may differ from that release's meanwhile.
 */
public interface SinceVersion7 {
    /** The format's number, with which an entry is marked. */
    int version();

    /** For the switches below. Other code asks one of those, whose name says what has changed. */
    default boolean isSinceVersion7() {
        return version() >= 7;
    }

    /** Before, every lapse of a lease failed an attempt at its task, even if the worker had never heard of that. */
    default boolean blamesOnlyAnnouncedTasks() {
        return isSinceVersion7();
    }

    /** Before, a claim of tasks could not be a team's. */
    default boolean knowsTeams() {
        return isSinceVersion7();
    }

    /** Before, there was no type for a run's calls. */
    default boolean hasCallsOfRuns() {
        return isSinceVersion7();
    }

    /** Before, only a whole cluster could be restored. */
    default boolean restoresNamespaces() {
        return isSinceVersion7();
    }

    /** Before, no quota stood for a tenant's, so every one that had been set was shown. */
    default boolean watchesTenants() {
        return isSinceVersion7();
    }

    /** Before, a full node refused a worker's report of a failed attempt, whose lease then lapsed as if the worker had died. */
    default boolean recordsFailuresWhenFull() {
        return isSinceVersion7();
    }

    /** Before, a deployed object's state did not say which class each container had, nor a linked map's order. */
    default boolean keepsKindsOfContainers() {
        return isSinceVersion7();
    }

    /**
     * Before, an outcome may have come from a release that stored and refused other things, so running its calls again would
     * seem to differ. For the same reason, replicas of release 0.6.0 must not run the calls that this release refuses.
     */
    default boolean hasCheckableOutcomes() {
        return isSinceVersion7();
    }

    /** Before, every new object was charged as a counter is, though a set of tasks takes ten times that. */
    default boolean chargesTablesOfNewObjects() {
        return isSinceVersion7();
    }

    /** Before, the parties' records of a long broadcast held a copy for which nobody was charged. */
    default boolean chargesCopyOfBroadcast() {
        return isSinceVersion7();
    }

    /** Before, a task's write of an array to a map was staged with room for its bytes, and then took room for its elements. */
    default boolean forecastsStoredArrays() {
        return isSinceVersion7();
    }

    /** Before, queues had no {@code put-all}, so a task's call of it was staged with room only for its own bytes. */
    default boolean forecastsPutAll() {
        return isSinceVersion7();
    }

    /** Before, a run's history kept neither outages nor hold-ups, and the log did not tell a long outage from a clock's step. */
    default boolean recordsOutages() {
        return isSinceVersion7();
    }
}
