package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DiskStoriesTest extends Story {
    @Test
    void anEmptyDiskDoesNotHelpElectAReplicaThatIsBehind() {
        loseTheOnlyOtherCopy(() -> wipe(b));
    }

    @Test
    void norDoesAnOldDisk() {
        MemoryDisk.Copy old = b.drive().disk().copy();
        loseTheOnlyOtherCopy(() -> {
            b.crash();
            b.drive().disk().restore(old);
        });
    }

    private void loseTheOnlyOtherCopy(Runnable damageB) {
        c.crash();
        add(1);
        damageB.run();
        a.crash();
        b.start();
        c.start();
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allSatisfy(stuck -> assertThat(stuck.waitingFor()).containsExactly(a.id()));

        a.start();
        assertReturns(read, 1);
        untilHealthy();
    }

    @Test
    void aClusterThatLostPowerEverywhereRecoversByItself() {
        add(3);
        cluster.members().forEach(Machine::cutPower);
        cluster.members().forEach(Machine::start);
        assertReturns(send(GET), 3);
    }

    @Test
    void aReplicaThatForgotItsVoteDoesNotRecoverFromTheDeposedPrimaryAlone() {
        SimulatedClient deposedClient = clientOnlyOf(a);
        assertReturns(deposedClient.call(GET), 0);
        Cut isolation = network.drop(around(a));
        Runnable resume = a.pause();
        assertReturns(clientOf(b).call(ADD), 1);

        wipe(b);
        Cut newSides = network.drop(around(c));
        isolation.heal();
        b.start();
        resume.run();
        Answer add = deposedClient.call(ADD);
        assertNoAnswerFor(5 * SECOND, add);

        newSides.heal();
        assertReturns(add, 2);
    }

    @Test
    void aReplicaKilledWhileItIsRefilledStillDoesNotVote() {
        wipe(b);
        add(5);
        b.start();
        within(5 * SECOND, () -> b.replica(GROUP).isPresent());
        Cut fromC = network.drop(between(b, c)); // B is refilled by A, and goes on waiting for C's word.
        within(
                5 * SECOND,
                () -> b.replica(GROUP).filter(replica -> replica.end() > 0).isPresent());
        c.crash();
        world.runFor(20 * MILLISECOND);
        fromC.heal();

        a.crash();
        restart(b);
        c.start();
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(replicaOn(b).recovering()).isTrue();

        a.start();
        assertReturns(read, 5);
    }

    @Test
    void twoEmptyDisksServeNothing() {
        add(3);
        world.runFor(SECOND);
        c.crash();
        Stream.of(a, b).forEach(this::wipe);
        Stream.of(a, b).forEach(Machine::start);
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);

        c.start();
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(replicaOn(c).objects()).isEqualTo(1);
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allMatch(stuck -> stuck.advice().contains("muster salvage"));
    }

    @Test
    void aTornLastWriteIsNoDamage() {
        keepAdding(MILLISECOND);
        for (int i = 0; i < 10; i++) {
            until(b, Moment.ENTRY_LOGGED);
            b.cutPower();
            b.start();
            assertThat(replicaOn(b).lost()).isFalse();
            within(5 * SECOND, () -> !replicaOn(b).recovering());
        }
        assertThat(world.tally().of("died in the middle of a write")).isPositive();
    }

    @Test
    void aFlippedBitIsRepairedFromPeersBeforeTheReplicaVotes() {
        loseTheOnlyOtherCopy(() -> {
            b.crash();
            MemoryDisk disk = b.drive().disk();
            disk.list().stream().filter(name -> name.startsWith("log-")).forEach(log -> disk.flipBit(log, 300 * 8));
        });
        assertThat(world.tally().of("started on a damaged log")).isEqualTo(1);
    }

    @Test
    void whatWasAcknowledgedSurvivesPowerLossEverywhereAtThatInstant() {
        for (int added = 1; added <= 10; added++) {
            assertReturns(send(ADD), added);
            cluster.members().forEach(Machine::cutPower);
            cluster.members().forEach(Machine::start);
        }
        assertReturns(send(GET), 10);
    }

    @Test
    void aFailedSyncStopsTheNodeAndIsNeverAcknowledged() {
        c.crash();
        b.drive().disk().failNextSync();
        Answer add = clientOf(a).call(ADD);
        within(SECOND, () -> b.running() == null);
        b.cutPower();
        assertNoAnswerFor(3 * SECOND, add);

        b.start();
        c.start();
        assertReturns(add, 1);
    }

    @Test
    void aQuietGroupDoesNotPinTheSharedLog() {
        cluster.operator().createNamespace("in-the-quiet-directory", _ -> {});
        add(2000);
        world.runFor(SECOND);
        assertThat(cluster.members()).allMatch(machine -> machine.drive().disk().usedBytes() < 20 * LOG_BYTES);

        cluster.members().forEach(this::restart);
        SimulatedClient client = clientOf(a);
        assertReturns(client.follow(client.muster().namespaces().listAsync().thenApply(List::size)), 1);
    }

    @Test
    void replicasAgreeAfterManyKillsUnderLoad() {
        IntStream.range(0, 3).forEach(_ -> keepAdding(10 * MILLISECOND));
        for (int kill = 0; kill < 15; kill++) {
            Machine victim = cluster.machineOf(kill % 3);
            until(victim, kill % 2 == 0 ? Moment.SNAPSHOT_BEGUN : Moment.SNAPSHOT_ADOPTED);
            restart(victim);
            cluster.compareReplicas();
        }
        cluster.liveClients().forEach(SimulatedClient::kill);
        untilHealthy();
        cluster.compareReplicas();
        assertThat(world.tally().of("digests compared")).isPositive();
    }
}
