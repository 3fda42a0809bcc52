package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.fault.StaleWords;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of five replicas may stay silent while another proves its disk. */
class SilentVoterStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5).keepFiveReplicas();
    }

    /** Two of the four could have lost writes that only the fifth still has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAPowerCutTheNodeThatStaysDownIsWaitedFor(boolean comesBack) {
        add(3);
        cluster.members().forEach(Machine::cutPower);
        List<Machine> back = cluster.members().stream().skip(1).toList();
        back.forEach(Machine::start);

        Answer add = send(ADD);
        assertNoAnswerFor(20 * SECOND, add);
        assertThat(cluster.health().stuckGroups())
                .hasSameSizeAs(cluster.newestMap().groups())
                .allMatch(stuck -> stuck.advice().contains("trust-disk")
                        && stuck.advice().contains("synced")
                        && stuck.waitingFor().contains(a.id())
                        && Set.copyOf(stuck.disksToTrust()).equals(Set.of(1, 2, 3, 4)));

        if (comesBack) {
            a.start();
        } else {
            assertThat(back).allMatch(cluster.operator()::trustDisk);
        }
        assertReturns(add, 4);
    }

    @Test
    void twoThatStayDownAreWaitedFor() {
        add(3);
        cluster.members().forEach(Machine::cutPower);
        cluster.members().stream().skip(2).forEach(Machine::start);

        assertNoAnswerFor(20 * SECOND, send(GET));
    }

    @Test
    void anEmptyDiskIsNoWitnessBesideASilentNode() {
        add(3);
        cluster.members().forEach(Machine::cutPower);
        wipe(b);
        cluster.members().stream().skip(1).forEach(Machine::start);

        assertNoAnswerFor(20 * SECOND, send(GET));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void threeSoundDisksCanBeVouchedForBesideASilentNodeAndAWrongDisk(boolean isEmpty) {
        MemoryDisk.Copy old = b.drive().disk().copy();
        restart(b);
        add(3);
        cluster.members().forEach(Machine::cutPower);
        if (isEmpty) {
            wipe(b);
        } else {
            b.drive().disk().restore(old);
        }
        cluster.members().stream().skip(1).forEach(Machine::start);
        world.runFor(5 * SECOND);

        assertThat(cluster.members().stream().skip(2)).allMatch(cluster.operator()::trustDisk);
        assertReturns(send(ADD), 4);
    }

    @Test
    void anEarlierLifesAcknowledgementConfirmsNothing() {
        assertThat(new StaleWords(cluster).playAcknowledgement()).isTrue();
    }

    @Test
    void anEarlierLifesVoteElectsNobody() {
        assertThat(new StaleWords(cluster).playVote()).isTrue();
    }

    /** The copy counted without A. Were A's word enough for the original, its restarts would outnumber the copy's epoch. */
    @Test
    void aFolderLeftBehindIsNotLetInByTheOneVoterThatNeverMetItsCopy() {
        network.drop(around(a, b).and(around(a)));
        b.abandon();
        Machine copy = cluster.copyToNewMachine(b);
        copy.start();
        within(
                20 * SECOND,
                () -> copy.replica(GROUP)
                        .filter(replica -> !replica.recovering())
                        .isPresent());

        network.drop(around(a, b));
        b.comeOutOfRetirement();
        world.runFor(10 * SECOND);

        assertThat(replicaOn(b).recovering()).isTrue();
    }
}
