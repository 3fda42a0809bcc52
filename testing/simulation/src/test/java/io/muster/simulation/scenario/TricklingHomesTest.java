package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of ten homes has one worker, who comes just before the primary would give up on the rest. */
class TricklingHomesTest extends PileStory {
    private static final int HOMES = 10;

    @Override
    Setup setup() {
        return new Setup(HOMES).groups(1, 3);
    }

    @Test
    void theFirstHomesTotalWaitsForAboutASecond() {
        long[] vector = bulk(1).elements();
        Muster reader = clientOnlyOf(a).muster();
        List<Muster> workers = IntStream.range(0, HOMES)
                .mapToObj(home ->
                        clientNamed("worker-" + home, cluster.machineOf(home)).muster())
                .toList();
        List<Long> mergesSeen = new ArrayList<>();

        for (int step = 0; step < 3 * HOMES; step++) {
            var _ = workers.get(step % HOMES).chainAsync(next -> {
                next.map("stats").mergeAsync("sums", vector);
                return next.barrier("step", HOMES).awaitAsync();
            });
            world.runFor(200 * MILLISECOND);
            mergesSeen.add(valueOf(reader.map("stats").getLongsAsync("sums"))[0] / vector[0]);
        }

        assertThat(mergesSeen.get(2 * HOMES + 3)).isEqualTo(2 * HOMES);
        assertThat(mergesSeen.get(2 * HOMES + 5)).isGreaterThan(2 * HOMES);
        assertThat(mergesSeen.getLast()).isEqualTo(3 * HOMES);
    }
}
