package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Payload;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import org.junit.jupiter.api.Test;

/** When a log of large values is worth a snapshot. */
class BulkLogStoriesTest extends Story {
    private static final long LIMIT = 2 << 20;
    private static final long MORE_FOR_BULK = LIMIT / 2;

    private final SimulatedClient client = clientOnlyOf(a);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(LIMIT, MORE_FOR_BULK).segmentBytes(64 << 10);
    }

    @Test
    void bulkIsLoggedForLongerThanSmallCallsBeforeItIsSaved() {
        assertThat(longestLogOf(2 * LIMIT, Payload.BULK_BYTES / 2)).isLessThan(LIMIT / 2);
        assertThat(longestLogOf(2 * LIMIT, Payload.BULK_BYTES)).isBetween(MORE_FOR_BULK, MORE_FOR_BULK + LIMIT / 4);
    }

    @Test
    void valuesThatAreSoonReplacedAreNotSavedAndTheirLogIsFreedAtRest() {
        long savesBefore = timesReached(Moment.SNAPSHOT_BEGUN);
        longestLogOf(MORE_FOR_BULK, Payload.BULK_BYTES);
        assertThat(timesReached(Moment.SNAPSHOT_BEGUN)).isEqualTo(savesBefore);

        within(10 * SECOND, () -> b.running().store().logBytes() < Payload.BULK_BYTES);
    }

    private long longestLogOf(long bytes, int valueBytes) {
        long longest = 0;
        for (long written = 0; written < bytes; written += valueBytes) {
            resultOf(client.call(ModelRequest.of("value", "model", "set", "x".repeat(valueBytes))));
            world.runFor(20 * MILLISECOND);
            longest = Math.max(longest, b.running().store().logBytes());
        }
        return longest;
    }
}
