package io.muster.node.replica;

import io.muster.node.link.Leadership;
import io.muster.replication.Replica;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/** Tells the nodes that send calls to a replica who its group's primary is, and again when that or its range changes. */
final class LeadershipNotices {
    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;
    private final IntSet interested = new IntOpenHashSet();
    private long announcedTerm;
    private int announcedPrimary = Replica.NOBODY;

    LeadershipNotices(ReplicaServices services, Replicas groups, GroupReplica group) {
        this.services = services;
        this.groups = groups;
        this.group = group;
    }

    void subscribe(int node) {
        interested.add(node);
    }

    void tell(int node) {
        Replica replica = group.replica;
        List<Integer> voters = replica.log().membership().voters();
        groups.sendLeadership(node, group.id, new Leadership(replica.term(), replica.leaderId(), group.end(), voters));
    }

    void tellAll() {
        interested.forEach(this::tell);
    }

    void tellAllToLookElsewhere() {
        interested.forEach(node -> groups.sendLeadership(node, group.id, Leadership.UNKNOWN));
    }

    void tellAllOfNewPrimary() {
        int leaderId = group.replica.leaderId();
        if (leaderId == announcedPrimary && (leaderId == Replica.NOBODY || group.replica.term() == announcedTerm)) {
            return;
        }
        announcedPrimary = leaderId;
        announcedTerm = group.replica.term();
        groups.onNewPrimary(group);
        subscribe(services.self());
        tellAll();
        if (leaderId != Replica.NOBODY && !group.isPrimary()) {
            interested.clear();
        }
    }
}
