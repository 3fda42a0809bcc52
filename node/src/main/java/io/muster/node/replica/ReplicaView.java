package io.muster.node.replica;

import io.muster.node.entry.LazyState;
import io.muster.replication.Replica;

/** What the parts of a replica may read of it. */
interface ReplicaView {
    int id();

    /** The first slot past those that it owns, or -1 without a state. */
    int end();

    Replica raft();

    long appliedIndex();

    boolean hasState();

    LazyState lazyState();
}
