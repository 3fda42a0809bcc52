package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.node.status.Absence;
import io.muster.node.status.CredentialStatus;
import io.muster.node.status.FaultyLinks;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.Pressure;
import io.muster.node.status.UpgradeStatus;
import io.muster.node.status.VersionStatus;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.placement.plan.Genesis;
import io.muster.protocol.Versions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What surveys of a small cluster may show. */
final class FourNodes {
    static final ClusterMap MAP = Genesis.plan(
            "c",
            IntStream.range(0, 4)
                    .mapToObj(id -> Member.of(id, "host-" + id + ":7400", "", "", "", ""))
                    .toList());
    static final Member LAST = MAP.members().getLast();

    private FourNodes() {}

    static ClusterView withAbsences(int answering, List<Absence> absences) {
        return view(answering, false, absences);
    }

    /** Every group has a primary, or none has. The nodes have room for one byte each. */
    static ClusterView view(int answering, boolean elected, List<Absence> absences) {
        return new ClusterView(
                MAP,
                IntStream.range(0, answering)
                        .boxed()
                        .collect(Collectors.toMap(id -> id, id -> status(id, elected, absences))),
                Set.of());
    }

    private static List<ReplicaReport> replicas(int node, boolean elected) {
        return MAP.groups().stream()
                .filter(group -> group.nodes().contains(node))
                .map(group -> new ReplicaReport(
                        group.id(),
                        group.end(),
                        1,
                        elected ? group.preferredPrimary() : -1,
                        1,
                        group.nodes(),
                        List.of(),
                        List.of(),
                        false,
                        List.of(),
                        false,
                        false,
                        false,
                        false,
                        1,
                        0,
                        1,
                        0,
                        1000))
                .toList();
    }

    private static NodeStatus status(int id, boolean elected, List<Absence> absences) {
        return status(id, elected, absences, VersionStatus.ofThisRelease(true, Versions.CURRENT, 0));
    }

    static NodeStatus status(int id, boolean elected, List<Absence> absences, VersionStatus versions) {
        return new NodeStatus(
                id,
                1,
                replicas(id, elected),
                new Pressure(0, 1, false, 0, 0, 0, 0, 0),
                CredentialStatus.NONE,
                Map.of(),
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                FaultyLinks.NONE,
                false,
                absences,
                "",
                new UpgradeStatus("", "", ""),
                versions,
                List.of());
    }
}
