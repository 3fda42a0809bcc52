package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.Operations;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes with 6 MiB for their data, and 4 MiB for piles. */
@AlsoOnLimitedLinks
class WaveRoomTest extends WaveStory {
    @Override
    Setup setup() {
        return super.setup().stateBytes(6 << 20).queuedBytes(4 << 20);
    }

    private Answer runAlone(Machine home, String set, int length) {
        SimulatedClient worker = clientOnlyOf(home);
        return work(
                worker,
                worker.muster().tasks(set, 1),
                task -> List.of(SUM, ON_B).forEach(map -> task.map(map).merge("k", wide(1, length))));
    }

    @Test
    void wavesThatEachStageOnlyAPartGiveWayAndAllCount() {
        assertAllSucceed(together(() -> IntStream.range(0, 9)
                .mapToObj(set -> runAlone(cluster.machineOf(set % 3), "set-" + set, 130_000))
                .toList()));
        assertTotals(9);
        assertThat(timesReached(Moment.WAVE_GIVEN_UP)).isPositive();
        assertThat(timesReached(Moment.WRITES_DISCARDED)).isPositive();
        assertThat(timesReached(Moment.BATCH_IN_DOUBT)).as("none kept its room").isZero();
    }

    @Test
    void aWorkerWhoseWaveCanNeverBeStagedIsToldThatItsTaskDidNotCount() {
        assertThat(resultOf(runAlone(c, SET, 500_000)).status()).isEqualTo(Status.FULL);
        assertThat(sum()).isNull();
        within(SECOND, () -> pileBytes() == 0);
    }

    @Test
    void aWorkerThatOverlapsLongTasksIsToldSoToo() {
        SimulatedClient worker = clientOnlyOf(c);
        for (int key = 0; key < 9; key++) {
            valueOf(worker.muster().map(SUM).setAsync("ballast" + key, wide(1, 60_000)));
        }
        AtomicInteger attempts = new AtomicInteger();
        Answer run = worker.follow(worker.muster().tasks(SET, 1).overlapping().runAsync(task -> {
            attempts.incrementAndGet();
            List.of(SUM, ON_B).forEach(map -> task.map(map).merge("k", wide(1, 125_000)));
            CompletableFuture<Object> body = new CompletableFuture<>();
            worker.process().after(20 * SECOND, () -> body.complete(task));
            return body;
        }));
        within(100 * SECOND, run::isGiven);
        assertThat(run.result().status()).isEqualTo(Status.FULL);
        assertThat(attempts).hasValue(2);
    }

    @Test
    void aHomeThatIsShortOfRoomClosesTheWave() {
        handOut(9);
        world.runFor(20 * SECOND);
        for (int task = 0; task < 8; task++) {
            byte[] write = Operations.encode("map", SUM, "merge", "k" + task, wide(1, 120_000));
            finish(clientOnlyOf(c), 9, task, List.of(write));
            world.runFor(100 * MILLISECOND);
            assertThat(task > 0 || timesReached(Moment.WRITES_STAGED) == 0).isTrue();
        }
        world.runFor(network.nanosToCarry(4 << 20)); // The piles have to be pulled.
        assertThat(timesReached(Moment.WRITES_STAGED)).isPositive();
    }
}
