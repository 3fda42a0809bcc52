package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.Operations;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.Vector;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On unequal heaps and nearly full nodes, a finished set equals one run of each task, and no set is aborted. */
class StagedRoomStoriesTest extends TaskStory {
    /** Set by the constructor of the superclass. */
    @SuppressWarnings("NullAway.Init")
    private Setup setup;

    @Override
    Setup setup() {
        setup = super.setup();
        return setup;
    }

    private void limit(Machine machine, long stateBytes) {
        setup.stateBytes(stateBytes);
        restart(machine);
        untilHealthy();
    }

    private long[] stage(Machine through, long batch, int part, List<byte[]> writes) {
        return ((Vector) resultOf(raw(clientOnlyOf(through), "stage", 1, 0, batch, part, writes))
                        .value())
                .elements();
    }

    /** B adds up vectors of this length, and C does not. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartThatIsSentAgainThroughANodeWithAnotherHeapCountsOnce(boolean toSmaller) {
        limit(c, 200 << 20);
        int[] ones = new int[600_000];
        Arrays.fill(ones, 1);
        List<byte[]> part = Collections.nCopies(3, Operations.encode("map", SUM, "merge", "ones", ones));
        SimulatedClient worker = clientOnlyOf(a);
        claim(worker, 1, 0);
        long[] first = stage(a, 0, 0, merging(1));
        stage(toSmaller ? b : c, first[0], 1, part);
        long[] again = stage(toSmaller ? c : b, first[0], 1, part);
        long[] receipts = LongStream.concat(
                        Arrays.stream(first), Arrays.stream(again).skip(1))
                .toArray();
        assertThat(resultOf(raw(worker, "finish", 1, 0, 0, receipts)).isOk()).isTrue();

        int[] total = (int[]) valueOf(worker.muster().map(SUM).getAsync("ones"));
        assertThat(Arrays.stream(total).distinct()).containsExactly(3);
        world.runFor(5 * SECOND);
        assertThat(objectsOnA()).as("the set and the map").isEqualTo(2);
    }
}
