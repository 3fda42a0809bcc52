package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B and C meet on wrong folders while A runs on. Then B gets its current folder back. */
class TwoWrongFoldersTest extends Story {
    private final List<Machine> pair = List.of(b, c);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void anEmptyFolderDoesNotKeepOutTheCurrentOne(int secondsWithoutVotes) {
        meetOnWrongFoldersAndMendOne(secondsWithoutVotes, this::wipe);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void norDoesAnOldCopy(int secondsWithoutVotes) {
        meetOnWrongFoldersAndMendOne(secondsWithoutVotes, takeCopies());
    }

    @Test
    void norOneThatStartsAgainBesideIt() {
        meetOnWrongFolders(takeCopies());
        c.crash();
        b.start();
        world.runFor(3 * SECOND);
        c.start();

        assertReturns(clientOnlyOf(a).call(GET), 3);
    }

    @Test
    void norOneThatCannotKnowThatItIsOld() {
        mendOneBesideACopyThatIsCutOffForAWhile();

        assertReturns(clientOnlyOf(a).call(GET), 3);
    }

    @Test
    void norOneThatNeverHearsFromTheThirdNode() {
        meetOnWrongFolders(takeCopies());
        network.drop(between(a, c));
        restart(c);
        b.start();
        world.runFor(5 * SECOND);

        assertReturns(clientOnlyOf(a).call(GET), 3);
    }

    private void mendOneBesideACopyThatIsCutOffForAWhile() {
        meetOnWrongFolders(takeCopies());
        Cut unwarned = network.drop(between(a, c));
        restart(c);
        b.start();
        world.runFor(5 * SECOND);
        unwarned.heal();
        world.runFor(5 * SECOND);
    }

    /** Returns what puts a machine's copy back, with no mark. */
    private Consumer<Machine> takeCopies() {
        List<MemoryDisk.Copy> copies = cluster.members().stream()
                .map(machine -> machine.drive().disk().copy())
                .map(copy -> new MemoryDisk.Copy(copy.files(), new Object(), copy.createdAt(), copy.fileTimes()))
                .toList();
        return machine -> machine.drive().disk().restore(copies.get(machine.id()));
    }

    /** With no delay, C starts over before it has judged the current folder. */
    private void meetOnWrongFoldersAndMendOne(int secondsWithoutVotes, Consumer<Machine> swapFolder) {
        meetOnWrongFolders(swapFolder);
        Cut votes = network.drop(between(a, c));
        b.start();
        world.runFor(secondsWithoutVotes * SECOND);
        votes.heal();

        assertReturns(clientOnlyOf(a).call(GET), 3);
        untilHealthy();
        assertThat(cluster.newestMap().member(b.id()).firstEpoch()).isZero();
    }

    /** Leaves B stopped, with its current folder. */
    private void meetOnWrongFolders(Consumer<Machine> swapFolder) {
        add(3);
        world.runFor(SECOND);
        pair.forEach(Machine::crash);
        MemoryDisk.Copy current = b.drive().disk().copy();
        pair.forEach(swapFolder);
        pair.forEach(Machine::start);
        assertNoAnswerFor(5 * SECOND, clientOnlyOf(a).call(GET));
        b.crash();
        b.drive().disk().restore(current);
    }
}
