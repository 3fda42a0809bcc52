package io.muster.placement;

import io.muster.placement.directory.Directory;
import io.muster.placement.directory.RepeatedCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.gossip.FailureDetector;
import io.muster.placement.gossip.Gossip;
import io.muster.placement.gossip.HoldingsReporter;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GossipMessage;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.placement.plan.Balancer;
import io.muster.placement.plan.Inventory;
import io.muster.placement.plan.Planner;
import io.muster.placement.plan.Suspicions;
import io.muster.protocol.MalformedException;
import io.muster.state.core.Slots;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in keeping the cluster in shape. Nothing here is on the way of a call or of a failover, and nothing
 * here can lose data: it only asks the node for steps whose safety is the node's own business. The node's thread owns it.
 */
public final class Housekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);
    private static final long LOOK_MILLIS = 100;

    /** How long a removed node waits for its groups to confirm that they are done with its last replicas. */
    private static final long LINGER_MILLIS = 10_000;

    /** It stays this long in any case, so that a client which knows no other node and was reconnecting learns of them. */
    private static final long REDIRECT_MILLIS = 5000;

    private final LocalNode node;
    private final Map<Integer, RepeatedCall> announcing = new HashMap<>();
    private final RepeatedCall notingOutvoted;
    private final Set<Integer> spokenFor = new HashSet<>();
    private final HousekeepingSettings settings;
    private final Member self;
    private final Gossip gossip;
    private final Primaries primaries;
    private final FailureDetector failureDetector;
    private final Suspicions suspicions;
    private final Balancer balancer;
    private final Inventory inventory;
    private final HoldingsReporter holdingsReporter;
    private @Nullable Controller controller;
    private long controllerTerm;
    private long nextLookMillis;
    private long nextAnnouncementMillis;
    private long removedAt = Long.MAX_VALUE;
    private boolean removed;

    /** {@code self} gives this node's present addresses, zone and machine, which may differ from the map's. */
    public Housekeeper(
            LocalNode node, ClusterMap map, HousekeepingSettings settings, RandomGenerator random, Member self) {
        this.node = node;
        this.settings = settings;
        this.self = self;
        gossip = new Gossip(node, map, settings, random);
        notingOutvoted = new RepeatedCall(node, SystemTypes.CLUSTER);
        primaries = new Primaries(node);
        suspicions = new Suspicions(settings, gossip::isInReach);
        balancer = new Balancer(settings);
        inventory = new Inventory(settings);
        Consumer<GossipMessage> directory = message -> gossip.tellDirectory(message, own -> receive(node.id(), own));
        holdingsReporter = new HoldingsReporter(node, settings, directory);
        failureDetector = new FailureDetector(node, settings, directory);
    }

    /** Call it at least once a pulse, and every 20 to 50 ms while {@link #isPlanning()}. */
    public void tick() {
        long now = node.nowMillis();
        boolean looking = now >= nextLookMillis;
        if (looking || controller != null) {
            List<ReplicaReport> replicas = node.replicas();
            tendDirectory(replicas, now);
            if (looking) {
                nextLookMillis = now + LOOK_MILLIS;
                primaries.steer(gossip.map(), replicas, now);
                failureDetector.measure(replicas, now);
                holdingsReporter.measure(replicas, now);
                failureDetector.watch(gossip.neighbours(), now);
                checkOwnEntry(replicas, now);
                List<Integer> outvoted = node.outvotedPeers();
                spokenFor.retainAll(outvoted);
                outvoted.forEach(peer -> speakForOutvoted(peer, now));
            }
        }
        gossip.tick(now);
    }

    /** Takes what a peer passed to {@link LocalNode#send}. */
    public void receive(int peer, byte[] message) {
        try {
            receive(peer, GossipMessage.decode(message));
        } catch (MalformedException e) {
            LOG.warn("ignored a housekeeping message from node {}: {}", peer, e.getMessage());
        }
    }

    /** Takes what {@link ClusterMap#changesSince} gave at a peer. */
    public void adopt(int peer, byte[] changes) {
        // Removed nodes that went on among themselves could have a later map, in which this node is the one removed.
        if (!gossip.map().hasRemoved(peer)) {
            gossip.adopt(changes);
        }
    }

    public boolean isPlanning() {
        return controller != null && controller.isPlanning();
    }

    /** Whether this node has been drained and removed from the cluster, and should stop. */
    public boolean isRemoved() {
        return removed;
    }

    public boolean hasForgotten(int peer) {
        return gossip.map().hasForgotten(peer);
    }

    private void receive(int peer, GossipMessage message) {
        switch (message) {
            case GossipMessage.Pulse(long version) -> gossip.onPulse(peer, version);
            case GossipMessage.Changes(byte[] changes) -> adopt(peer, changes);
            case GossipMessage.Announcement(Member details) -> announceFor(details);
            case GossipMessage.Silences(Map<Integer, Long> millis) -> suspicions.record(peer, millis, node.nowMillis());
            case GossipMessage.Holdings holdings -> inventory.record(peer, holdings, gossip.map(), node.nowMillis());
            case GossipMessage.HoldingsQuery() -> holdingsReporter.onQuery();
            case GossipMessage.RollCall() -> gossip.onRollCall(peer);
            case GossipMessage.Loads(Map<Integer, Long> rates) -> balancer.record(rates, node.nowMillis());
        }
    }

    private void tendDirectory(List<ReplicaReport> replicas, long now) {
        ReplicaReport last = replicas.isEmpty() ? null : replicas.getLast();
        if (last == null || last.group() != Slots.DIRECTORY || last.primary() != node.id()) {
            controller = null;
            return;
        }
        if (controller == null || controllerTerm != last.term()) {
            controller = new Controller(
                    node, gossip, new Planner(settings, suspicions, balancer, inventory, gossip::neighboursOf));
            controllerTerm = last.term();
        }
        inventory.dueQueries(gossip.map(), now).forEach(this::askForHoldings);
        controller.tick(last.appliedIndex(), now);
    }

    private void askForHoldings(int member) {
        if (member == node.id()) {
            holdingsReporter.onQuery();
        } else {
            node.send(member, new GossipMessage.HoldingsQuery().encode());
        }
    }

    private void checkOwnEntry(List<ReplicaReport> replicas, long now) {
        Member listed = gossip.map().member(node.id());
        if (gossip.map().hasRemoved(node.id())) {
            removedAt = Math.min(removedAt, now);
            removed = now - removedAt >= (listed == null || replicas.isEmpty() ? REDIRECT_MILLIS : LINGER_MILLIS);
        } else if (listed != null && now >= nextAnnouncementMillis && node.firstEpoch() >= listed.firstEpoch()) {
            Member actual = self.keepingOutvotedCopy(node.keepsOutvotedCopy()).replacing(listed, node.firstEpoch());
            if ((!listed.isLive() || !actual.equals(listed)) && node.isRecognised()) {
                nextAnnouncementMillis = now + settings.pulseMillis();
                announce(actual);
            }
            if (!actual.address().equals(listed.address()) || gossip.isUnheeded(now)) {
                nextAnnouncementMillis = now + settings.pulseMillis();
                gossip.tellNeighbours(new GossipMessage.Announcement(actual), now);
            }
        }
    }

    /**
     * The peer may die before it can say so itself, and its group forgets the difference once it is repaired or restarted. One
     * that keeps no copy corrects its entry, and is contradicted only once it has gone silent.
     */
    private void speakForOutvoted(int peer, long now) {
        Member listed = gossip.map().member(peer);
        if (listed != null
                && !listed.keepsOutvotedCopy()
                && !gossip.map().hasRemoved(peer)
                && (!spokenFor.contains(peer) || now - node.lastHeardMillis(peer) >= settings.suspectMillis())
                && notingOutvoted.isFree()) {
            notingOutvoted.pause(settings.suspectMillis()); // One that is only cut off from here may deny it.
            notingOutvoted.write(Directory.NOTE_OUTVOTED, List.of(peer, listed.changedAt()), _ -> spokenFor.add(peer));
        }
    }

    /**
     * A node that nobody can reach has a stale map, so its neighbour says which entry to replace. Should a late message
     * bring back an old address, the node is unheeded again and repeats the new one.
     */
    private void announceFor(Member details) {
        Member listed = gossip.map().member(details.id());
        if (listed != null && !listed.address().equals(details.address())) {
            announce(details.replacing(listed, details.firstEpoch()));
        }
    }

    /** One at a time for each node, or they could crowd out the directory's own calls while that is slow. */
    private void announce(Member details) {
        announcing.values().removeIf(RepeatedCall::isFree);
        RepeatedCall call = new RepeatedCall(node, SystemTypes.CLUSTER);
        if (announcing.putIfAbsent(details.id(), call) == null) {
            call.write(Directory.ANNOUNCE, List.of(details.encode()), _ -> {});
        }
    }
}
