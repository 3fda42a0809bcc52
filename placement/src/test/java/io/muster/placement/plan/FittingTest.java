package io.muster.placement.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.IdealCluster;
import io.muster.placement.map.Layouts;
import io.muster.placement.map.Member;
import io.muster.placement.map.Zones;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class FittingTest {
    private static final long MB = 1_000_000;

    @ParameterizedTest
    @CsvSource({"116, 0.76", "132, 0.85", "148, 0.95"})
    void repairGivesUpZonesRatherThanFillTheDeadNodesPartner(long megabytes, double fullest) {
        IdealCluster cluster = holding(6, 3, megabytes);
        assertThat(Zones.warnings(cluster.map)).isEmpty();

        cluster.giveUp(5);
        cluster.settle();
        assertThat(cluster.fullest()).isLessThan(fullest);
        assertThat(Layouts.fewestDomains(cluster.map, Member::zone)).isEqualTo(2);
        assertThat(Zones.warnings(cluster.map)).singleElement().asString().startsWith("zones are not kept apart");
        assertComesToRest(cluster);

        cluster.revive(5);
        cluster.settle();
        assertThat(Zones.warnings(cluster.map)).isEmpty();
    }

    @Test
    void repairTakesNoNodePastItsLimit() {
        IdealCluster cluster = holding(4, 0, 110);
        assertThat(cluster.fullest()).isLessThan(1);

        cluster.giveUp(3);
        cluster.run(120);

        assertThat(cluster.fullest()).as("after the repair").isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepairThatLackedRoomGoesOnOnceThereIsSome(boolean byANewNode) {
        IdealCluster cluster = holding(4, 0, 110);
        cluster.giveUp(3);
        cluster.run(120);
        assertThat(cluster.map.isSettled()).isFalse();

        if (byANewNode) {
            cluster.join(1, 0);
        } else {
            cluster.density = _ -> 90 * MB;
        }
        assertComesToRest(cluster);
        assertThat(cluster.map.groups()).noneMatch(group -> group.target().contains(3));
    }

    @Test
    void aNodeOfAFullClusterCanBeReplaced() {
        IdealCluster cluster = holding(3, 3, 102);
        cluster.join(1, 3);
        cluster.giveUp(0);
        assertComesToRest(cluster);
    }

    @Test
    void nodesGiveBeforeTheyReceive() {
        for (int nodes = 4; nodes < 14; nodes++) {
            IdealCluster cluster = holding(nodes, 0, 30L * nodes);
            cluster.run(120);
            double most = Math.max(1, cluster.fullest());
            cluster.join(2, 0);
            cluster.giveUp(1);
            for (int step = 0; step < 240; step++) {
                cluster.step();
                assertThat(cluster.fullest()).as("of %d nodes", nodes).isLessThanOrEqualTo(most);
            }
            assertComesToRest(cluster);
        }
    }

    @Test
    void zonesAreGivenUpOnlyWhileTheDataNeedsIt() {
        IdealCluster cluster = holding(6, 3, 80);
        cluster.giveUp(5);
        assertComesToRest(cluster);
        assertThat(Zones.warnings(cluster.map)).isEmpty();

        cluster.density = _ -> 90 * MB;
        assertComesToRest(cluster);
        assertThat(Zones.warnings(cluster.map)).isNotEmpty();

        cluster.density = _ -> 80 * MB;
        assertThat(cluster.run(120)).isZero();

        cluster.density = _ -> 70 * MB;
        assertComesToRest(cluster);
        assertThat(Zones.warnings(cluster.map)).isEmpty();
    }

    @Test
    void passingBurstsMoveNothing() {
        IdealCluster cluster = holding(5, 3, 50);
        for (int burst = 0; burst < 20; burst++) {
            cluster.density = _ -> 95 * MB;
            assertThat(cluster.run(4)).isZero();
            cluster.density = _ -> 50 * MB;
            assertThat(cluster.run(13)).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 99", "6, 3, 160", "6, 3, 184", "7, 0, 150", "48, 3, 1200"})
    void nodesOfAboutOneSizeThatAreEquallyFullMoveNothing(int nodes, int zones, long megabytes) {
        IdealCluster cluster = holding(nodes, zones, megabytes);
        cluster.limitBytes = node -> (100 + node % 4) * MB;
        assertThat(cluster.run(120)).isZero();
    }

    @Test
    void largerNodesTakeMoreBeforeTheSmallOnesAreCrowded() {
        IdealCluster cluster = holding(3, 3, 70);
        cluster.limitBytes = node -> (node < 3 ? 100 : 470) * MB;
        cluster.join(3, 3);
        cluster.settle();

        cluster.density = _ -> 400 * MB;
        assertThat(cluster.fullest()).isLessThan(0.85);
        assertThat(Layouts.fewestDomains(cluster.map, Member::zone)).isEqualTo(3);
        assertThat(cluster.run(120)).isZero();
    }

    @Test
    void anyMixOfSizesComesToRestOnThreeMachinesForEachGroup() {
        for (int seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int nodes = random.nextInt(4, 14);
            IdealCluster cluster = holding(nodes, random.nextInt(5), 0);
            long[] limits = random.longs(nodes, 50 * MB, 300 * MB).toArray();
            long[] densities =
                    random.longs(101, 0, random.nextLong(20, 120) * nodes * MB).toArray();
            cluster.limitBytes = node -> limits[node];
            cluster.density = group -> densities[group % densities.length];
            double before = cluster.fullest();
            assertComesToRest(cluster);
            assertThat(cluster.fullest()).as("seed %d", seed).isLessThanOrEqualTo(Math.max(before, 0.75));

            int dead = random.nextInt(nodes);
            double most = Math.max(1, cluster.fullest());
            cluster.giveUp(dead);
            assertStopsChanging(cluster);
            List<GroupPlacement> unrepaired = cluster.map.groups().stream()
                    .filter(group -> group.target().contains(dead))
                    .toList();
            assertThat(unrepaired).as("seed %d", seed).noneMatch(cluster::hasRoomForAnotherCopyOf);
            assertThat(cluster.map.isSettled()).as("seed %d", seed).isEqualTo(unrepaired.isEmpty());
            assertThat(cluster.fullest()).as("seed %d", seed).isLessThanOrEqualTo(most);
            assertThat(Layouts.fewestDomains(cluster.map, Member::machine)).isEqualTo(3);
        }
    }

    /** Nodes with room for 100 MB each, and one copy of the data of this size. */
    private static IdealCluster holding(int nodes, int zones, long megabytes) {
        IdealCluster cluster = new IdealCluster(Layouts.founded(nodes, zones));
        cluster.limitBytes = _ -> 100 * MB;
        cluster.density = _ -> megabytes * MB;
        return cluster;
    }

    private static void assertComesToRest(IdealCluster cluster) {
        assertStopsChanging(cluster);
        assertThat(cluster.map.isSettled()).isTrue();
    }

    private static void assertStopsChanging(IdealCluster cluster) {
        cluster.run(120);
        long version = cluster.map.version();
        cluster.run(60);
        assertThat(cluster.map.version()).isEqualTo(version);
    }
}
