package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.DidNotHappenException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RefusedRepeatTest extends Story {
    private static final int MIB = 1 << 20;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).segmentBytes(MIB / 8).diskReserveBytes(4 * MIB);
    }

    @Test
    void aClosedClientDoesNotDenyAnArrivalThatCounts() {
        SimulatedClient ada = clientOnlyOf(a);
        assertUnknown(gather(ada, 0), Status.WAIT_LIMIT);
        ada.muster().close();
        world.runFor(5 * SECOND);

        assertThat(gather(ada, 0).exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
        assertThat(gather(ada, 1).exceptionNow()).isInstanceOf(DidNotHappenException.class);
    }

    @Test
    void anArrivalWhoseRepeatMeetsAFullDiskIsSaidToBeUnknownAndStillCounts() {
        SimulatedClient ada = clientOnlyOf(a);
        assertUnknown(gather(ada, 0), Status.WAIT_LIMIT);
        c.drive().disk().setCapacity(c.drive().disk().usedBytes() + MIB / 4);
        world.runFor(SECOND);

        assertUnknown(gather(ada, 0), Status.FULL);

        c.drive().disk().setCapacity(1024 * MIB);
        world.runFor(SECOND);
        assertThat(gather(clientOnlyOf(b), 1)).isCompleted();
        assertThat(gather(ada, 0)).isCompleted();
    }

    private CompletableFuture<?> gather(SimulatedClient client, int party) {
        CompletableFuture<?> call = client.muster()
                .withWaitLimit(Duration.ofMillis(26))
                .awaitAsync(
                        "allreduce",
                        "model",
                        "allgather",
                        2,
                        party,
                        3,
                        LongStream.range(0, 400).toArray());
        within(SECOND, call::isDone);
        return call;
    }

    private static void assertUnknown(CompletableFuture<?> call, Status status) {
        assertThat(call.exceptionNow())
                .isInstanceOfSatisfying(
                        OutcomeUnknownException.class,
                        told -> assertThat(told.status()).isEqualTo(status));
    }
}
