package io.muster.placement.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.IdealCluster;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import io.muster.placement.map.Zones;
import io.muster.protocol.Versions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FiveReplicasTest {
    private static final long MB = 1_000_000;

    @ParameterizedTest
    @CsvSource({"5,0", "5,3", "6,3", "7,3", "9,3", "13,4", "48,0", "48,3", "50,5", "300,3"})
    void groupsGrowToFiveAndShrinkBackEvenlyAndWithLittleCopying(int nodes, int zones) {
        IdealCluster cluster = new IdealCluster(Layouts.founded(nodes, zones));

        cluster.edit(edit -> edit.setReplicas(5));
        assertThat(cluster.settle()).as("two more copies of three").isBetween(0.66, 0.85);
        assertPlaced(cluster.map, 5);
        assertThat(Layouts.unevenness(cluster.map)).isLessThan(0.25);
        assertThat(Layouts.mostPeers(cluster.map)).isLessThanOrEqualTo(20);

        cluster.edit(edit -> edit.setReplicas(3));
        assertThat(cluster.settle()).isLessThan(0.2);
        assertPlaced(cluster.map, 3);
    }

    @ParameterizedTest
    @CsvSource({"2,2,1", "4,2,1", "5,2,2", "5,3,1", "8,2,2", "6,2,1", "20,20,6", "30,10,10"})
    void unequalZonesHoldNoMajority(int first, int second, int third) {
        List<Member> members = new ArrayList<>();
        Map.of("a", first, "b", second, "c", third).entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .flatMap(zone -> Collections.nCopies(zone.getValue(), zone.getKey()).stream())
                .forEach(zone -> members.add(Member.of(members.size(), "host-" + members.size(), "", "", zone, "")));

        assertPlaced(withFive(new IdealCluster(Genesis.plan("test", members))).map, 5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noZoneGetsAMajorityThroughJoinsDrainsAndDeaths(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        IdealCluster cluster = withFive(new IdealCluster(Layouts.founded(30, 3)));
        for (int event = 0; event < 20; event++) {
            List<Member> active = cluster.map.activeMembers();
            int victim = active.get(random.nextInt(active.size())).id();
            switch (random.nextInt(4)) {
                case 0 -> cluster.drain(victim);
                case 1 -> cluster.giveUp(victim);
                default -> cluster.join(1, 3);
            }
            cluster.settle();
            assertPlaced(cluster.map, 5);
        }
    }

    @Test
    void aLostZoneIsRebuiltInTheOtherTwoAndUsedAgainWhenItReturns() {
        IdealCluster cluster = withFive(new IdealCluster(Layouts.founded(9, 3)));
        List.of(2, 5, 8).forEach(cluster::giveUp);
        cluster.settle();
        assertThat(Zones.warnings(cluster.map)).singleElement().asString().contains("a majority in one zone");

        List.of(2, 5, 8).forEach(cluster::revive);
        cluster.settle();
        assertPlaced(cluster.map, 5);
    }

    @Test
    void aCrowdedNodeIsNotRelievedByAThirdReplicaInAnotherZone() {
        IdealCluster cluster = withFive(new IdealCluster(Layouts.founded(9, 3)));
        cluster.limitBytes = node -> (node % 3 == 0 ? 200 : 55) * MB;
        cluster.density = _ -> 100 * MB;

        cluster.run(120);

        assertThat(cluster.fullest()).isGreaterThan(0.85);
        assertPlaced(cluster.map, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7, 9, 12})
    void aClusterThatIsFullWithFiveCanGoBackToThree(int nodes) {
        IdealCluster cluster = withFive(new IdealCluster(Layouts.founded(nodes, 3)));
        cluster.join(1, 3);
        cluster.settle();
        cluster.limitBytes = _ -> 100 * MB;
        cluster.density = _ -> 100 * MB * (nodes + 1) / 5;

        cluster.edit(edit -> edit.setReplicas(3));
        cluster.settle();

        assertThat(cluster.map.groups()).allMatch(group -> group.target().size() == 3);
    }

    @Test
    void aGroupWhoseRepairPutOffItsGrowthGrowsAfterwards() {
        IdealCluster cluster = withFive(new IdealCluster(Layouts.founded(6, 3)));
        List<Directive> repair = List.of(
                new Directive(Directive.Kind.INTEND, 0, List.of(0, 1, 2)), Directive.of(Directive.Kind.START, 0));
        cluster.edit(edit -> edit.follow(cluster.map.version(), repair));
        GroupPlacement repaired = cluster.map.group(0);
        cluster.edit(edit -> edit.report(0, repaired.end(), repaired.planVersion()));

        cluster.settle();

        assertPlaced(cluster.map, 5);
    }

    @Test
    @ExpectedToFail(
            value = "a second replica on a machine costs more than a third in a zone",
            withExceptions = AssertionError.class)
    void zonesWithFewMachinesLeaveNoOtherZoneAMajority() {
        List<Member> members = IntStream.range(0, 9)
                .mapToObj(id ->
                        Member.of(id, "host-" + id, "", "", "zone-" + id / 3, "machine-" + (id < 3 ? id : id / 3 * 3)))
                .toList();

        assertPlaced(withFive(new IdealCluster(Genesis.plan("test", members))).map, 5);
    }

    @Test
    @ExpectedToFail(
            value = "a group that has reached its target is planned again only if that has the wrong size",
            withExceptions = AssertionError.class)
    void aRepairThatWasCutShortGoesOnUntilNoDeadNodeIsLeft() {
        IdealCluster cluster = withFive(new IdealCluster(Layouts.founded(9, 3)));
        List<Integer> before = cluster.map.group(0).target();
        cluster.giveUp(before.getFirst());
        cluster.settle();
        List<Directive> repair =
                List.of(new Directive(Directive.Kind.INTEND, 0, before), Directive.of(Directive.Kind.START, 0));
        cluster.edit(edit -> edit.follow(cluster.map.version(), repair));
        GroupPlacement repaired = cluster.map.group(0);
        cluster.edit(edit -> edit.report(0, repaired.end(), repaired.planVersion()));

        cluster.settle();

        assertPlaced(cluster.map, 5);
    }

    @Test
    void aPlanForTheOldCountIsNotFollowed() {
        IdealCluster cluster = new IdealCluster(Layouts.founded(6, 3));
        long basis = cluster.map.version();
        cluster.edit(edit -> edit.setReplicas(5));

        cluster.edit(edit -> edit.follow(
                basis,
                List.of(Directive.of(
                        Directive.Kind.PLANNED, cluster.map.groups().size()))));

        assertThat(cluster.map.isSettled()).isFalse();
    }

    @Test
    void theDirectoryRefusesWhatCannotBe() {
        IdealCluster four = new IdealCluster(Layouts.founded(4, 0));
        IdealCluster old = new IdealCluster(Layouts.founded(5, 0).withClusterVersion(Versions.VERSION_6));
        IdealCluster five = withFive(new IdealCluster(Layouts.founded(5, 0)));

        assertThatThrownBy(() -> four.edit(edit -> edit.setReplicas(5))).hasMessageContaining("4 active nodes");
        assertThatThrownBy(() -> five.edit(edit -> edit.setReplicas(4))).hasMessageContaining("3 or 5");
        assertThatThrownBy(() -> old.edit(edit -> edit.setReplicas(5))).hasMessageContaining("upgrade finish");
        assertThatThrownBy(() -> five.drain(0)).hasMessageContaining("muster replicas 3");
    }

    @Test
    void theCountTravelsWithTheMapAndCostsThreeNoByte() {
        ClusterMap three = Layouts.founded(5, 0);
        ClusterMap five = withFive(new IdealCluster(three)).map;

        assertThat(ClusterMap.decode(five.encode())).isEqualTo(five);
        assertThat(three.withChanges(five.changesSince(three.version()))).isEqualTo(five);
        assertThat(three.encode()[0]).isEqualTo((byte) Versions.CURRENT);
    }

    @Test
    void fiveCopiesOfTheDataMustFit() {
        assertThat(whyNoRoomForFive(60)).contains("would hold about");
        assertThat(whyNoRoomForFive(100)).isNull();
    }

    /** Each of six nodes has room for this share of one copy of the data. */
    private static String whyNoRoomForFive(int percent) {
        ClusterMap map = Layouts.founded(6, 3);
        long limit = MB * map.groups().size() * percent / 100;
        Map<Integer, Long> limits = IntStream.range(0, 6).boxed().collect(Collectors.toMap(id -> id, _ -> limit));
        return PlanForecast.whyNoRoomFor(map, 5, _ -> MB, limits, Map.of(), Set.of());
    }

    private static IdealCluster withFive(IdealCluster cluster) {
        cluster.edit(edit -> edit.setReplicas(5));
        cluster.settle();
        return cluster;
    }

    private static void assertPlaced(ClusterMap map, int replicas) {
        for (GroupPlacement group : map.groups()) {
            assertThat(group.target())
                    .hasSize(replicas)
                    .doesNotHaveDuplicates()
                    .allMatch(node -> map.isIn(node, Member.State.ACTIVE));
            List<String> zones =
                    group.target().stream().map(node -> map.member(node).zone()).toList();
            assertThat(zones).noneMatch(zone -> !zone.isEmpty() && 2 * Collections.frequency(zones, zone) > replicas);
        }
        assertThat(Zones.warnings(map)).isEmpty();
    }
}
