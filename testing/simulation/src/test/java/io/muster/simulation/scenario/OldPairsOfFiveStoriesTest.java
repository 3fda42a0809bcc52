package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only A, B and C have two confirmed calls, and B and C then forget them. */
class OldPairsOfFiveStoriesTest extends Story {
    enum Folder {
        SNAPSHOT,
        COPY,
        EMPTY
    }

    private final Machine d = cluster.machineOf(3);
    private final Machine e = cluster.machineOf(4);

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5).keepFiveReplicas();
    }

    @ParameterizedTest
    @CsvSource({"SNAPSHOT,COPY", "SNAPSHOT,EMPTY", "COPY,COPY", "COPY,EMPTY", "EMPTY,EMPTY"})
    void aPairOfWhichOneGivesItselfAwayWaitsForTheThirdNode(Folder ofB, Folder ofC) {
        forgetTwoCalls(ofB, ofC);
        List.of(b, c).forEach(Machine::start);

        assertThatAReadWaitsUntil(a::start);
    }

    @Test
    void aSnapshotThatWasRefusedDoesNotVouchForAnotherOnceItsRefuserIsGone() {
        forgetTwoCalls(Folder.SNAPSHOT, Folder.SNAPSHOT);
        Cut apart = letAReachOnlyB();
        List.of(a, b).forEach(Machine::start);
        world.runFor(SECOND);
        a.cutPower();
        apart.heal();
        c.start();

        assertThatAReadWaitsUntil(a::start);
    }

    /** C has long been waiting for a third answer. */
    @Test
    void norBeforeTheRefusalHasHadTimeToArrive() {
        forgetTwoCalls(Folder.SNAPSHOT, Folder.SNAPSHOT);
        Cut apart = letAReachOnlyB();
        network.delay(packet -> between(a, b).test(packet) ? 100 * MILLISECOND : 0);
        List.of(a, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        b.start();

        assertThatAReadWaitsUntil(apart::heal);
    }

    @Test
    void aLateRefusalTakesItsAnswerBack() {
        forgetTwoCalls(Folder.SNAPSHOT, Folder.SNAPSHOT);
        Cut apart = letAReachOnlyB();
        Cut lonely = network.drop(around(d));
        List.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        a.start();
        world.runFor(2 * SECOND);
        lonely.heal();

        assertThatAReadWaitsUntil(apart::heal);
    }

    private Cut letAReachOnlyB() {
        return network.drop(around(a).and(between(a, b).negate()));
    }

    private void assertThatAReadWaitsUntil(Runnable thirdIsInReach) {
        Answer read = clientOnlyOf(d).call(GET);
        assertNoAnswerFor(5 * SECOND, read);

        thirdIsInReach.run();
        world.runFor(3 * SECOND);
        cluster.operator().trustDisk(a);
        assertReturns(read, 4);
    }

    private void forgetTwoCalls(Folder ofB, Folder ofC) {
        add(2);
        Cut lagging = network.drop(around(d, e));
        MemoryDisk.Copy oldB = b.drive().disk().copy();
        MemoryDisk.Copy oldC = c.drive().disk().copy();
        assertReturns(clientOnlyOf(a).call(ADD), 3);
        world.runFor(2 * SECOND); // Only then has A written down how far the two have got.
        assertReturns(clientOnlyOf(a).call(ADD), 4);
        List.of(a, b, c).forEach(Machine::cutPower);
        world.runFor(SECOND);
        lagging.heal();
        putOn(b.drive().disk(), ofB, oldB);
        putOn(c.drive().disk(), ofC, oldC);
    }

    private static void putOn(MemoryDisk disk, Folder folder, MemoryDisk.Copy old) {
        switch (folder) {
            case SNAPSHOT -> disk.restoreSnapshot(old);
            case COPY -> disk.restore(old);
            case EMPTY -> disk.wipe();
        }
    }
}
