package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cluster grows from one node. */
class LostSecondVoterTest extends Story {
    @Override
    Setup setup() {
        return new Setup(1).groups(1, 1);
    }

    /** Seed 301010192. Two voters beside a learner could not refill the one that the learner refused. */
    @Test
    void oneIsNotRefusedForTheSakeOfAStrayThatOnlyAnotherNewcomerMet() {
        add(3);
        Machine stray = cluster.operator().join();
        within(MINUTE, () -> stray.running() != null);
        stray.crash();
        Machine second = cluster.copyToNewMachine(stray);
        Machine third = cluster.operator().join();
        network.drop(between(a, stray));
        Cut strangers = network.drop(between(second, third));
        stray.start();
        second.start();
        world.runFor(SECOND);
        stray.abandon();

        within(MINUTE, () -> replicaOn(a).voters().size() > 1);
        strangers.heal();
        world.runFor(5 * SECOND);

        untilHealthy();
        assertThat(cluster.newestMap().member(second.id()).firstEpoch()).isZero();
        assertReturns(send(GET), 3);
    }

    /** Seed 303003688. Unless they start over, they look like two disks that went back in time. */
    @Test
    void newcomersThatAreEmptiedBeforeTheyHoldAnythingDoNotAlarmAClient() {
        List<Machine> newcomers =
                Stream.generate(cluster.operator()::join).limit(2).toList();
        world.runFor(2 * SECOND);
        SimulatedClient client = clientOnlyOf(newcomers.getFirst());
        assertReturns(client.call(ADD), 1);
        assertThat(newcomers).allMatch(newcomer -> newcomer.replicas().isEmpty());

        newcomers.forEach(this::wipe);
        client.process().pause();
        newcomers.forEach(Machine::start);
        within(MINUTE, () -> replicaOn(a).voters().size() == 3);
        untilHealthy();

        client.process().resume();
        assertReturns(client.call(ADD), 2);
    }

    /** Seed 172000695. */
    @Test
    void oneThatLosesItsDiskBeforeItsPromotionIsCommittedIsRefilled() {
        add(3);
        Machine newcomer = cluster.operator().join();
        assertThat(world.runUntil(() -> replicaOn(a).voters().size() == 2, MINUTE))
                .isTrue();
        wipe(newcomer);
        world.runFor(10 * SECOND);
        newcomer.start();
        world.runFor(10 * SECOND);

        assertThat(cluster.operator().trustDisk(a)).isTrue();
        untilHealthy();
        assertReturns(send(GET), 3);
    }
}
