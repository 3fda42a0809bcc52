package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Payload;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import org.junit.jupiter.api.Test;

/** When a log of large values is worth a snapshot. */
class BulkLogStoriesTest extends Story {
    private static final long LIMIT = 2 << 20;
    private static final long LIMIT_FOR_BULK = 6 * LIMIT;
    private static final int MANY = 16;

    private final SimulatedClient client = clientOnlyOf(a);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(LIMIT, LIMIT_FOR_BULK).segmentBytes(64 << 10);
    }

    @Test
    void aLargeStateIsSavedOnlyAfterSeveralRoundsAndItsLogIsFreedAtRest() {
        assertThat(longestLogOf(MANY, Payload.BULK_BYTES)).isBetween(LIMIT_FOR_BULK / 4, LIMIT_FOR_BULK / 3);

        within(10 * SECOND, () -> b.running().store().logBytes() < LIMIT / 2);
    }

    @Test
    void theLimitForBulkHoldsWhenSixRoundsWouldPassIt() {
        assertThat(longestLogOf(4 * MANY, Payload.BULK_BYTES, 3 * LIMIT_FOR_BULK))
                .isBetween(LIMIT, LIMIT_FOR_BULK);
    }

    @Test
    void aSmallStateKeepsToTheUsualLimit() {
        assertThat(longestLogOf(1, Payload.BULK_BYTES)).isLessThan(LIMIT / 2);
    }

    @Test
    void soDoSmallCalls() {
        assertThat(longestLogOf(MANY, Payload.BULK_BYTES / 2)).isLessThan(LIMIT);
    }

    @Test
    void soDoesANodeWithASmallDisk() {
        b.drive().disk().setCapacity(16 * LIMIT);

        assertThat(longestLogOf(MANY, Payload.BULK_BYTES)).isLessThan(LIMIT_FOR_BULK / 4);
    }

    private long longestLogOf(int values, int valueBytes) {
        return longestLogOf(values, valueBytes, 4 * LIMIT);
    }

    private long longestLogOf(int values, int valueBytes, long writtenBytes) {
        long longest = 0;
        for (long i = 0; i < writtenBytes / valueBytes; i++) {
            resultOf(client.call(ModelRequest.of("value", "model" + i % values, "set", "x".repeat(valueBytes))));
            world.runFor(20 * MILLISECOND);
            longest = Math.max(longest, b.running().store().logBytes());
        }
        return longest;
    }
}
