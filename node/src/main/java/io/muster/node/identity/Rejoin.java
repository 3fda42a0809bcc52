package io.muster.node.identity;

import io.muster.node.env.NodeClock;
import io.muster.node.identity.Handshake.MapChanges;
import io.muster.node.identity.Handshake.RejoinRequest;
import io.muster.node.identity.Handshake.RejoinVote;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.replication.Membership;
import io.muster.state.core.Slots;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The vote by which a refused folder may start over. That makes every other folder of the node an old copy, the true one
 * too. So it takes a majority of the directory, and of each of the node's groups, that hears no other process of the node
 * and could refill it. The vote is taken directly and not through the directory's log, which in a cluster of two cannot
 * commit without the node that asks.
 */
final class Rejoin {
    private static final long ASK_EVERY_MILLIS = 100;
    private static final long VOTE_LIFE_MILLIS = 400;

    private final int self;
    private final NodeClock clock;
    private final RandomGenerator random;
    private final Contacts contacts;
    private final PeerVerifier verifier;
    private final LocalReplicas replicas;
    private final Supplier<ClusterMap> map;
    private final Map<Integer, RejoinVote> votes = new TreeMap<>();
    private long nextAskAt;
    private long lastVotedAt;

    Rejoin(
            int self,
            NodeClock clock,
            RandomGenerator random,
            Contacts contacts,
            PeerVerifier verifier,
            LocalReplicas replicas,
            Supplier<ClusterMap> map) {
        this.self = self;
        this.clock = clock;
        this.random = random;
        this.contacts = contacts;
        this.verifier = verifier;
        this.replicas = replicas;
        this.map = map;
    }

    /** Called for as long as any peer refuses this folder. Those peers are asked too, as they may have a newer map. */
    void askIfDue(List<KnownPeer> refusers) {
        long now = clock.now();
        if (now < nextAskAt) {
            return;
        }
        nextAskAt = now + ASK_EVERY_MILLIS + random.nextLong(ASK_EVERY_MILLIS / 2);
        RejoinRequest request = new RejoinRequest(now, map.get().version(), electorates());
        contacts.allBut(self, voters()).forEach(voter -> contacts.send(voter, request));
        refusers.forEach(refuser -> contacts.send(refuser, refuser.refusalFrom, request));
    }

    /** The nodes whose votes are wanted. */
    Set<Integer> voters() {
        Set<Integer> nodes = new TreeSet<>();
        electorates().forEach(group -> nodes.addAll(map.get().nodesOf(group)));
        votes.values()
                .forEach(vote -> vote.groups()
                        .forEach(group -> nodes.addAll(group.members().voters())));
        return nodes;
    }

    void onRequest(KnownPeer asker, Epochs.Origin origin, RejoinRequest request) {
        ClusterMap known = map.get();
        if (request.mapVersion() < known.version()) {
            contacts.send(asker, origin.address(), new MapChanges(known.changesSince(request.mapVersion())));
        } else if (!known.hasRemoved(asker.id) && verifier.isUnopposed(asker, origin.senderNonce())) {
            List<GroupVote> groups = replicas.votesOnRefilling(asker.id, request.groups());
            if (groups.stream().anyMatch(GroupVote::canRefill)) {
                lastVotedAt = clock.now(); // Or two nodes could each start over on the strength of the other.
            }
            long highest = verifier.highestEpochOf(asker);
            contacts.send(
                    asker, origin.address(), new RejoinVote(origin.senderNonce(), request.askedAt(), highest, groups));
        }
    }

    /** Returns whether the node may start over now. */
    boolean onVote(KnownPeer voter, RejoinVote vote) {
        votes.merge(voter.id, vote, (old, fresh) -> fresh.askedAt() > old.askedAt() ? fresh : old);
        long since = Math.max(lastVotedAt, clock.now() - VOTE_LIFE_MILLIS);
        votes.values().removeIf(old -> old.askedAt() <= since);
        return electorates().stream().allMatch(this::agrees);
    }

    /** The highest epoch of this node that any voter knows of. */
    long highestEpoch() {
        return votes.values().stream().mapToLong(RejoinVote::highestEpoch).max().orElse(0);
    }

    private List<Integer> electorates() {
        return map.get().groups().stream()
                .filter(group -> group.id() == Slots.DIRECTORY || group.nodes().contains(self))
                .map(GroupPlacement::id)
                .toList();
    }

    private boolean agrees(int group) {
        Map<Integer, GroupVote> byNode = new TreeMap<>();
        votes.forEach((node, vote) ->
                vote.groups().stream().filter(one -> one.group() == group).forEach(one -> byNode.put(node, one)));
        return byNode.values().stream()
                .map(GroupVote::members)
                .filter(members -> !members.equals(Membership.UNKNOWN))
                .max(Comparator.comparingLong(Membership::version))
                .filter(members -> (group != Slots.DIRECTORY && !members.isVoter(self))
                        || members.wouldKnowOfAnyCommit(members.voters().stream()
                                .map(byNode::get)
                                .filter(vote -> vote != null && vote.canRefill())
                                .count()))
                .isPresent();
    }
}
