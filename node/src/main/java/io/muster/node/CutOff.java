package io.muster.node;

import io.muster.node.link.Peers;
import io.muster.node.outlier.Outliers;
import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.Router;
import io.muster.placement.map.ClusterMap;
import io.muster.replication.Membership;
import io.muster.replication.Timing;
import io.muster.state.core.Slots;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the node is on the losing side of a cut in the network: most of its groups have no primary here, and too few
 * voters in reach to elect one. Its neighbours on that side still answer, so its calls alone would look like an election.
 * A node with no replicas goes by the directory's. A cut may be one-way, so a node in doubt hails the voters, and one that
 * speaks but never answers is out of reach too.
 */
final class CutOff {
    private static final Logger LOG = LoggerFactory.getLogger(CutOff.class);

    /** Often enough, whatever the election timeout, for a link to count them as one series. */
    private static final long HAIL_EVERY_MILLIS = 125;

    private final int self;
    private final Replicas groups;
    private final Peers peers;
    private final Router router;
    private final Supplier<ClusterMap> map;
    private final Supplier<Outliers> outliers;
    private final long electionMillis;
    private long nextHailAt;
    private long accompaniedAt;
    private long suspectedSince = Long.MAX_VALUE;
    private long doubtsUntil = Long.MIN_VALUE;
    private int primaries;
    private boolean holds;

    CutOff(
            int self,
            Replicas groups,
            Peers peers,
            Router router,
            Supplier<ClusterMap> map,
            Supplier<Outliers> outliers,
            Timing timing) {
        this.self = self;
        this.groups = groups;
        this.peers = peers;
        this.router = router;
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
        noticeLostPrimaries(now, patience);
        boolean isSuspected = groups.all().stream().anyMatch(GroupReplica::hasState)
                ? areMostOutOfReach(now, patience)
                : isDirectoryOutOfReach(now, patience);
        if (isSuspected && isInDoubt(now)) {
            doubtsUntil = now + 2 * patience; // Once the clients have left, no calls wait.
        }
        suspectedSince = isSuspected ? Math.min(suspectedSince, now) : Long.MAX_VALUE;
        if (holds != (now - patience / 2 >= suspectedSince)) {
            holds = !holds;
            LOG.warn(
                    holds
                            ? "Most groups are out of reach: sending clients elsewhere"
                            : "Most groups are in reach again");
        }
    }

    private boolean areMostOutOfReach(long now, long patience) {
        if (isInDoubt(now)) {
            hailIfDue(groups.trust.partners(), now);
        }
        int balance = 0;
        for (GroupReplica group : groups.all()) {
            if (group.hasState()) {
                int primary = group.replica.leaderId();
                balance += (primary != Membership.NOBODY && !isDeaf(primary, patience))
                                || couldElect(group.replica.log().membership().voters(), now, patience)
                        ? -1
                        : 1;
            }
        }
        return balance > 0;
    }

    /** No heartbeats come to such a node, so it must ask. One death is no reason to, or many nodes might dial the directory. */
    private boolean isDirectoryOutOfReach(long now, long patience) {
        List<Integer> neighbours = isInDoubt(now) ? outliers.get().neighbours() : List.of();
        if (outliers.get().silentNeighbours(patience) < 2) {
            accompaniedAt = now;
            hailIfDue(neighbours, now);
            return false;
        }
        List<Integer> voters = map.get().nodesOf(Slots.DIRECTORY);
        hailIfDue(Stream.concat(neighbours.stream(), voters.stream()).distinct().toList(), now);
        boolean hasHadTimeToConnect = now - patience * 3 / 4 >= accompaniedAt;
        return hasHadTimeToConnect && !couldElect(voters, now, patience);
    }

    /** So that a node with no calls finds out before the clients of its zone's other nodes come to it. */
    private void noticeLostPrimaries(long now, long patience) {
        int led = 0;
        for (GroupReplica group : groups.all()) {
            led += group.isPrimary() ? 1 : 0;
        }
        doubtsUntil = led < primaries ? now + 2 * patience : doubtsUntil;
        primaries = led;
    }

    private boolean isInDoubt(long now) {
        return router.isSearching() || now < doubtsUntil;
    }

    private void hailIfDue(Collection<Integer> nodes, long now) {
        if (now >= nextHailAt && !nodes.isEmpty()) {
            nextHailAt = now + peers.patience(Math.min(electionMillis / 4, HAIL_EVERY_MILLIS));
            nodes.stream().filter(node -> node != self).forEach(outliers.get()::hail);
        }
    }

    private boolean isDeaf(int node, long patience) {
        return outliers.get().deafMillis(node) >= patience;
    }

    private boolean couldElect(List<Integer> voters, long now, long patience) {
        long inReach = voters.stream()
                .filter(node -> node == self || (peers.lastHeard(node) >= now - patience && !isDeaf(node, patience)))
                .count();
        return inReach > voters.size() / 2;
    }
}
