package io.muster.objects.tasks;

/** What a worker loses by waiting for its wave, from least to most. Calls carry the ordinal. */
public enum Haste {
    /** It does not wait. */
    OVERLAPS,
    /** It has done all the tasks that it asked for. */
    CONTENT,
    /** It would take a task that is still unclaimed. */
    WANTS_MORE,
    /** It holds more tasks, or is leaving. */
    MUST_GO_ON
}
