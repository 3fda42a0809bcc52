package io.muster.placement.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.FakeCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
    private final ClusterMap map = Layouts.founded(3, 0);

    @Test
    void anyNodeOfAHealthyClusterMayStopButNotBeDrained() {
        ClusterHealth health = ClusterHealth.of(map, Map.of(0, serving(), 1, serving(), 2, serving()));

        assertThat(health.problems()).isEmpty();
        assertThat(health.nodes()).hasSize(3).allMatch(node -> node.replicas() == 12 && node.primaries() == 4);
        assertThat(health.whyUnsafeToStop(1)).isNull();
        assertThat(health.whyUnsafeToDrain(1)).contains("only 2 other");
    }

    @Test
    void fiveReplicasOnFiveNodesNeedANewNodeForADeadOne() {
        ClusterMap growing = Layouts.founded(5, 0).withReplicas(5);
        Map<Integer, List<ReplicaReport>> answers = new HashMap<>();
        IntStream.range(0, 5)
                .forEach(node -> answers.put(
                        node,
                        growing.groups().stream()
                                .filter(group -> group.target().contains(node))
                                .map(group -> report(group, Collections.min(group.target()), List.of(), false))
                                .toList()));
        assertThat(ClusterHealth.of(growing, answers).whyUnsafeToDrain(4)).endsWith("run `muster replicas 3` first");

        answers.remove(4);
        ClusterHealth health = ClusterHealth.of(growing, answers);

        assertThat(List.of(health.whyUnsafeToDrain(4), health.whyUnsafeToHave(3)))
                .allSatisfy(refusal ->
                        assertThat(refusal).endsWith("Start the nodes that are down, or add new ones in their place"));
    }

    @Test
    void withOneNodeDownNoOtherMayStop() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        cluster.nodes.get(2).up = false;
        cluster.run(1_000);

        ClusterHealth health = cluster.health();

        assertThat(health.problems()).containsExactly("13 groups with a replica that is down or catching up");
        assertThat(health.stuckGroups()).isEmpty();
        assertThat(health.whyUnsafeToStop(1)).contains("host-2:7400");
        assertThat(health.whyUnsafeToStop(2)).isNull();
    }

    @Test
    void noOtherNodeMayStopUntilARestartedOneHasItsPrimariesBack() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        cluster.nodes.get(2).up = false;
        cluster.run(3_000);
        cluster.nodes.get(2).up = true;
        cluster.run(1_000);
        assertThat(cluster.health().whyUnsafeToStop(1)).contains("host-2:7400 has not yet taken");

        cluster.run(3_000);
        assertThat(cluster.health().whyUnsafeToStop(1)).isNull();
    }

    @Test
    void aGroupThatWaitsForAWitnessNamesItAndTheWayOut() {
        ClusterHealth health =
                ClusterHealth.of(map, Map.of(0, recovering(List.of(2), false), 1, recovering(List.of(2), false)));

        assertThat(health.stuckGroups()).hasSize(13).allSatisfy(stuck -> {
            assertThat(stuck.waitingFor()).containsExactly(2);
            assertThat(stuck.advice())
                    .contains("host-2:7400", "`muster trust-disk host-0:7400`", "`muster trust-disk host-1:7400`");
        });
        assertThat(health.whyNotTrustDisk(0)).isNull();
        assertThat(health.whyNotTrustDisk(2)).isEqualTo("that node does not answer");
        assertThat(health.absentWitnesses()).containsExactly(2);
    }

    @Test
    void adviceToTrustADiskRulesOutFoldersThatWereLeftBehind() {
        ClusterHealth twoOfThree =
                ClusterHealth.of(map, Map.of(0, recovering(List.of(2), false), 1, recovering(List.of(2), false)));
        ClusterMap single = Layouts.founded(1, 0);
        List<ReplicaReport> unproven = single.groups().stream()
                .map(group -> report(group, -1, List.of(), false))
                .toList();

        assertThat(List.of(twoOfThree, ClusterHealth.of(single, Map.of(0, unproven))))
                .allSatisfy(health -> assertThat(health.stuckGroups().getFirst().advice())
                        .containsSubsequence("left behind in a move", "muster trust-disk"));
    }

    @Test
    void aWitnessThatHasBeenRefilledOnlyInOtherGroupsIsExcused() {
        List<ReplicaReport> partlyRefilled = new ArrayList<>(recovering(List.of(), true));
        partlyRefilled.set(0, serving().getFirst());

        ClusterHealth health =
                ClusterHealth.of(map, Map.of(0, recovering(List.of(2), false), 1, serving(), 2, partlyRefilled));

        assertThat(health.absentWitnesses()).containsExactly(2);
    }

    @Test
    void aLostDiskBesideADeadNodeCallsForThatNodeOrASalvage() {
        ClusterHealth health =
                ClusterHealth.of(map, Map.of(0, recovering(List.of(2), true), 1, recovering(List.of(2), false)));

        assertThat(health.stuckGroups().getFirst().advice())
                .contains("Start host-2:7400", "host-0:7400 on its current folder", "muster salvage")
                .doesNotContain("trust-disk");
        assertThat(health.whyNotTrustDisk(0)).contains("lacks writes");
        assertThat(health.whyNotTrustDisk(1)).contains("no stuck group");
    }

    @Test
    void twoWipedReplicasAreNamed() {
        ClusterHealth health = ClusterHealth.of(
                map, Map.of(0, recovering(List.of(), true), 1, List.of(), 2, recovering(List.of(), false)));

        assertThat(health.stuckGroups().getFirst().advice()).startsWith("host-0:7400, host-1:7400 lost their data");
    }

    @Test
    void aStuckGroupIsNamedEvenIfTheMapHasNotHeardOfItsSplit() {
        GroupPlacement parent = map.groupOwning(0);
        GroupPlacement child = GroupPlacement.founded(parent.end() / 2, parent.end(), parent.target(), 1);
        List<ReplicaReport> replicas = List.of(report(child, -1, List.of(2), false));

        assertThat(ClusterHealth.of(map, Map.of(0, replicas, 1, replicas)).stuckGroups())
                .anyMatch(stuck -> stuck.group() == child.id() && stuck.advice().contains("muster trust-disk"));
    }

    @Test
    void soIsOneOfWhichNoReplicaIsLeft() {
        GroupPlacement parent = map.groupOwning(0);
        int child = parent.end() / 2;
        List<ReplicaReport> narrowed =
                List.of(report(GroupPlacement.founded(0, child, parent.target(), 1), 0, List.of(), false));

        assertThat(ClusterHealth.of(map, Map.of(0, narrowed, 1, narrowed, 2, narrowed))
                        .stuckGroups())
                .anyMatch(stuck -> stuck.group() == child && stuck.advice().contains("No running node has a copy"));
    }

    @Test
    void anOldCopyWaitsForTheNodesThatTheGroupMovedTo() {
        ClusterMap wide = Layouts.founded(6, 0);
        GroupPlacement moved = wide.groupOwning(0);
        List<Integer> former = IntStream.range(0, 6)
                .boxed()
                .filter(Predicate.not(moved.target()::contains))
                .toList();
        List<ReplicaReport> old =
                List.of(report(GroupPlacement.founded(0, moved.end(), former, 1), -1, former.subList(2, 3), false));
        Map<Integer, List<ReplicaReport>> answers = new HashMap<>(Map.of(former.get(0), old, former.get(1), old));
        answers.put(moved.target().get(0), List.of());

        ClusterHealth health = ClusterHealth.of(wide, answers);
        assertThat(health.stuckGroups().getFirst().waitingFor())
                .containsAll(moved.target().subList(1, 3));
        assertThat(health.stuckGroups().getFirst().advice()).startsWith("Too few");
    }

    @Test
    void aGroupWithNoCopyIsToldWhereToFindOne() {
        int child = map.groupOwning(0).end();
        GroupPlacement unsplit =
                GroupPlacement.founded(0, map.groupOwning(child).end(), List.of(0, 1, 2), 1);
        ClusterHealth health =
                ClusterHealth.of(map, Map.of(0, List.of(report(unsplit, -1, List.of(2), false)), 1, List.of()));

        assertThat(health.stuckGroups().get(1).advice()).contains("copy of group 0");
        assertThat(health.stuckGroups().get(2).advice()).contains("restore a backup");
    }

    @Test
    void aHalfRestoredClusterIsNotHealthyAndNamesTheCommand() {
        List<ReplicaReport> closed = map.groups().stream()
                .map(group -> report(group, group.preferredPrimary(), List.of(), false, true))
                .toList();
        ClusterHealth health = ClusterHealth.of(map, Map.of(0, closed, 1, closed, 2, closed));

        assertThat(health.problems()).containsExactly("13 groups closed by an unfinished restore");
        assertThat(health.stuckGroups())
                .hasSize(13)
                .allMatch(stuck -> stuck.advice().contains("`muster restore FILE`"));
    }

    @Test
    void nodesThatHaveHadOneAddressAreToldApartByTheirIds() {
        ClusterMap swapped = map.withAddresses(node -> node == 0 ? "host-1:7400" : null);
        ClusterHealth health =
                ClusterHealth.of(swapped, Map.of(0, recovering(List.of(1), false), 2, recovering(List.of(1), false)));

        assertThat(health.stuckGroups().getFirst().advice())
                .contains(
                        "node 0 (now at host-1:7400), host-2:7400 cannot tell",
                        "without node 1 (last at host-1:7400)",
                        "`muster trust-disk 0` and `muster trust-disk host-2:7400`");
    }

    @Test
    void aVoterWhoseRemovalIsNotCommittedStillCountsAsAMissingWitness() {
        ClusterHealth health = ClusterHealth.of(
                map,
                Map.of(
                        0,
                        recovering(List.of(3), false),
                        1,
                        recovering(List.of(3), false),
                        2,
                        recovering(List.of(3), false)));

        assertThat(health.whyNotTrustDisk(0)).isNull();
        assertThat(health.absentWitnesses()).containsExactly(3);
    }

    @Test
    void aChildWhoseOnlyCopyIsInAnOldFolderIsNotReferredToAParentThatServes() {
        GroupPlacement parent = map.dataGroups().get(0);
        GroupPlacement child = map.dataGroups().get(1);
        List<ReplicaReport> others = map.groups().stream()
                .filter(group -> group.id() != child.id())
                .map(group -> report(group, 0, List.of(), false))
                .toList();

        for (boolean lost : List.of(true, false)) {
            ReplicaReport unsplit = report(parent, child.end(), -1, List.of(), lost, false);
            ClusterHealth health = ClusterHealth.of(map, Map.of(0, others, 1, List.of(unsplit), 2, others));

            assertThat(health.stuckGroups())
                    .singleElement()
                    .satisfies(stuck ->
                            assertThat(stuck.advice()).contains(lost ? "muster salvage" : "see to that group"));
        }
    }

    @Test
    void aLearnerWhosePromotionTheLastCopyMayHaveMissedIsNamedToo() {
        ReplicaReport behind = new ReplicaReport(
                0,
                map.dataGroups().getFirst().end(),
                2,
                -1,
                2,
                List.of(0, 1, 2),
                List.of(3),
                List.of(),
                false,
                List.of(),
                false,
                false,
                false,
                false,
                0,
                0,
                0,
                0,
                0);
        ClusterHealth health =
                ClusterHealth.of(map, Map.of(0, List.of(behind), 1, List.of(), 2, List.of(), 3, List.of()));

        assertThat(health.stuckGroups().getFirst()).satisfies(stuck -> {
            assertThat(stuck.waitingFor()).containsExactly(3);
            assertThat(stuck.advice()).contains("muster salvage", "node 3 was being added");
        });
    }

    private List<ReplicaReport> serving() {
        return map.groups().stream()
                .map(group -> report(group, group.preferredPrimary(), List.of(), false))
                .toList();
    }

    private List<ReplicaReport> recovering(List<Integer> waitingFor, boolean lost) {
        return map.groups().stream()
                .map(group -> report(group, -1, waitingFor, lost))
                .toList();
    }

    private static ReplicaReport report(GroupPlacement group, int primary, List<Integer> waitingFor, boolean lost) {
        return report(group, primary, waitingFor, lost, false);
    }

    private static ReplicaReport report(
            GroupPlacement group, int primary, List<Integer> waitingFor, boolean lost, boolean restoring) {
        return report(group, group.end(), primary, waitingFor, lost, restoring);
    }

    private static ReplicaReport report(
            GroupPlacement group, int end, int primary, List<Integer> waitingFor, boolean lost, boolean restoring) {
        return new ReplicaReport(
                group.id(),
                end,
                1,
                primary,
                0,
                group.target(),
                List.of(),
                List.of(),
                primary < 0,
                waitingFor,
                lost,
                false,
                restoring,
                false,
                0,
                0,
                0,
                0,
                0);
    }
}
