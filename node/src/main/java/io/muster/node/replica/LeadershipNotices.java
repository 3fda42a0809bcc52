package io.muster.node.replica;

import io.muster.node.link.Leadership;
import io.muster.replication.Membership;
import io.muster.replication.Replica;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the nodes that send calls to a replica who its group's primary is, and again when that or its range changes. */
final class LeadershipNotices {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipNotices.class);

    private final NodeView view;
    private final ReplicaOutbox outbox;

    private final ReplicaView group;
    private final IntSet interested = new IntOpenHashSet();
    private long announcedTerm;
    private int announcedPrimary = Membership.NOBODY;

    LeadershipNotices(NodeView view, ReplicaOutbox outbox, ReplicaView group) {
        this.view = view;
        this.outbox = outbox;

        this.group = group;
    }

    void subscribe(int node) {
        interested.add(node);
    }

    void tell(int node) {
        Replica replica = group.raft();
        List<Integer> voters = replica.log().membership().voters();
        outbox.junctions()
                .tellLeadership(
                        node, group.id(), new Leadership(replica.term(), replica.leaderId(), group.end(), voters));
    }

    void tellAll() {
        interested.forEach(this::tell);
    }

    void tellAllToLookElsewhere() {
        interested.forEach(node -> outbox.junctions().tellLeadership(node, group.id(), Leadership.UNKNOWN));
    }

    void tellAllOfNewPrimary() {
        int leaderId = group.raft().leaderId();
        if (leaderId == announcedPrimary
                && (leaderId == Membership.NOBODY || group.raft().term() == announcedTerm)) {
            return;
        }
        announcedPrimary = leaderId;
        announcedTerm = group.raft().term();
        boolean leads = group.raft().leader() != null;
        if (leads) {
            LOG.info("Group {}: primary in term {}", group.id(), announcedTerm);
        }
        subscribe(view.self());
        tellAll();
        if (leaderId != Membership.NOBODY && !leads) {
            interested.clear();
        }
    }
}
