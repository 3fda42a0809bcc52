package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls that take room which nothing has granted them. */
class KnownRoomBugsTest extends Story {
    private static final long LIMIT_BYTES = 4 << 20;

    private final Muster muster = clientOf(a).muster();

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).stateBytes(LIMIT_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "a queue's only loan passes however full the node is, and its items are charged afterwards",
            withExceptions = AssertionError.class)
    void leasesOnManyQueuesKeepANodeNearItsLimit() {
        List<Integer> items = IntStream.range(0, 2000).boxed().toList();
        int queues = 0;
        while (bytesOn(a) < LIMIT_BYTES * 3 / 4) {
            valueOf(muster.queue("queue-" + queues++).putAllAsync(items));
        }

        for (int queue = 0; queue < queues; queue++) {
            resultOf(send(muster.awaitAsync("queue", "queue-" + queue, "receive-many", items.size())));
        }

        assertThat(bytesOn(a)).isLessThan(LIMIT_BYTES * 14 / 10);
    }

    private Answer send(CompletableFuture<?> call) {
        return cluster.liveClients().getFirst().follow(call);
    }
}
