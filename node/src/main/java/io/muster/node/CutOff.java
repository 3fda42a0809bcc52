package io.muster.node;

import io.muster.node.link.Peers;
import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.replication.Replica;
import io.muster.replication.Timing;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the node is on the losing side of a cut in the network: most of its groups have no primary here, and too few
 * voters in reach to elect one. Its neighbours on that side still answer, so its calls alone would look like an election.
 */
final class CutOff {
    private static final Logger LOG = LoggerFactory.getLogger(CutOff.class);

    private final int self;
    private final Replicas groups;
    private final Peers peers;
    private final long electionMillis;
    private long suspectedSince = Long.MAX_VALUE;
    private boolean holds;

    CutOff(int self, Replicas groups, Peers peers, Timing timing) {
        this.self = self;
        this.groups = groups;
        this.peers = peers;
        electionMillis = timing.electionMillis();
    }

    boolean holds() {
        return holds;
    }

    /** Followers hear each other only once an election begins, and a node that was paused has heard nobody, so it waits a little. */
    void tick(long now) {
        long patience = peers.patience(electionMillis);
        suspectedSince = areMostOutOfReachSince(now - patience) ? Math.min(suspectedSince, now) : Long.MAX_VALUE;
        if (holds != (now - patience / 2 >= suspectedSince)) {
            holds = !holds;
            LOG.warn(
                    holds
                            ? "Most groups are out of reach: sending clients elsewhere"
                            : "Most groups are in reach again");
        }
    }

    private boolean areMostOutOfReachSince(long time) {
        int balance = 0;
        for (GroupReplica group : groups.all()) {
            if (group.hasState()) {
                balance += group.replica.leaderId() != Replica.NOBODY || couldElect(group.replica, time) ? -1 : 1;
            }
        }
        return balance > 0;
    }

    private boolean couldElect(Replica replica, long heardSince) {
        List<Integer> voters = replica.log().membership().voters();
        long inReach = voters.stream()
                .filter(node -> node == self || peers.lastHeard(node) >= heardSince)
                .count();
        return inReach > voters.size() / 2;
    }
}
