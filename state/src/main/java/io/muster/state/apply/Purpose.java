package io.muster.state.apply;

/** What a call is for, which decides how much of the room it may use. */
public enum Purpose {
    ORDINARY,
    /** It may free room, so it may go past the reserve, which a burst of other calls can overdraw. */
    FREEING,
    /** It is a named client's only way to free its results, so it may go furthest. */
    CHECKPOINT,
    /** It cannot be stopped, or must run for the cluster to be emptied. */
    UNCHECKED
}
