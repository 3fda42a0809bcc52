package io.muster.objects.tasks;

/** Why a driver gives up its try at a wave. Calls carry the ordinal. */
public enum Setback {
    /** Some homes did not give their sums. */
    LOST_SUMS,
    NO_ROOM,
    /** A group refused the sums for another reason, which only their own workers can be told. */
    REFUSED
}
