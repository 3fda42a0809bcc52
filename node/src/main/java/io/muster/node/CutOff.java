package io.muster.node;

import io.muster.node.link.Peers;
import io.muster.node.outlier.Outliers;
import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.placement.map.ClusterMap;
import io.muster.replication.Membership;
import io.muster.replication.Timing;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the node is on the losing side of a cut in the network: most of its groups have no primary here, and too few
 * voters in reach to elect one. Its neighbours on that side still answer, so its calls alone would look like an election.
 * A node with no replicas goes by the directory's.
 */
final class CutOff {
    private static final Logger LOG = LoggerFactory.getLogger(CutOff.class);

    /** Time for the first connections to open. */
    private static final int FIRST_HAILS = 4;

    private final int self;
    private final Replicas groups;
    private final Peers peers;
    private final Supplier<ClusterMap> map;
    private final Supplier<Outliers> outliers;
    private final long electionMillis;
    private long nextHailAt;
    private int hails;
    private long suspectedSince = Long.MAX_VALUE;
    private boolean holds;

    CutOff(
            int self,
            Replicas groups,
            Peers peers,
            Supplier<ClusterMap> map,
            Supplier<Outliers> outliers,
            Timing timing) {
        this.self = self;
        this.groups = groups;
        this.peers = peers;
        this.map = map;
        this.outliers = outliers;
        electionMillis = timing.electionMillis();
    }

    boolean holds() {
        return holds;
    }

    /** Followers hear each other only once an election begins, and a node that was paused has heard nobody, so it waits a little. */
    void tick(long now) {
        long patience = peers.patience(electionMillis);
        boolean isSuspected = groups.all().stream().anyMatch(GroupReplica::hasState)
                ? areMostOutOfReachSince(now - patience)
                : isDirectoryOutOfReach(now, patience);
        suspectedSince = isSuspected ? Math.min(suspectedSince, now) : Long.MAX_VALUE;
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
                balance += group.replica.leaderId() != Membership.NOBODY
                                || couldElect(group.replica.log().membership().voters(), time)
                        ? -1
                        : 1;
            }
        }
        return balance > 0;
    }

    /** No heartbeats come to such a node, so it must ask. One death is no reason to, or many nodes might dial the directory. */
    private boolean isDirectoryOutOfReach(long now, long patience) {
        if (outliers.get().silentNeighbours(patience) < 2) {
            hails = 0;
            return false;
        }
        List<Integer> voters = map.get().nodesOf(Slots.DIRECTORY);
        if (now >= nextHailAt) {
            nextHailAt = now + patience / 4;
            hails = Math.min(hails + 1, FIRST_HAILS);
            voters.stream().filter(node -> node != self).forEach(outliers.get()::hail);
        }
        return hails == FIRST_HAILS && !couldElect(voters, now - patience);
    }

    private boolean couldElect(List<Integer> voters, long heardSince) {
        long inReach = voters.stream()
                .filter(node -> node == self || peers.lastHeard(node) >= heardSince)
                .count();
        return inReach > voters.size() / 2;
    }
}
