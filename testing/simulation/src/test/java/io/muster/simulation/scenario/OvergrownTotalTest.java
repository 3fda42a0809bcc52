package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.pile.Pulls;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Floats that are far apart have an exact sum that is longer than both. They are too large for the history's model. */
@Isolated("It takes much of the heap.")
class OvergrownTotalTest extends CombiningStory {
    private static final int LENGTH = 12_000_000;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 1).queuedBytes(256 << 20).stateBytes(4L << 30);
    }

    @Test
    void aTotalThatWouldFitNoPacketIsDroppedAndItsMembersRunAllTheSame() {
        float[] twice = spread(1);
        float[] once = spread(2);
        assertSum(List.of(twice, once, twice), i -> 2 * twice[i] + once[i]);
        assertThat(counted(MEMBERS_SENT_BACK)).isPositive();
    }

    @Test
    void aTotalWhoseTermsFitAPacketTravelsAsThose() {
        float[] first = spread(1);
        float[] second = spread(2);
        assertSum(List.of(first, second), i -> first[i] + second[i]);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    private void assertSum(List<float[]> terms, IntToDoubleFunction expected) {
        int[] largestPacket = {0};
        network.drop(packet -> {
            largestPacket[0] = Math.max(largestPacket[0], packet.bytes() == null ? 0 : packet.bytes().length);
            return false;
        });
        List<SimulatedClient> workers = workers(terms.size(), this::clientOnlyOf, b);
        world.runFor(SECOND); // Less bulk is let in just after small calls.
        List<Answer> merges = together(() -> workers.stream()
                .map(worker -> worker.follow(
                        worker.muster().callAsync("map", "wide", "merge", "k", terms.get(workers.indexOf(worker)))))
                .toList());
        world.runFor(MILLISECOND / 10); // They have only asked for room, which is granted now.

        assertAllSucceed(together(() -> merges));
        assertThat(largestPacket[0]).isLessThan(Pulls.MOST_ANSWER_BYTES);
        float[] total = (float[]) valueOf(workers.getFirst().muster().readAsync("map", "wide", "get", "k"));
        assertThat(IntStream.range(0, LENGTH)
                        .filter(i -> total[i] != expected.applyAsDouble(i))
                        .findFirst())
                .isEmpty();
    }

    private static float[] spread(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        float[] numbers = new float[LENGTH];
        for (int i = 0; i < LENGTH; i++) {
            numbers[i] = Math.scalb(random.nextFloat(1, 2), -random.nextInt(100));
        }
        return numbers;
    }
}
