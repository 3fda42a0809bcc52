package io.muster.node.replica;

import io.muster.node.entry.LazyState;
import io.muster.replication.Entry;
import io.muster.replication.Membership;
import io.muster.state.api.GroupState;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What a replica, and the work on its snapshots, may ask of the node that keeps it. */
interface ReplicaKeeper {
    Collection<GroupReplica> all();

    @Nullable
    GroupReplica find(int id);

    /** Gives the replica the next turn. */
    void activate(GroupReplica group);

    LazyState hold(GroupState state);

    /** Whether the node is replaying its log. */
    boolean isLoading();

    /** Whether so much has been loaded that nothing more may be applied until a group has been left out. */
    boolean needsRoom();

    /** The replica has applied an entry that the start found. */
    void countLoaded(GroupReplica group);

    void takeDigest(GroupReplica group);

    /** Applies an entry that gives part of the group's range to new groups. */
    void split(GroupReplica parent, Entry entry);

    void sendSnapshot(int id, int node);

    void remove(int id, Membership proof);

    void discard(int id, long term, String reason);
}
