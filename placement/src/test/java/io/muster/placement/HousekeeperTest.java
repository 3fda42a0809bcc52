package io.muster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.directory.SystemTypes;
import io.muster.placement.gossip.Neighbours;
import io.muster.placement.map.GossipMessage;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class HousekeeperTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void threeNodesGrowToTwelveAndShrinkBackOverALossyNetwork(long seed) {
        FakeCluster cluster = new FakeCluster(3, 0, seed);
        cluster.faultRate = 0.1;

        for (int i = 0; i < 9; i++) {
            cluster.join();
            assertThat(cluster.health().isHealthy()).isFalse();
        }
        cluster.runUntilHealthy();
        assertThat(cluster.health().nodes())
                .hasSize(12)
                .allMatch(node -> node.replicas() == 12 && node.primaries() == 4);

        IntStream.range(0, 9).forEach(node -> cluster.call(SystemTypes.CLUSTER, "drain", node));
        cluster.runUntilHealthy();
        assertThat(cluster.health().nodes())
                .hasSize(3)
                .allMatch(node -> node.replicas() == 48 && node.primaries() == 16);
        cluster.runUntil(() -> cluster.nodes.headMap(9).values().stream().noneMatch(node -> node.up));
    }

    @Test
    void aDeadNodeIsReplacedAfterTheGraceTheDirectoryIncludedAndIsUsedAgainAtANewAddress() {
        FakeCluster cluster = new FakeCluster(6, 0, 1);
        cluster.run(2_000);
        FakeNode dead = cluster.nodes.get(cluster.directory().primary);

        dead.up = false;
        cluster.run(28_000);
        assertThat(cluster.copies).isZero();
        assertThat(cluster.runUntilHealthy()).isLessThan(15_000);
        assertThat(cluster.groups.values()).allMatch(group -> group.voters.size() == 3 && !group.isHeldBy(dead.id()));

        dead.self = Member.of(dead.id(), "elsewhere:7400", "", "", "", "elsewhere");
        dead.start();
        cluster.runUntil(() -> cluster.newestMap().servingAddresses().contains("elsewhere:7400"));
        cluster.runUntilHealthy();
        assertThat(cluster.health().nodes())
                .hasSize(6)
                .allMatch(node -> node.replicas() == 12 && node.primaries() == 4);
    }

    @Test
    void aRepairThatLackedRoomGoesOnOnceTheNodesAreBackWithFarLargerHeaps() {
        FakeCluster cluster = new FakeCluster(4, 0, 1);
        cluster.groups.headMap(Slots.DIRECTORY).values().forEach(group -> group.bytes = 75 << 20);
        cluster.run(20_000);
        FakeNode first = cluster.nodes.get(cluster.directory().primary);
        List<FakeNode> others =
                cluster.nodes.values().stream().filter(node -> node != first).toList();
        others.getLast().up = false;
        cluster.run(60_000);
        assertThat(cluster.newestMap().isSettled()).isFalse();

        for (FakeNode node : List.of(first, others.get(0), others.get(1))) {
            node.limitBytes *= 16;
            node.start();
            cluster.run(15_000);
        }

        cluster.runUntilHealthy();
    }

    @Test
    void announcementsOfAMoveDoNotPileUpWhileTheDirectoryIsSilent() {
        FakeCluster cluster = new FakeCluster(6, 0, 1);
        cluster.run(2_000);
        cluster.directory().voters.forEach(voter -> cluster.nodes.get(voter).up = false);
        List<FakeNode> running =
                cluster.nodes.values().stream().filter(node -> node.up).toList();
        FakeNode moved = running.getFirst();
        moved.self = Member.of(moved.id(), "elsewhere:7400", "", "", "", "elsewhere");
        moved.start();

        cluster.run(10_000);
        assertThat(running).allMatch(node -> node.callsUnderWay <= 1).anyMatch(node -> node.callsUnderWay == 1);
    }

    @Test
    void ofTwoDrainsThatWereCheckedAgainstTheSameMembersOnlyTheFirstBegins() {
        FakeCluster cluster = new FakeCluster(5, 0, 1);
        cluster.run(2_000);
        long roster = cluster.newestMap().header().rosterVersion();

        assertThat(cluster.call(SystemTypes.CLUSTER, "drain", 3, roster)).isEqualTo(true);
        assertThat(cluster.call(SystemTypes.CLUSTER, "drain", 4, roster))
                .asString()
                .startsWith("ABORTED");
    }

    @Test
    void aNodeOfThreeIsKeptUntilThereIsRoomToReplaceIt() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        cluster.run(1_000);
        cluster.nodes.get(1).up = false;

        cluster.run(400_000);
        assertThat(cluster.newestMap().activeMembers()).hasSize(3);

        int replacement = cluster.join();
        assertThat(cluster.runUntilHealthy()).isLessThan(20_000);
        assertThat(cluster.groups.values())
                .allMatch(group -> GroupPlacement.sameNodes(group.voters, List.of(0, 2, replacement)));
    }

    @Test
    void aGroupThatHasTakenBackARangeSplitsWhereTheMapSays() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        FakeGroup parent = cluster.groups.get(0);
        FakeGroup undone = cluster.groups.remove(parent.state.end());
        undone.voters.clear();
        parent.state = new GroupStates(SystemTypes.all(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS)
                .empty(0, undone.state.end());

        cluster.runUntilHealthy();
        assertThat(parent.state.end()).isEqualTo(undone.id());
    }

    @ParameterizedTest
    @ValueSource(ints = {14, 20, 40})
    void aMinorityThatIsCutOffWithTheDirectoryGivesUpNobody(int size) {
        FakeCluster cluster = new FakeCluster(size, 0, 1);
        cluster.run(2_000);
        cluster.directory().voters.forEach(voter -> cluster.nodes.get(voter).side = 1);
        IntStream.range(0, size / 4).forEach(node -> cluster.nodes.get(node).side = 1);

        cluster.run(400_000);

        assertThat(cluster.newestMap().activeMembers()).hasSize(size);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 24, 48})
    void aDeadZoneIsRepairedAsSoonAsADeadNodeIs(int size) {
        FakeCluster cluster = new FakeCluster(size, 3, 1);
        cluster.run(2_000);
        cluster.nodes.values().forEach(node -> node.up = node.id() % 3 != 1);

        cluster.run(25_000);
        assertThat(cluster.copies).isZero();

        cluster.run(15_000);
        assertThat(cluster.newestMap().activeMembers().size()).isLessThan(size);
        assertThat(cluster.runUntilHealthy()).isLessThan(60_000);
        assertThat(cluster.newestMap().activeMembers()).hasSize(size * 2 / 3);
    }

    /** The third that is cut off is of several zones, or of the only one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void aPartitionOrAMassRestartMovesNothing(int zones) {
        FakeCluster cluster = new FakeCluster(24, zones, 1);
        List<FakeNode> third = cluster.nodes.values().stream()
                .filter(node -> node.id() % 3 == 1)
                .toList();

        third.forEach(node -> node.side = 1);
        cluster.run(120_000);
        third.forEach(node -> node.side = 0);
        cluster.runUntilHealthy();

        assertThatAMassRestartMovesNothing(cluster);
    }

    @Test
    void aMassRestartOfThreeZonesIsNotTakenForADeadZone() {
        FakeCluster cluster = new FakeCluster(24, 3, 1);
        cluster.run(2_000);

        assertThatAMassRestartMovesNothing(cluster);
    }

    private static void assertThatAMassRestartMovesNothing(FakeCluster cluster) {
        cluster.nodes.values().forEach(node -> node.up = false);
        for (FakeNode node : cluster.nodes.values()) {
            cluster.run(5_000);
            node.start();
        }
        cluster.runUntilHealthy();

        assertThat(cluster.copies).isZero();
    }

    @Test
    void aDirectoryWithAnOldStateTakesTheNewestMapFromTheNodes() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        cluster.run(1_000);
        GroupState old = cluster.copyOfDirectory();
        cluster.join();
        cluster.join();
        cluster.runUntilHealthy();

        cluster.directory().state = old;
        cluster.directory().term++;
        cluster.run(1_000);

        assertThat(cluster.join()).isEqualTo(5);
        cluster.runUntilHealthy();
    }

    @Test
    void manyNodesThatAreLostInSeveralZonesAreRepairedInTheEnd() {
        FakeCluster cluster = new FakeCluster(24, 4, 1);
        cluster.run(1_000);

        cluster.nodes.values().forEach(node -> node.up = node.id() % 3 != 0);

        assertThat(cluster.runUntilHealthy()).isBetween(300_000L, 400_000L);
    }

    @Test
    void oneWatcherCannotGiveANodeUp() {
        FakeCluster cluster = new FakeCluster(6, 0, 1);
        cluster.run(1_000);
        int watcher = new Neighbours(cluster.newestMap()).of(5).getFirst();
        byte[] accusation = new GossipMessage.Silences(Map.of(5, 1_000_000L)).encode();

        for (int second = 0; second < 60; second++) {
            cluster.nodes.get(cluster.directory().primary).housekeeper.receive(watcher, accusation);
            cluster.run(1_000);
        }

        assertThat(cluster.newestMap().version()).isEqualTo(1);
    }

    @Test
    void primariesReturnToARestartedNode() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        cluster.nodes.get(1).up = false;
        cluster.run(5_000);

        cluster.nodes.get(1).start();

        assertThat(cluster.runUntilHealthy()).isLessThan(3_000);
        assertThat(cluster.handOvers).isEqualTo(4);
    }

    @Test
    void twoHotGroupsOnOneNodeAreSeparatedOnceAndForAll() {
        FakeCluster cluster = new FakeCluster(6, 0, 1);
        cluster.groups.headMap(Slots.DIRECTORY).values().forEach(group -> group.callsPerSecond = 1_000);
        List<FakeGroup> hot = cluster.groups.values().stream()
                .filter(group -> group.primary == 1)
                .limit(2)
                .toList();
        hot.forEach(group -> group.callsPerSecond = 40_000);

        cluster.run(300_000);

        assertThat(hot.get(0).primary).isNotEqualTo(hot.get(1).primary);
        assertThat(cluster.handOvers).isEqualTo(2);
        assertThat(cluster.health().nodes()).allMatch(node -> node.primaries() == 4);
    }

    @Test
    void aLoadedClusterOfThreeSeesNoHandOver() {
        FakeCluster cluster = new FakeCluster(3, 0, 1);
        cluster.groups.values().forEach(group -> group.callsPerSecond = group.primary == 1 ? 40_000 : 100);

        cluster.run(200_000);

        assertThat(cluster.handOvers).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {48, 1_000})
    void anIdleNodeSendsAFewMessagesToAFewPeersAndAChangeSpreadsQuickly(int size) {
        FakeCluster cluster = new FakeCluster(size, 0, 1);
        cluster.run(500);
        cluster.nodes.values().forEach(node -> node.messagesSent = 0);
        cluster.directoryCalls = 0;

        cluster.run(5_000);
        assertThat(cluster.nodes.values()).allMatch(node -> node.messagesSent <= 6 * 5 && node.peersSentTo.size() <= 6);
        assertThat(cluster.directoryCalls).isZero();

        int joined = cluster.join();
        assertThat(cluster.runUntil(
                        () -> cluster.nodes.values().stream().allMatch(node -> node.map.member(joined) != null)))
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theClusterBecomesHealthyAfterAnyMixOfFaults(long seed) {
        FakeCluster cluster = new FakeCluster(5, 0, seed);
        cluster.faultRate = 0.05;
        cluster.invariant = () -> assertThat(cluster.directory().voters).hasSizeGreaterThanOrEqualTo(3);
        for (int event = 0; event < 25; event++) {
            List<FakeNode> members = cluster.nodes.values().stream()
                    .filter(node -> !node.housekeeper.isRemoved())
                    .toList();
            FakeNode node = members.get(cluster.random.nextInt(members.size()));
            int kind = cluster.random.nextInt(5);
            if (kind == 0 && cluster.directory().primary >= 0) {
                cluster.join();
            } else if (kind == 1 && cluster.directory().primary >= 0) {
                cluster.call(SystemTypes.CLUSTER, "drain", node.id());
            } else {
                node.up &= kind == 2;
                node.side = kind == 2 ? 1 : 0;
                cluster.after(cluster.random.nextInt(60_000), () -> {
                    node.side = 0;
                    node.start();
                });
            }
            cluster.run(cluster.random.nextInt(15_000));
        }
        cluster.run(65_000);

        cluster.runUntilHealthy();
        assertThat(Layouts.unevenness(cluster.newestMap())).isLessThan(0.21);
        assertThat(cluster.newestMap().groupIds())
                .containsExactly(
                        cluster.groups.keySet().stream().mapToInt(id -> id).toArray());
    }
}
