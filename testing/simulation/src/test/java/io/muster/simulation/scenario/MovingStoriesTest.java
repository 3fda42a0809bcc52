package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.node.identity.NodeIdentity;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import io.muster.storage.Store;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovingStoriesTest extends Story {
    private static final int CHILD = Slots.COUNT / 2;
    private static final String IN_PARENT = tagIn(0, Slots.COUNT / 64);

    @Test
    void aPrimaryCutOffInTheMiddleOfAMoveMakesNoFurtherChange() {
        keepAdding(100 * MILLISECOND);
        replaceEveryNode();
        within(MINUTE, () -> replicaOn(a).voters().size() == 4);
        assertThat(replicaOn(a).primary()).isEqualTo(a.id());
        Cut cut = network.hold(around(a));
        long version = replicaOn(a).membershipVersion();

        world.runFor(5 * SECOND);
        assertThat(replicaOn(a).membershipVersion()).isEqualTo(version);
        cut.heal();
        untilFoundersHaveLeft();
        untilHealthy();
    }

    @Test
    void aClientThatSleepsWhileAllItsNodesAreReplacedFindsTheNewOnes() {
        SimulatedClient sleeper = clientOf(a);
        assertReturns(sleeper.call(ADD), 1);
        sleeper.process().pause();
        replaceEveryNode();
        untilFoundersHaveLeft();

        sleeper.process().resume();

        assertReturns(sleeper.call(ADD), 2);
    }

    @Test
    void aNewcomerThatLosesPowerAsItIsPromotedDoesNotCountAsALostDisk() {
        Machine newcomer = cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        Supplier<Optional<ReplicaReport>> promoted = () -> Stream.of(a, b, c)
                .flatMap(founder -> founder.replicas().stream())
                .filter(replica -> replica.voters().contains(newcomer.id()))
                .findFirst();
        world.runUntil(() -> promoted.get().isPresent(), MINUTE);
        newcomer.cutPower();
        network.drop(around(newcomer));
        newcomer.start();

        ReplicaReport replica =
                newcomer.replica(promoted.get().orElseThrow().group()).orElseThrow();
        assertThat(replica.learners()).contains(newcomer.id());
        assertThat(replica.lost()).isFalse();
    }

    @Test
    void aRetryFollowsItsObjectThroughSplitsAndMoves() {
        SimulatedClient client = cluster.connect("client", null);
        Answer unheard = callAndLoseTheReply(client, ADD);
        client.process().pause();
        cluster.operator().join();
        within(MINUTE, () -> groupOfObjects() != GROUP);
        untilHealthy();

        client.process().resume();
        assertReturns(unheard, 1);
        assertReturns(send(GET), 1);
    }

    @Test
    void waitersKeepTheirArrivalsWhileEveryNodeIsReplaced() {
        ModelRequest await = ModelRequest.of("barrier", TAG + "step", "await", 6);
        List<Answer> waiters = Stream.generate(() -> send(await)).limit(5).toList();
        replaceEveryNode();
        untilFoundersHaveLeft();
        assertThat(waiters).noneMatch(Answer::isGiven);

        assertReturns(send(await), 0);
        within(100 * MILLISECOND, () -> waiters.stream().allMatch(Answer::isGiven));
        waiters.forEach(waiter -> assertReturns(waiter, 0));
    }

    @Test
    void aChildThatSpeaksBeforeItsSplitIsAppliedKeepsItsData() {
        add(1);
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        Cut lag = network.hold(packet -> packet.to().equals(c) && packet.lane() == Lane.DATA);
        within(MINUTE, () -> c.replica(CHILD).isPresent());
        assertThat(replicaOn(c).end()).isEqualTo(Slots.COUNT);
        add(1);

        lag.heal();
        until(c, Moment.SPLIT);
        c.cutPower();
        c.start();
        untilHealthy();
        assertReturns(send(GET), 2);
    }

    @Test
    void aFollowerThatLoggedASplitMakesTheChildEvenIfASnapshotOvertakesIt() {
        add(1);
        cluster.operator().join();
        within(MINUTE, () -> cluster.newestMap().group(GROUP).splitAt() == CHILD);
        world.runUntil(() -> replicaOn(a).end() == CHILD, MINUTE);
        b.crash();
        overflowTheParentsLog();

        b.start();
        assertThat(replicaOn(b).end()).isEqualTo(Slots.COUNT);
        until(b, Moment.SPLIT);
        assertThat(b.replica(CHILD).orElseThrow().objects()).isEqualTo(1);
    }

    @Test
    void aFollowerThatMissedASplitDoesNotCountAsASecondLostDisk() {
        add(1);
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        c.crash();
        within(MINUTE, () -> b.replica(CHILD).isPresent());
        overflowTheParentsLog();

        wipe(b);
        b.start();
        c.start();
        assertReturns(send(GET), 1);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void norAfterEveryProcessHasStopped(boolean parentGoesBySnapshot, boolean stopsTwice) {
        add(1);
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        c.crash();
        within(MINUTE, () -> b.replica(CHILD).isPresent());
        add(1);
        if (parentGoesBySnapshot) {
            overflowTheParentsLog();
        }
        world.runFor(SECOND);

        wipe(b);
        restart(a);
        c.start();
        if (stopsTwice) {
            world.runFor(3 * SECOND);
            restart(c);
        }
        b.start();

        assertReturns(send(GET), 2);
        untilHealthy();
    }

    @Test
    void norIfTheParentHasSinceMovedAway() {
        loseADiskAfterTheParentHasMoved(() -> {});
    }

    @Test
    void norIfItThenRestartsOnceMore() {
        loseADiskAfterTheParentHasMoved(() -> {
            world.runFor(SECOND);
            restart(c);
        });
    }

    @Test
    void afterARebootItsWordTakesTheOperators() {
        loseADiskAfterTheParentHasMoved(() -> {
            world.runFor(SECOND);
            c.cutPower();
            Stream.of(b, c).forEach(Machine::start);
            world.runFor(10 * SECOND);

            assertThat(c.replicas()).isNotEmpty().allMatch(ReplicaReport::recovering);
            for (int tries = 0; tries < 5; tries++) {
                Stream.of(a, c).forEach(cluster.operator()::trustDisk);
                world.runFor(SECOND);
            }
        });
    }

    private void loseADiskAfterTheParentHasMoved(Runnable afterRemoval) {
        add(1);
        Stream.generate(cluster.operator()::join).limit(3).forEach(_ -> within(MINUTE, cluster.operator()::isIdle));
        c.crash();
        cluster.operator().drain(a);
        cluster.operator().drain(b);
        within(
                MINUTE,
                () -> cluster.health().votersOf(GROUP).stream()
                                        .filter(node -> node > c.id())
                                        .count()
                                >= 2
                        && !cluster.health().votersOf(GROUP).contains(c.id()));
        assertThat(a.replicas())
                .anyMatch(replica -> replica.group() != Slots.DIRECTORY
                        && replica.voters().containsAll(List.of(a.id(), b.id(), c.id())));

        wipe(b);
        restart(a);
        c.start();
        within(MINUTE, () -> c.replica(GROUP).isEmpty());
        afterRemoval.run();
        b.start();

        assertReturns(send(GET), 1);
        within(
                MINUTE,
                () -> cluster.newestMap().groups().stream()
                        .allMatch(group -> cluster.health().primaryOf(group.id()) >= 0));
    }

    @Test
    void aFollowerThatMissedASplitAndAnEmptiedOneServeNothingOfTheChildWithoutTheThird() {
        add(1);
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        c.crash();
        within(MINUTE, () -> b.replica(CHILD).isPresent());
        add(1);

        wipe(b);
        a.crash();
        c.start();
        b.start();
        Answer answer = clientOf(c).call(GET);
        assertNoAnswerFor(20 * SECOND, answer);

        a.start();
        assertReturns(answer, 2);
    }

    @Test
    void aFollowerThatMissedASplitNeedsNoWordFromADeadVoter() {
        add(1);
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        c.crash();
        within(MINUTE, () -> b.replica(CHILD).isPresent());
        overflowTheParentsLog();

        b.cutPower();
        c.start();

        assertReturns(send(GET), 1);
    }

    @Test
    void aDrainedNodeStaysToRedirectAClientThatKnowsNoOther() {
        add(1);
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        cluster.operator().drain(a);
        within(MINUTE, () -> cluster.newestMap().hasRemoved(a.id()));
        world.runFor(2 * SECOND);

        SimulatedClient late = cluster.connect("late", cluster.builder().addresses(a.address()), null);
        assertReturns(late.call(ADD), 2);
        within(MINUTE, () -> !a.isMember());
        assertReturns(late.call(ADD), 3);
    }

    @Test
    void aRemovedNodeThatReturnsOnAnOldDiskAnswersNothingStaleAndIsCleanedUp() {
        add(1);
        MemoryDisk.Copy old = a.drive().disk().copy();
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        cluster.operator().drain(a);
        within(MINUTE, () -> !a.isMember());
        add(1);

        a.drive().disk().restore(old);
        a.comeOutOfRetirement();
        assertThat(replicaOn(a).voters()).contains(a.id());
        assertReturns(cluster.connect("client", null).call(GET), 2);
        within(MINUTE, () -> !a.isMember());
    }

    @Test
    void aNodeKeepsReplicasThatItsMapDoesNotList() {
        Machine newcomer = cluster.operator().join();
        within(MINUTE, () -> newcomer.running() != null);
        ClusterMap stale = newcomer.running().node().map();
        untilHealthy();
        List<Integer> held = groupsOn(newcomer);
        assertThat(held).isNotEmpty().noneMatch(group -> stale.nodesOf(group).contains(newcomer.id()));

        Cut cut = network.drop(around(newcomer));
        Store store = newcomer.running().store();
        newcomer.running().execute(() -> new NodeIdentity(newcomer.id(), stale).join(store));
        world.runFor(SECOND);
        restart(newcomer);
        world.runFor(20 * SECOND);
        assertThat(newcomer.running().node().map()).isEqualTo(stale);
        assertThat(groupsOn(newcomer)).isEqualTo(held);

        cut.heal();
        untilHealthy();
    }

    private void overflowTheParentsLog() {
        SimulatedClient filler = clientOf(a);
        IntStream.range(0, 200).forEach(_ -> resultOf(filler.call(ModelRequest.of("counter", IN_PARENT, "add", 1))));
    }

    private static List<Integer> groupsOn(Machine machine) {
        return machine.replicas().stream().map(ReplicaReport::group).toList();
    }
}
