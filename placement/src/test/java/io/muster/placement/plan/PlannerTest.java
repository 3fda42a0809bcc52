package io.muster.placement.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.IdealCluster;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class PlannerTest {
    /** A fifth, and the rounding of ranges to whole slots. */
    private static final double EVEN = 0.205;

    @ParameterizedTest
    @CsvSource({"3,0", "4,0", "5,0", "7,0", "48,0", "48,3", "50,5", "13,4", "1000,0", "999,3"})
    void aNewClusterIsEvenWithFewPeers(int nodes, int zones) {
        ClusterMap map = Layouts.founded(nodes, zones);

        assertThat(map.dataGroups()).hasSize(4 * nodes);
        assertThat(Layouts.unevenness(map)).isLessThan(0.01);
        assertThat(Layouts.mostPeers(map)).isLessThanOrEqualTo(6);
        assertThat(Layouts.fewestDomains(map, zones == 0 ? Member::machine : Member::zone))
                .isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({
        "3,1,0,1.01",
        "3,2,0,1.1",
        "3,9,0,1.01",
        "3,45,0,1.01",
        "12,36,3,1.01",
        "36,12,0,1.01",
        "36,12,3,1.01",
        "12,1,0,1.4",
        "48,1,0,1.4",
        "900,100,0,1.05"
    })
    void aJoinMovesLittleMoreThanItsShare(int nodes, int joining, int zones, double timesShare) {
        IdealCluster cluster = new IdealCluster(Layouts.founded(nodes, zones));

        cluster.join(joining, zones);

        assertThat(cluster.settle()).isLessThan(timesShare * joining / (nodes + joining));
        assertThat(Layouts.unevenness(cluster.map)).isLessThan(EVEN);
        assertThat(cluster.mostMovesAtOneNode)
                .isBetween(1, HousekeepingSettings.defaults().movesPerNode());
    }

    @ParameterizedTest
    @CsvSource({"100,0", "300,3", "850,0"})
    void aFewNodesGrowIntoVeryManyInStagesThatKeepZonesApart(int nodes, int zones) {
        IdealCluster cluster = new IdealCluster(Layouts.founded(3, zones));
        cluster.join(nodes - 3, zones);

        for (int steps = 0; !cluster.map.isSettled(); steps++) {
            assertThat(steps).isLessThan(500);
            cluster.step();
            assertThat(cluster.map.groups().stream()
                            .filter(group -> group.target().contains(0))
                            .count())
                    .isLessThan(100);
            assertThat(Layouts.fewestDomains(cluster.map, zones == 0 ? Member::machine : Member::zone))
                    .isEqualTo(3);
        }
        assertWellPlaced(cluster.map);
    }

    @Test
    void aClusterGrowsFromOneNodeToFortyEightOneAtATimeAndShrinksBack() {
        IdealCluster cluster = new IdealCluster(Layouts.founded(1, 0));
        for (int nodes = 2; nodes <= 48; nodes++) {
            cluster.join(1, 0);
            cluster.settle();
            assertWellPlaced(cluster.map);
        }
        for (int node = 0; node < 45; node++) {
            cluster.drain(node);
            cluster.settle();
            assertWellPlaced(cluster.map);
        }
        assertThat(cluster.map.members()).extracting(Member::id).containsExactly(45, 46, 47);
    }

    @ParameterizedTest
    @CsvSource({"3,1,200", "6,2,200", "48,3,150", "200,4,40", "1000,5,8"})
    void placementStaysGoodThroughAHistoryOfJoinsLeavesAndDeaths(int nodes, long seed, int events) {
        SplittableRandom random = new SplittableRandom(seed);
        IdealCluster cluster = new IdealCluster(Layouts.founded(nodes, 0));
        for (int event = 0; event < events; event++) {
            disturb(cluster, random, 0);
            if (random.nextBoolean()) {
                IntStream.range(0, random.nextInt(20)).forEach(_ -> cluster.step());
                disturb(cluster, random, 0);
            }
            cluster.settle();
            assertWellPlaced(cluster.map);
        }
    }

    @ParameterizedTest
    @CsvSource({"30,3,1", "48,4,2", "60,6,3", "300,3,4"})
    void replicasStayInDifferentZonesThroughAHistory(int nodes, int zones, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        IdealCluster cluster = new IdealCluster(Layouts.founded(nodes, zones));
        for (int event = 0; event < 40; event++) {
            disturb(cluster, random, zones);
            cluster.settle();
            var sizes = cluster.map.activeMembers().stream()
                    .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
                    .values();
            boolean zonesAreAlike = Collections.max(sizes) <= 2 * Collections.min(sizes) && sizes.size() >= 3;
            assertThat(Layouts.fewestDomains(cluster.map, Member::zone)).isGreaterThanOrEqualTo(zonesAreAlike ? 3 : 2);
            // With only three zones, single replicas are handed over to even out zones of different sizes.
            assertThat(Layouts.mostPeers(cluster.map)).isLessThanOrEqualTo(zones == 3 ? 13 : 6);
        }
    }

    @Test
    void aLostZoneIsRebuiltAcrossTheOtherTwoAndUsedAgainWhenItReturns() {
        IdealCluster cluster = new IdealCluster(Layouts.founded(48, 3));
        int[] lost = IntStream.range(0, 48).filter(node -> node % 3 == 0).toArray();

        Arrays.stream(lost).forEach(cluster::giveUp);
        cluster.settle();
        assertWellPlaced(cluster.map);
        assertThat(Layouts.fewestDomains(cluster.map, Member::zone)).isEqualTo(2);

        Arrays.stream(lost).forEach(cluster::revive);
        cluster.settle();
        assertWellPlaced(cluster.map);
        assertThat(Layouts.fewestDomains(cluster.map, Member::zone)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "3,3", "4,3"})
    void replicasShareAMachineOnlyWhenTheyMust(int machines, int expected) {
        ClusterMap map = Genesis.plan(
                "test",
                IntStream.range(0, 12)
                        .mapToObj(id -> Member.of(id, "node-" + id, "", "", "", "machine-" + id * machines / 12))
                        .toList());

        assertThat(Layouts.fewestDomains(map, Member::machine)).isEqualTo(expected);
        assertWellPlaced(map);
    }

    @ParameterizedTest
    @CsvSource({"48,1", "48,2", "300,1"})
    void zonesThatDifferByANodeAreStillEvenAndStayAsPlaced(int nodes, int joining) {
        IdealCluster cluster = new IdealCluster(Layouts.founded(nodes, 3));
        cluster.join(joining, 3);
        cluster.settle();
        assertThat(Layouts.unevenness(cluster.map)).isLessThan(EVEN);
        assertThat(Layouts.fewestDomains(cluster.map, Member::zone)).isEqualTo(3);

        cluster.drain(0);
        cluster.edit(edit -> edit.cancelDrain(cluster.map.member(0)));

        assertThat(cluster.settle()).isZero();
    }

    @Test
    void aZoneOfOneNodeIsNotGivenACopyOfEverything() {
        IdealCluster cluster = new IdealCluster(Layouts.founded(40, 2));

        cluster.edit(edit -> edit.join(Member.of(0, "lonely:7400", "", "", "zone-new", "lonely")));
        cluster.settle();

        assertThat(Layouts.unevenness(cluster.map)).isLessThan(2);
    }

    private static void disturb(IdealCluster cluster, SplittableRandom random, int zones) {
        int kind = random.nextInt(5);
        for (int times = random.nextInt(4) == 0 ? random.nextInt(1, 5) : 1; times > 0; times--) {
            List<Member> active = cluster.map.activeMembers();
            int victim = active.get(random.nextInt(active.size())).id();
            Optional<Member> dead = cluster.map.members().stream()
                    .filter(member -> !member.isLive())
                    .findFirst();
            if (kind == 0 && active.size() > 3) {
                cluster.drain(victim);
            } else if (kind == 1 && active.size() > 3) {
                cluster.giveUp(victim);
            } else if (kind == 2 && dead.isPresent()) {
                cluster.revive(dead.get().id());
            } else if (kind >= 3 && random.nextBoolean()) {
                cluster.join(1, zones);
            }
        }
    }

    private static void assertWellPlaced(ClusterMap map) {
        List<Integer> active = map.activeMembers().stream().map(Member::id).toList();
        Set<Integer> activeSet = Set.copyOf(active);
        assertThat(map.groups())
                .allMatch(group -> activeSet.containsAll(group.target())
                        && Set.copyOf(group.target()).size() == Math.min(3, active.size()));
        assertThat(Layouts.mostPeers(map)).isLessThanOrEqualTo(6);
        assertThat(Layouts.replicaSets(map)).isLessThanOrEqualTo(active.size());
        // Groups are not split on account of a death, which can leave a node with 5 primaries where the mean is 4.1.
        assertThat(Layouts.unevenness(map))
                .as("on %d nodes", active.size())
                .isLessThan(active.size() == map.members().size() ? EVEN : 0.34);
    }
}
