package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelResult;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sparing a voter must not let two wrong folders of five vouch for each other against nodes that know better. */
class TwoWrongOfFiveStoriesTest extends Story {
    private final Machine d = cluster.machineOf(3);
    private final Machine e = cluster.machineOf(4);

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5).keepFiveReplicas();
    }

    /** A, B and C confirm a call and lose power. All five are then in reach, and A refuses the other two. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 100})
    void twoSnapshotsDoNotSpareTheVoterThatIsInReach(int millisFurther) {
        add(3);
        Cut lagging = network.drop(around(d, e));
        MemoryDisk.Copy oldB = b.drive().disk().copy();
        MemoryDisk.Copy oldC = c.drive().disk().copy();
        assertReturns(clientOnlyOf(a).call(ADD), 4);
        List.of(a, b, c).forEach(Machine::cutPower);
        world.runFor(SECOND);
        b.drive().disk().restoreSnapshot(oldB);
        c.drive().disk().restoreSnapshot(oldC);

        network.delay(packet -> around(a).test(packet) ? millisFurther * MILLISECOND : 0);
        lagging.heal();
        List.of(a, b, c).forEach(Machine::start);
        Answer read = clientOnlyOf(d).call(GET);
        world.runFor(10 * SECOND);

        assertThat(!read.isGiven() || read.result().equals(ModelResult.ok(4)))
                .as("no answer, or the right one")
                .isTrue();
    }

    /** The copy counted without A, and C has forgotten it. D and E know that both folders are old. */
    @Test
    void aFolderLeftBehindIsNotLetInByASnapshotThatHasForgottenItsCopy() {
        assertThatTheOriginalWaitsBesideAAndAnOldC();
    }

    /** Clones of whole disks that the operator has vouched for count without A. Neither original has met the other's clone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFoldersLeftBehindTogetherDoNotLetEachOtherIn(boolean areTheOthersInReach) {
        add(1);
        Cut lonely = network.drop(around(a));
        List<Machine> originals = List.of(b, c);
        originals.forEach(Machine::abandon);
        List<Machine> clones = originals.stream().map(this::cloneDiskOf).toList();
        clones.forEach(Machine::start);
        world.runFor(10 * SECOND);
        assertThat(clones).allMatch(clone -> replicaOn(clone).recovering());
        clones.stream()
                .map(Machine::running)
                .forEach(clone -> clone.execute(() -> clone.node().trustDisk(Set.of(a.id()))));
        clones.forEach(this::untilItCounts);
        assertReturns(clientOnlyOf(d).call(ADD), 2);

        if (areTheOthersInReach) {
            network.delay(packet -> around(a, b, c).test(packet) ? 400 * MILLISECOND : 0);
        } else {
            network.drop(around(a, b, c));
        }
        lonely.heal();
        originals.forEach(Machine::comeOutOfRetirement);
        Answer stale = clientOnlyOf(a).call(ADD);
        world.runFor(10 * SECOND);

        assertThat(!stale.isGiven() || stale.result().equals(ModelResult.ok(3)))
                .as("no answer, or the right one")
                .isTrue();
    }

    @Test
    void oneRestartStillServesBesideTwoDeadNodes() {
        List.of(d, e).forEach(Machine::cutPower);
        add(1);
        restart(b);

        assertReturns(send(ADD), 2);
    }

    @Test
    void twoRestartsServeBesideOneDeadNode() {
        e.cutPower();
        add(1);
        List.of(b, c).forEach(this::restart);

        assertReturns(send(ADD), 2);
    }

    /** To the three, that looks like two folders that were left behind. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoRestartsBesideTwoDeadNodesNeedTheOperator(boolean leaveTickets) {
        List.of(d, e).forEach(Machine::cutPower);
        add(1);
        List<Machine> both = List.of(b, c);
        both.forEach(leaveTickets ? this::stopCleanly : Machine::crash);
        both.forEach(Machine::start);
        Answer call = send(ADD);
        assertNoAnswerFor(5 * SECOND, call);
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allMatch(stuck -> stuck.advice().contains("trust-disk"));

        assertThat(both).allMatch(cluster.operator()::trustDisk);
        assertReturns(call, 2);
    }

    @Test
    void aTicketIsNotEnoughBesideTheOneVoterThatNeverMetTheCopy() {
        leaveTicket();
        Cut lonely = goOnAsACopyWithoutA();

        assertThatTheOriginalWaits(lonely, a, b);
    }

    @Test
    void norBesideASnapshotThatHasForgottenTheCopy() {
        leaveTicket();

        assertThatTheOriginalWaitsBesideAAndAnOldC();
    }

    @Test
    void aTicketStillServesBesideTwoDeadNodes() {
        List.of(d, e).forEach(Machine::cutPower);
        add(1);
        stopCleanly(b);
        b.drive().disk().clearMark();
        b.start();

        assertReturns(send(ADD), 2);
    }

    /** The copy and the snapshot confirmed a call with A alone. To the four, it looks like a power cut. */
    @Test
    void theOriginalOfACopyThatUsedItsTicketDoesNotCountBesideASnapshot() {
        List.of(d, e).forEach(Machine::crash);
        add(1);
        stopCleanly(b);
        b.abandon();
        MemoryDisk.Copy old = c.drive().disk().copy();
        Machine copy = cluster.copyToNewMachine(b);
        copy.start();
        assertReturns(clientOnlyOf(a).call(ADD), 2);

        copy.abandon();
        List.of(a, c).forEach(Machine::cutPower);
        c.drive().disk().restoreSnapshot(old);
        b.comeOutOfRetirement();
        List.of(c, d, e).forEach(Machine::start);

        assertNoAnswerFor(10 * SECOND, clientOnlyOf(d).call(GET));
    }

    /** A holds B's ticket, and both folders are copied. Each of the two A's honours it, for one of the two B's. */
    @Test
    void aTicketThatIsHonouredTwiceLetsOnlyOneFolderCount() {
        add(1);
        leaveTicket();
        b.abandon();
        Cut passedOver = network.drop(around(a));
        Machine newHolder = cluster.copyToNewMachine(a);
        newHolder.start();
        untilItCounts(newHolder);
        Cut behind = network.drop(around(d, e));
        Machine copy = cluster.copyToNewMachine(b);
        copy.start();
        assertReturns(clientOnlyOf(c).call(ADD), 2);

        network.drop(around(c, newHolder, copy));
        Cut apart = network.drop(around(a, b));
        network.drop(between(a, d).or(between(a, e)));
        passedOver.heal();
        behind.heal();
        b.comeOutOfRetirement();
        world.runFor(4 * SECOND);
        apart.heal();

        assertNoAnswerFor(10 * SECOND, clientOnlyOf(d).call(GET));
    }

    @Test
    void threeTicketsServeBesideADeadNode() {
        e.cutPower();
        add(1);
        List<Machine> pods = List.of(b, c, d);
        pods.forEach(this::stopCleanly);
        pods.forEach(pod -> pod.drive().disk().clearMark());
        pods.forEach(Machine::start);

        assertReturns(send(ADD), 2);
    }

    private Machine cloneDiskOf(Machine original) {
        Machine clone = cluster.copyToNewMachine(original);
        clone.drive().disk().restoreSnapshot(original.drive().disk().copy());
        return clone;
    }

    /** B leaves it with A, its first partner. */
    private void leaveTicket() {
        e.crash();
        world.runFor(SECOND);
        stopCleanly(b);
        e.start();
        untilItCounts(e);
    }

    private Cut goOnAsACopyWithoutA() {
        Cut lonely = network.drop(around(a));
        b.abandon();
        Machine copy = cluster.copyToNewMachine(b);
        copy.start();
        untilItCounts(copy);
        assertReturns(clientOnlyOf(d).call(ADD), 1);
        return lonely;
    }

    private void assertThatTheOriginalWaitsBesideAAndAnOldC() {
        MemoryDisk.Copy old = c.drive().disk().copy();
        Cut lonely = goOnAsACopyWithoutA();
        c.cutPower();
        c.drive().disk().restoreSnapshot(old);
        c.start();
        assertThatTheOriginalWaits(lonely, a, b, c);
    }

    private void assertThatTheOriginalWaits(Cut lonely, Machine... side) {
        network.drop(around(side));
        lonely.heal();
        b.comeOutOfRetirement();
        world.runFor(10 * SECOND);
        assertThat(replicaOn(b).recovering()).isTrue();
    }

    private void stopCleanly(Machine machine) {
        machine.stopGracefully();
        within(20 * SECOND, () -> machine.running() == null);
    }

    private void untilItCounts(Machine machine) {
        within(
                20 * SECOND,
                () -> machine.replica(GROUP)
                        .filter(replica -> !replica.recovering())
                        .isPresent());
    }
}
