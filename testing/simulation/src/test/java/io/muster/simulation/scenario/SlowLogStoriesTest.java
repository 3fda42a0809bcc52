package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.CALLS_PULLED;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each call is far larger than a node's queues, and takes seconds to be logged. */
class SlowLogStoriesTest extends CombiningStory {
    private static final int WORKERS = 12;

    private Setup setup;

    @Override
    Setup setup() {
        setup = new Setup(3).groups(1, 3).queuedBytes(10_000);
        return setup;
    }

    @ParameterizedTest
    @CsvSource({"100000000, OK", "150000, NO_ROOM"})
    void eachCallIsLoggedOnceAndAnswered(long stateBytes, Status expected) {
        setup.stateBytes(stateBytes);
        List.of(a, b, c).forEach(this::restart);
        untilHealthy();
        List<SimulatedClient> workers = IntStream.range(0, WORKERS)
                .mapToObj(i -> clientNamed("worker" + i, cluster.machineOf(i % 3)))
                .toList();
        workers.forEach(worker -> resultOf(worker.call(ADD)));
        List.of(a, b, c).forEach(machine -> machine.drive().slowBy(SECOND / 50));

        List<Answer> puts = workers.stream()
                .map(worker ->
                        worker.follow(worker.muster().callAsync("queue", "q", "put", (Object) new byte[200_000])))
                .toList();
        within(WORKERS * 4 * SECOND, () -> puts.stream().allMatch(Answer::isGiven));
        assertThat(puts).extracting(put -> put.result().status()).containsOnly(expected);
        assertThat(counted(CALLS_PULLED)).isEqualTo(WORKERS);
    }
}
