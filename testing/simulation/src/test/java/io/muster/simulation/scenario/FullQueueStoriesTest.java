package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Namespace;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A queue has taken all the room that there is. */
class FullQueueStoriesTest extends Story {
    private static final int MIB = 1 << 20;

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3).logBytes(256 << 10).stateBytes(2 * MIB);
    }

    @ParameterizedTest
    @CsvSource({"take,16384", "poll,16384", "receive,16384", "take,300"})
    void fullNodesDrain(String method, int itemBytes) {
        fillAndDrain(cluster.connect("client", null), method, itemBytes);
    }

    @ParameterizedTest
    @CsvSource({"take,16384", "poll,300"})
    void soDoesANamespaceThatIsOverItsQuota(String method, int itemBytes) {
        SimulatedClient driver = cluster.connect("driver", null);
        Answer created = driver.follow(driver.muster().namespaces().createAsync("night", Duration.ofDays(1), MIB));
        fillAndDrain(cluster.connect("client", (Namespace) resultOf(created).value()), method, itemBytes);
    }

    @Test
    void leasesOfSmallItemsKeepNearTheQuotaAndEveryReceiverGetsItsTurn() {
        SimulatedClient client = clientWithQuota();
        int smallItems = 1500;
        List<Answer> receives = receiveOverTheQuota(client, smallItems);
        assertThat(receives).filteredOn(Answer::isGiven).hasSizeBetween(500, 1000);

        for (int confirmed = 0; confirmed < smallItems; confirmed++) {
            within(MINUTE, () -> receives.stream().anyMatch(Answer::isGiven));
            Answer granted =
                    receives.stream().filter(Answer::isGiven).findFirst().orElseThrow();
            receives.remove(granted);
            Object lease = ((List<?>) resultOf(granted).value()).getFirst();
            assertThat(onQueue(client, "confirm", lease)).isEqualTo(ModelResult.ok(true));
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "1", "20"})
    void aTakeFarOverTheQuotaEndsAtItsWaitLimit(int seconds) {
        SimulatedClient client = clientWithQuota();
        receiveOverTheQuota(client, 1500);

        Answer take = client.follow(client.muster().queue("jobs").pollAsync(Duration.ofSeconds(seconds)));
        world.runFor(seconds * 900L * MILLISECOND);
        assertThat(take.isGiven()).isFalse();
        world.runFor(4 * SECOND);
        assertThat(take.isGiven()).isTrue();
        assertThat(resultOf(take).status()).isEqualTo(Status.FULL);
    }

    @Test
    void aHolderKeepsItsItemOnFullNodesAndCanReleaseIt() {
        SimulatedClient client = cluster.connect("client", null);
        fill(client, 16384);
        List<?> grant = (List<?>) onQueue(client, "receive").value();
        fill(client, 300);
        world.runFor(MINUTE);
        assertThat(onQueue(client, "release", grant.getFirst())).isEqualTo(ModelResult.ok(true));
    }

    private SimulatedClient clientWithQuota() {
        SimulatedClient driver = cluster.connect("driver", null);
        Answer created = driver.follow(driver.muster().namespaces().createAsync("night", Duration.ofDays(1), MIB));
        return cluster.connect("client", (Namespace) resultOf(created).value());
    }

    private List<Answer> receiveOverTheQuota(SimulatedClient client, int smallItems) {
        for (int item = 0; item < smallItems; item++) {
            assertThat(onQueue(client, "put", item).status()).isEqualTo(Status.OK);
        }
        fill(client, 16384);

        List<Answer> receives = new ArrayList<>();
        while (receives.size() < smallItems) {
            receives.add(client.follow(client.muster().callAsync("queue", "jobs", "receive", 3_600_000)));
            world.runFor(2 * MILLISECOND);
        }
        world.runFor(MINUTE);
        return receives;
    }

    private void fillAndDrain(SimulatedClient client, String method, int itemBytes) {
        int items = fill(client, itemBytes);
        assertThat(items).isPositive();
        for (int item = 0; item < items; item++) {
            ModelResult taken = onQueue(client, method);
            assertThat(taken.status()).as("item %d of %d", item, items).isEqualTo(Status.OK);
            if (taken.value() instanceof List<?> grant) {
                assertThat(onQueue(client, "confirm", grant.getFirst())).isEqualTo(ModelResult.ok(true));
            }
        }
        assertThat(onQueue(client, "size")).isEqualTo(ModelResult.ok(0));
    }

    /** Ends when a put is refused even after the offers of room have settled. */
    private int fill(SimulatedClient client, int itemBytes) {
        int items = 0;
        for (int refusals = 0; refusals < 2; ) {
            Status status =
                    onQueue(client, "put", items + "x".repeat(itemBytes)).status();
            assertThat(status).isIn(Status.OK, Status.FULL);
            items += status == Status.OK ? 1 : 0;
            refusals = status == Status.OK ? 0 : refusals + 1;
            world.runFor(refusals * SECOND);
        }
        return items;
    }

    private ModelResult onQueue(SimulatedClient client, String method, Object... arguments) {
        return resultOf(client.follow(client.muster().callAsync("queue", "jobs", method, arguments)));
    }
}
