package io.muster.replication;

/** How well a follower could lead, from worst to best. */
public enum Fitness {
    /** It is stopping or catching up, or its disk is stalled. */
    UNFIT,
    /** Its disk has lately been slow. Callers would wait for that disk while it was elected. */
    SLOW,
    FIT
}
