package io.muster.objects.tasks;

/** How a reservation ended, as its home is told. Calls carry the ordinal. */
public enum Fate {
    /** Its tasks are won, and their writes have been made. */
    WRITTEN,
    /** The set no longer knows it. Its attempts must come again, and may then find that they have won. */
    FREED,
    /** It will never count, since its sums could not be staged. Its attempts should come again outside waves. */
    UNSTAGED
}
