package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationStoriesTest extends Story {
    @Test
    void aPrimaryIsNotSafeToStopWhileItsFollowersCannotReachEachOther() {
        world.runFor(20 * SECOND);
        assertThat(whyCutOffWithout(a)).isNull();

        SimulatedNetwork.Cut link = network.drop(SimulatedNetwork.oneWay(b, c));
        world.runFor(6 * SECOND);
        assertThat(whyCutOffWithout(a)).contains(b.address(), "cannot reach", c.address());
        assertThat(whyCutOffWithout(b)).isNull();

        link.heal();
        within(5 * SECOND, () -> whyCutOffWithout(a) == null);
    }

    private String whyCutOffWithout(Machine leaving) {
        return cluster.health()
                .whyCutOffWithout(
                        leaving.id(),
                        cluster.members().stream()
                                .collect(Collectors.toMap(
                                        Machine::id,
                                        machine -> machine.running().status().unreachedPartners())));
    }

    @Test
    void aPrimaryThatCannotHearHandsOverAsItGivesUp() {
        add(1);
        network.drop(packet -> packet.to().equals(a));
        within(2 * SECOND, () -> replicaOn(a).primary() != a.id());
        within(
                100 * MILLISECOND,
                () -> replicaOn(b).primary() == b.id() || replicaOn(c).primary() == c.id());
    }

    @Test
    void aPrimaryThatWasPausedAnswersNoReadFromItsOldState() {
        SimulatedClient reader = clientOnlyOf(a);
        assertReturns(reader.call(GET), 0);
        Cut cut = network.drop(around(a));
        Runnable resume = a.pause();
        assertReturns(clientOf(b).call(ADD), 1);

        Answer read = reader.call(GET);
        world.runFor(10 * MILLISECOND);
        resume.run();
        assertNoAnswerFor(3 * SECOND, read);

        cut.heal();
        assertReturns(read, 1);
    }

    @Test
    void aReadRightAfterEveryoneRestartedSeesTheLastWrite() {
        add(3);
        cluster.members().forEach(this::restart);
        assertReturns(send(GET), 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFollowerThatCannotHearThePrimaryDoesNotUnseatIt(boolean bothWays) {
        long term = replicaOn(a).term();
        Cut cut = network.drop(bothWays ? between(a, c) : oneWay(a, c));
        world.runFor(10 * SECOND);
        assertReturns(clientOf(c).call(ADD), 1);

        cut.heal();
        untilHealthy();
        assertThat(replicaOn(a).term()).isEqualTo(term);
    }

    @Test
    void aPrimaryThatCanSendButNotReceiveIsReplacedOnce() {
        network.drop(packet -> packet.to().equals(a));
        within(3 * SECOND, () -> replicaOn(b).primary() > a.id());
        long term = replicaOn(b).term();

        world.runFor(10 * SECOND);
        assertReturns(clientOf(b).call(ADD), 1);
        assertThat(replicaOn(b).term()).isEqualTo(term);
    }

    @Test
    void aPrimaryWithAStuckDiskHandsOver() {
        a.drive().stall(60 * MINUTE);
        keepAdding(20 * MILLISECOND);
        within(2 * SECOND, () -> replicaOn(a).primary() > a.id());

        world.runFor(20 * SECOND);
        assertThat(primary()).isNotEqualTo(a);
        assertThat(call(ADD).isOk()).isTrue();
    }

    @Test
    void anIdleGroupElectsTheFollowerThatIsNotBehind() {
        Cut lag = network.drop(around(b));
        add(2);
        world.runFor(5 * SECOND);

        network.drop(around(a));
        lag.heal();
        within(2 * SECOND, () -> replicaOn(b).primary() == c.id());
        assertReturns(clientOf(b).call(GET), 2);
    }

    @Test
    void anOldSnapshotThatArrivesLateUndoesNothing() {
        b.crash();
        add(200);
        Cut slowSnapshot = network.hold(oneWay(a, b).and(packet -> packet.lane() == Lane.BULK));
        b.start();
        within(5 * SECOND, () -> slowSnapshot.heldPackets() > 0);
        world.runFor(100 * MILLISECOND);
        a.crash();
        add(5);
        world.runFor(SECOND);
        long applied = replicaOn(b).appliedIndex();

        slowSnapshot.heal();
        world.runFor(SECOND);
        assertThat(replicaOn(b).appliedIndex()).isGreaterThanOrEqualTo(applied);
        assertReturns(send(GET), 205);
    }

    @Test
    void aWriteThatEndsInALaterTermIsNotAcknowledgedToTheOldPrimary() {
        SimulatedClient writer = clientOnlyOf(a);
        assertReturns(writer.call(GET), 0);
        b.drive().stall(MINUTE);
        Cut fromC = network.drop(between(a, c));
        Answer add = writer.call(ADD);
        until(b, Moment.ENTRY_LOGGED);
        long term = replicaOn(b).term();

        Cut toB = network.drop(oneWay(a, b));
        a.crash();
        b.drive().endStall();
        within(5 * SECOND, () -> replicaOn(b).term() > term);
        a.start();
        assertNoAnswerFor(3 * SECOND, add);

        fromC.heal();
        toB.heal();
        assertReturns(add, 1);
    }

    @Test
    void throughputIsBackRightAfterThePrimaryWasPausedUnderLoad() {
        IntStream.range(0, 50).forEach(_ -> keepAdding(200 * MILLISECOND));
        world.runFor(SECOND);
        long before = addsInOneSecond();

        Runnable resume = a.pause();
        world.runFor(10 * SECOND);
        resume.run();
        world.runFor(3 * SECOND);
        assertThat(addsInOneSecond()).isGreaterThan(before * 8 / 10);
    }

    @Test
    void aFollowerBehindTheTrimmedLogRejoinsUnderLoad() {
        c.crash();
        IntStream.range(0, 4).forEach(_ -> keepAdding(5 * MILLISECOND));
        world.runFor(2 * SECOND);

        c.start();
        within(2 * SECOND, () -> replicaOn(a).lagging().isEmpty());
        assertThat(timesReached(Moment.REFILL_BEGUN)).isBetween(1L, 3L);
        assertThat(a.running().store().logBytes()).isLessThan(20 * LOG_BYTES);
    }

    @Test
    void aRefillThatIsHeldUpDelaysNeitherHeartbeatsNorCalls() {
        long term = replicaOn(a).term();
        wipe(c);
        add(200);
        Cut bulk = network.hold(packet -> packet.lane() == Lane.BULK);
        c.start();
        within(5 * SECOND, () -> bulk.heldPackets() > 0);

        for (int second = 1; second <= 5; second++) {
            Answer add = clientOf(b).call(ADD);
            within(50 * MILLISECOND, add::isGiven);
            world.runFor(SECOND);
            assertThat(replicaOn(c).primary()).isEqualTo(a.id());
        }
        bulk.heal();
        untilHealthy();
        assertThat(replicaOn(c).term()).isEqualTo(term);
    }

    @Test
    void nodesThatWerePausedTogetherDoNotBlameEachOther() {
        long term = replicaOn(a).term();
        List<Runnable> resumes = cluster.members().stream().map(Machine::pause).toList();
        world.runFor(10 * SECOND);
        resumes.forEach(Runnable::run);
        world.runFor(3 * SECOND);

        assertThat(cluster.members()).allMatch(machine -> replicaOn(machine).term() == term);
    }

    private long addsInOneSecond() {
        long start = call(GET).number();
        world.runFor(SECOND);
        return call(GET).number() - start;
    }
}
