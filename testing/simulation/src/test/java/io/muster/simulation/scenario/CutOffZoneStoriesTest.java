package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes in three zones, whose clients reach all of them. */
class CutOffZoneStoriesTest extends Story {
    private final Machine besideA = cluster.machineOf(3);

    @Override
    Setup setup() {
        return new Setup(6).zones(machine -> "zone-" + machine % 3);
    }

    @Test
    void aZoneThatIsCutOffSendsAllItsClientsAwayUntilTheCutHeals() {
        List<SimulatedClient> fleet = IntStream.range(0, 300)
                .mapToObj(i -> clientOf(i % 10 == 0 ? besideA : a))
                .toList();
        fleet.stream().map(worker -> worker.call(GET)).toList().forEach(this::resultOf);

        SimulatedNetwork.Cut cut = network.drop(SimulatedNetwork.around(a, besideA));
        List<Answer> reads = fleet.stream().map(worker -> worker.call(GET)).toList();

        within(2 * SECOND, () -> reads.stream().allMatch(Answer::isGiven));
        reads.forEach(read -> assertReturns(read, 0));
        assertThat(cutOffMachines()).containsExactly(a, besideA);

        cut.heal();
        within(5 * SECOND, () -> cutOffMachines().isEmpty());
    }

    @Test
    void soDoesANodeThatHearsButCannotSend() {
        assertClientsSoonLeaveMuted(List.of(c));
    }

    @Test
    void andAZoneThatHearsButCannotSend() {
        assertClientsSoonLeaveMuted(List.of(c, cluster.machineOf(5)));
    }

    private void assertClientsSoonLeaveMuted(List<Machine> muted) {
        List<SimulatedClient> fleet =
                IntStream.range(0, 300).mapToObj(_ -> clientOf(c)).toList();
        fleet.stream().map(worker -> worker.call(GET)).toList().forEach(this::resultOf);
        SimulatedNetwork.Cut cut =
                network.drop(packet -> muted.contains(packet.from()) && !muted.contains(packet.to()));

        List<Answer> reads = fleet.stream().map(worker -> worker.call(GET)).toList();
        long cutAt = world.now();
        reads.forEach(read -> assertReturns(read, 0));
        cut.heal();

        assertThat(world.now() - cutAt).isLessThan(2 * SECOND);
    }

    @Test
    void nobodyElseTakesAZonesDeathOrItsOwnPauseForACut() {
        Runnable wake = b.pause();
        world.runFor(3 * SECOND);
        wake.run();
        assertNobodyIsCutOffForAWhile();

        List.of(a, besideA).forEach(Machine::cutPower);
        assertNobodyIsCutOffForAWhile();
    }

    private void assertNobodyIsCutOffForAWhile() {
        assertThat(world.pollUntil(() -> !cutOffMachines().isEmpty(), MILLISECOND, 5 * SECOND))
                .isFalse();
    }

    private List<Machine> cutOffMachines() {
        return cluster.members().stream()
                .filter(machine ->
                        machine.running() != null && machine.running().node().isCutOff())
                .toList();
    }
}
