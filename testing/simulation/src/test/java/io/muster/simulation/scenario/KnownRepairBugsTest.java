package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.placement.map.ClusterHealth;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What repairs and recoveries should do, and do not yet. */
class KnownRepairBugsTest {
    private abstract static class RepairStory extends Story {
        void growToFive() {
            add(3);
            cluster.operator().setReplicas(5, _ -> {});
            within(MINUTE, () -> cluster.newestMap().replicas() == 5);
            untilHealthy();
        }

        /** The machine hears its peers, but gets no data. */
        Cut starve(Machine machine) {
            return network.drop(packet -> packet.to().equals(machine) && packet.lane() != Lane.CONTROL);
        }

        long fewestLiveVoters() {
            ClusterHealth health = cluster.health();
            return cluster.newestMap().groups().stream()
                    .mapToLong(group -> health.votersOf(group.id()).stream()
                            .filter(node -> cluster.machineOf(node).running() != null)
                            .count())
                    .min()
                    .orElseThrow();
        }
    }

    @Nested
    class OnSixNodes extends RepairStory {
        @Override
        Setup setup() {
            return new Setup(6).zones(machine -> "zone-" + machine % 3);
        }

        @Test
        @ExpectedToFail(
                value = "a move sorts the voters that leave by their zones first, and by their health second",
                withExceptions = AssertionError.class)
        void aRepairKeepsEveryLiveReplicaUntilItsNewCopyIsMade() {
            growToFive();
            network.delay(packet -> packet.lane() == Lane.CONTROL ? 0 : 50 * MILLISECOND);
            List.of(a, b).forEach(Machine::crash);

            world.runFor(5 * SECOND);
            world.pollUntil(() -> fewestLiveVoters() < 3, 20 * MILLISECOND, 7 * MINUTE);

            assertThat(fewestLiveVoters()).isGreaterThanOrEqualTo(3);
        }

        @Test
        @ExpectedToFail(
                value = "the leaving voter and the learner in its place count as two of three",
                withExceptions = AssertionError.class)
        void statusAdvisesTrustDiskWhileTwoOfThreeVotersRun() {
            add(3);
            Machine heir = cluster.machineOf(3);
            starve(heir);
            a.crash();
            within(
                    2 * MINUTE,
                    () -> cluster.newestMap().groups().stream()
                            .anyMatch(group -> group.moving() && group.leaving().contains(a.id())));
            world.runFor(SECOND);
            heir.crash();
            List.of(b, cluster.machineOf(4)).forEach(Machine::cutPower);
            List.of(b, cluster.machineOf(4)).forEach(Machine::start);
            world.runFor(5 * SECOND);

            assertThat(cluster.health().stuckGroups())
                    .isNotEmpty()
                    .allMatch(stuck -> stuck.advice().contains("trust-disk"));
        }

        @Test
        @ExpectedToFail(
                value = "the fourth and the fifth voter are added one after the other",
                withExceptions = AssertionError.class)
        void noGroupHasFourVotersOnItsWayToFive() {
            cluster.operator().setReplicas(5, _ -> {});

            assertThat(world.runUntil(
                            () -> cluster.members().stream()
                                    .flatMap(machine -> machine.replicas().stream())
                                    .anyMatch(replica -> replica.voters().size() == 4
                                            && replica.learners().size() == 1),
                            20 * SECOND))
                    .isFalse();
        }

        @Test
        @ExpectedToFail(
                value = "nothing notes that a node has been told to stop",
                withExceptions = AssertionError.class)
        void twoNodesOfOneGroupAreNotBothToldThatTheyMayStop() {
            List<Integer> voters = cluster.health().votersOf(groupOfObjects());

            assertThat(voters.subList(0, 2)).anyMatch(node -> cluster.health().whyUnsafeToStop(node) != null);
        }
    }

    @Nested
    class OnFiveNodes extends RepairStory {
        @Override
        Setup setup() {
            return new Setup(5).zones(machine -> "zone-" + machine % 3);
        }

        @Test
        @ExpectedToFail(
                value = "the long silence of the first node makes any suspect due at once",
                withExceptions = AssertionError.class)
        void aPauseBesideADeadNodeLeavesFourLiveReplicas() {
            growToFive();
            a.crash();
            world.runFor(6 * MINUTE);
            Runnable resume = b.pause();
            world.runFor(10 * SECOND);
            resume.run();
            world.runFor(20 * SECOND);

            assertThat(fewestLiveVoters()).isEqualTo(4);
        }

        @Test
        @ExpectedToFail(
                value = "a change of the count needs every node to answer",
                withExceptions = AssertionError.class)
        void fiveReplicasCanBecomeThreeBesideADeadNode() {
            growToFive();
            a.crash();
            world.runFor(5 * SECOND);

            assertThat(cluster.health().whyUnsafeToHave(3)).isNull();
        }

        @Test
        @ExpectedToFail(
                value = "one lost voter needs a majority that is not in doubt",
                withExceptions = AssertionError.class)
        void fiveThatAllAnswerServeAfterAPowerCutInARefill() {
            growToFive();
            wipe(a);
            Cut starved = starve(a);
            a.start();
            world.runFor(5 * SECOND);
            cluster.members().forEach(Machine::cutPower);
            starved.heal();
            cluster.members().forEach(Machine::start);

            assertReturns(send(ADD), 4);
        }
    }
}
