package io.muster.node.env;

/** Two nodes use a separate connection for each lane, so that urgent messages never queue behind large ones. */
public enum Lane {
    /** Heartbeats, votes and gossip. */
    CONTROL,
    /** Calls, replies and replication. */
    DATA,
    /** Snapshots, and very large calls and replies. */
    BULK
}
