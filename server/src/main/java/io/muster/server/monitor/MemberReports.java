package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.node.status.NodeStatus;
import io.muster.placement.directory.Joining;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Operation;
import io.muster.server.net.BlankNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What a cluster's members say of themselves. Those that do not answer are left out. */
final class MemberReports {
    /** One node's answer. */
    record Report(NodeStatus status, Activity activity) {}

    final ClusterMap map;
    final Map<Integer, Report> byNode = new ConcurrentHashMap<>();
    private final Set<Integer> blank = ConcurrentHashMap.newKeySet();

    MemberReports(ClusterMap map) {
        this.map = map;
    }

    /** The reports are complete once the threads have ended. */
    void askAll(Executor threads, Function<String, Muster.Builder> clientOf) {
        map.members().stream()
                .filter(member -> member.state() != Member.State.REMOVED)
                .forEach(member -> threads.execute(() -> ask(member, clientOf.apply(member.address()))));
    }

    private void ask(Member member, Muster.Builder client) {
        try (Muster node = client.build()) {
            NodeStatus status = NodeStatus.decode(read(node, "status"));
            byte[] activity = read(node, "activity");
            if (status.node() == member.id()
                    && map.clusterId().equals(node.clusterId().orElse(null))) {
                byNode.put(member.id(), new Report(status, Activity.decode(activity)));
            }
        } catch (MusterException e) {
            if (BlankNodes.caused(e)) {
                blank.add(member.id());
            }
        }
    }

    private static byte[] read(Muster node, String method) {
        return (byte[]) Objects.requireNonNull(node.read(Operation.NODE_TYPE, Joining.NAME, method));
    }

    Map<Integer, List<ReplicaReport>> replicas() {
        Map<Integer, List<ReplicaReport>> replicas = new HashMap<>();
        blank.forEach(node -> replicas.put(node, List.of()));
        byNode.forEach((node, report) -> replicas.put(node, report.status.replicas()));
        return replicas;
    }

    List<NodeStatus> statuses() {
        return byNode.values().stream().map(Report::status).toList();
    }

    ClusterHealth health() {
        return ClusterHealth.of(map, replicas()).withUpgrade(NodeStatus.upgradeProblemsOf(statuses()));
    }
}
