package io.muster.state.compat.evidence;

/** What a log of release 0.3.0 shows of a Redis pipeline's hold. Each outweighs those before it. */
public enum HoldEvidence {
    NONE,

    /** Nothing ends it, though a call to its slot follows or it is long overdue. A lock seldom outlasts a log so. */
    UNENDED,

    /** Its pipeline was given up, which ends a lock and is also told to the slots that refused. */
    GIVEN_UP,

    /** Its slot was free before anything had ended it. */
    REFUSED,

    GRANTED
}
