package io.muster.node;

import io.muster.node.env.Lane;
import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeSettings;
import io.muster.node.identity.Epochs;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.SystemCalls;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.ReplicaReport;
import io.muster.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The node, as its housekeeper sees it. */
record Housekeeping(
        int id,
        NodeSettings settings,
        NodeClock clock,
        Peers peers,
        Epochs epochs,
        Replicas groups,
        Store store,
        SystemCalls systemCalls,
        Consumer<ClusterMap> onNewMap,
        Supplier<Map<String, Long>> quotasOfTenants)
        implements LocalNode {

    @Override
    public long nowMillis() {
        return clock.now();
    }

    @Override
    public long limitBytes() {
        return settings.stateBytes();
    }

    @Override
    public Map<String, Long> tenantQuotas() {
        return quotasOfTenants.get();
    }

    @Override
    public void send(int peer, byte[] message) {
        peers.begin(peer, Lane.CONTROL, Topic.HOUSEKEEPING).blob(message);
    }

    @Override
    public long lastHeardMillis(int peer) {
        return peers.lastHeard(peer);
    }

    @Override
    public boolean isRecognised() {
        return epochs.isRecognised();
    }

    @Override
    public boolean keepsOutvotedCopy() {
        return !store.outvotedCopies().isEmpty() || groups.all().stream().anyMatch(group -> group.audit.needsCopy());
    }

    @Override
    public List<Integer> outvotedPeers() {
        return groups.all().stream()
                .flatMap(group -> group.audit.outvotedPeers().stream())
                .toList();
    }

    @Override
    public long firstEpoch() {
        return epochs.firstEpoch();
    }

    @Override
    public List<ReplicaReport> replicas() {
        return groups.reports();
    }

    @Override
    public void call(
            String type, String name, String method, List<?> arguments, boolean logged, Consumer<byte[]> result) {
        systemCalls.call(type, name, method, arguments, logged, result);
    }

    @Override
    public void moveTo(int group, long planVersion, List<Integer> voters) {
        withGroup(group, found -> found.moveTo(planVersion, voters));
    }

    @Override
    public boolean handOver(int group, int node) {
        GroupReplica found = groups.find(group);
        return found != null && found.handOver(node);
    }

    @Override
    public void split(int group, int slot) {
        withGroup(group, found -> found.split(slot));
    }

    @Override
    public boolean lacksRoomToSplit(int group) {
        GroupReplica found = groups.find(group);
        return found != null && found.lacksRoomToSplit();
    }

    @Override
    public void useMap(ClusterMap newer) {
        onNewMap.accept(newer);
    }

    private void withGroup(int group, Consumer<GroupReplica> action) {
        GroupReplica found = groups.find(group);
        if (found != null) {
            action.accept(found);
        }
    }
}
