package io.muster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A real housekeeper on a node of a {@link FakeCluster}. */
public final class FakeNode implements LocalNode {
    final Map<Integer, Long> lastHeard = new HashMap<>();
    final Set<Integer> peersSentTo = new HashSet<>();
    final NavigableMap<Integer, FakeGroup> groups = new TreeMap<>();
    final Map<Integer, Long> callsServed = new HashMap<>();
    private final FakeCluster cluster;
    Member self;
    ClusterMap map;
    Housekeeper housekeeper;
    public boolean up;
    int callsUnderWay;
    int side;
    long messagesSent;
    long limitBytes = 1 << 30;

    FakeNode(FakeCluster cluster, Member self, ClusterMap map) {
        this.cluster = cluster;
        this.self = self;
        this.map = map;
        start();
    }

    void start() {
        up = true;
        lastHeard.clear();
        callsServed.clear();
        housekeeper = new Housekeeper(this, map, cluster.settings, cluster.random.split(), self);
    }

    @Override
    public int id() {
        return self.id();
    }

    @Override
    public long nowMillis() {
        return cluster.now;
    }

    @Override
    public void send(int peer, byte[] message) {
        messagesSent++;
        peersSentTo.add(peer);
        FakeNode receiver = cluster.nodes.get(peer);
        if (receiver != null && receiver.self.address().equals(map.addressOf(peer))) {
            cluster.unreliably(() -> {
                if (cluster.reaches(id(), peer)) {
                    receiver.lastHeard.put(id(), cluster.now);
                    receiver.housekeeper.receive(id(), message);
                }
            });
        }
    }

    @Override
    public long lastHeardMillis(int peer) {
        return lastHeard.getOrDefault(peer, -1L);
    }

    @Override
    public boolean isRecognised() {
        return true;
    }

    @Override
    public boolean keepsOutvotedCopy() {
        return false;
    }

    @Override
    public List<Integer> outvotedPeers() {
        return List.of();
    }

    @Override
    public Map<String, Long> tenantQuotas() {
        return cluster.tenantQuotas;
    }

    @Override
    public long limitBytes() {
        return limitBytes;
    }

    @Override
    public List<ReplicaReport> replicas() {
        groups.values().removeIf(group -> !group.isHeldBy(id()));
        return groups.values().stream()
                .map(group -> group.report(this::reaches, callsServed.getOrDefault(group.id(), 0L)))
                .toList();
    }

    @Override
    public void call(
            String type, String name, String method, List<?> arguments, boolean logged, Consumer<byte[]> result) {
        Housekeeper caller = housekeeper;
        boolean[] answered = {false};
        callsUnderWay++;
        Consumer<byte[]> once = answer -> {
            if (!answered[0] && up && housekeeper == caller) {
                answered[0] = true;
                callsUnderWay--;
                result.accept(answer);
            }
        };
        cluster.after(2_000, () -> once.accept(Status.NOT_SENT.result("no answer")));
        cluster.unreliably(() -> cluster.execute(
                this::reaches,
                type,
                name,
                method,
                arguments,
                logged,
                answer -> cluster.unreliably(() -> once.accept(answer))));
    }

    @Override
    public void moveTo(int group, long planVersion, List<Integer> voters) {
        FakeGroup moved = groups.get(group);
        int learner = moved.primary == id() ? moved.moveTo(planVersion, voters, this::reaches, cluster.now) : -1;
        if (learner >= 0) {
            cluster.copies++;
            cluster.nodes.get(learner).groups.put(group, moved);
        }
    }

    @Override
    public boolean handOver(int group, int node) {
        FakeGroup handed = groups.get(group);
        boolean possible = handed.primary == id() && handed.voters.contains(node) && reaches(node);
        if (possible) {
            cluster.handOvers++;
            handed.lead(node);
        }
        return possible;
    }

    @Override
    public boolean lacksRoomToSplit(int group) {
        return false;
    }

    @Override
    public void split(int group, int slot) {
        FakeGroup parent = groups.get(group);
        if (parent.primary == id() && slot < parent.state.end() && parent.learnersSince.isEmpty()) {
            FakeGroup child = new FakeGroup(parent.state.splitOff(slot), parent.voters, id());
            child.followedPlan = parent.followedPlan;
            cluster.add(child);
        }
    }

    @Override
    public void useMap(ClusterMap newer) {
        assertThat(newer.version()).isGreaterThan(map.version());
        map = newer;
    }

    private boolean reaches(int peer) {
        return cluster.reaches(id(), peer);
    }
}
