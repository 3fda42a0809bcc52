package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.protocol.SparseLongs;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two workers on each of two homes merge long vectors that are nearly all zeros. */
@AlsoOnLimitedLinks
class OmittedZerosStoriesTest extends CombiningStory {
    private static final int BLOCK = 65_536;

    /** A shorter call would not be added up on its way. */
    private static final int NONZEROS = 2000;

    private final List<SimulatedClient> workers = workers(2, this::clientOnlyOf, b, c);

    /** All workers have the first block. Each has one more, which the others leave out. */
    @ParameterizedTest
    @CsvSource({"min, 7", "max, -7"})
    void theyCountInMinAndMax(String how, long value) {
        long[] shared = new long[6 * BLOCK];
        Arrays.fill(shared, 0, NONZEROS, value);
        IntFunction<Object> vectorOf = worker -> {
            long[] vector = shared.clone();
            vector[(worker + 1) * BLOCK] = value;
            return vector;
        };
        valueOf(clientOf(a).muster().map("stats").setAsync("k", vectorOf.apply(workers.size())));

        assertAllSucceed(merge(how, vectorOf));
        assertThat(counted(PathEvent.CALLS_COMBINED)).isEqualTo(workers.size());
        assertThat(total()).isEqualTo(shared);
    }

    @Test
    void aFewBytesThatClaimAHugeShapeStayFewInPilesOnLinksAndInTheState() {
        int length = 2_000_000;
        long few = (long) length * Long.BYTES / 16;
        int[] places =
                IntStream.range(0, NONZEROS).map(i -> i * (length / NONZEROS)).toArray();
        network.uplinks().limit(few);

        List<Answer> merges = merge("sum", _ -> new SparseLongs(length, places, WaveStory.wide(1, NONZEROS)));
        long[] mostPiled = {0};
        world.runUntil(
                () -> {
                    mostPiled[0] = Math.max(mostPiled[0], c.running().node().pileBytes());
                    return merges.stream().allMatch(Answer::isGiven);
                },
                SECOND);

        assertAllSucceed(merges);
        assertThat(mostPiled[0]).isBetween(1L, few);
        assertThat(bytesOn(a)).isLessThan(few);
        assertThat(Arrays.stream(total()).filter(each -> each != 0).toArray()).isEqualTo(WaveStory.wide(4, NONZEROS));
        assertThat(network.uplinks().bytesMovedBy(a)).isLessThan(few);
    }

    private List<Answer> merge(String how, IntFunction<Object> vectorOf) {
        return together(() -> IntStream.range(0, workers.size())
                .mapToObj(i -> workers.get(i)
                        .follow(workers.get(i)
                                .muster()
                                .callAsync("map", "stats", "merge", "k", vectorOf.apply(i), how)))
                .toList());
    }

    private long[] total() {
        return valueOf(workers.getFirst().muster().map("stats").getLongsAsync("k"));
    }
}
