package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group's line of large calls never empties. */
class TotalsBesideBulkTest extends Story {
    private boolean writing = true;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(8 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 4096})
    void aMergeGetsItsTurn(int length) {
        network.limitBulk(10 << 20);
        List.of(a, b, c).forEach(home -> IntStream.range(0, 4).forEach(_ -> write(clientOnlyOf(home))));
        world.runFor(500 * MILLISECOND);
        SimulatedClient merger = clientOnlyOf(a);
        Vector part =
                Vector.of(new SplittableRandom(1).longs(length, 0, 1L << 50).toArray());
        for (int i = 0; i < 3; i++) {
            within(SECOND, merger.call(ModelRequest.of("map", "sums", "merge", "key", part))::isGiven);
        }
        writing = false;
    }

    private void write(SimulatedClient writer) {
        writer.call(ModelRequest.of("value", "model", "set", new byte[300_000])).then(_ -> {
            if (writing) {
                write(writer);
            }
        });
    }
}
