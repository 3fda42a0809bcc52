package io.muster.tools.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Proxies stall one node's bulk connections. Their kernel goes on acknowledging, so TCP shows nothing wrong. */
class StalledLinksIT {
    @Test
    void theNodeGivesWayUntilItsLinksHeal() throws Exception {
        ScenarioReport report = new Suite(Size.SHORT, 1, null)
                .runHere("stalled-links", Hardware.THREE_PROXIED, 0, StalledLinksIT::play);

        assertThat(report.passed()).as(report.toText()).isTrue();
    }

    private static void play(Trial trial) throws IOException {
        Rig rig = trial.rig;
        String address = rig.addresses().getFirst();
        try (Muster client =
                rig.client().addresses(address).preferGivenAddresses().connect()) {
            writeLargeValues(client);
            rig.network().stallBulkOf(address);

            writeLargeValues(client);

            trial.awaitView(
                    Trial.PROGRESS,
                    "the node says that it gives way",
                    view -> view.statuses().values().stream()
                            .anyMatch(status -> status.faultyLinks().givesWay()));
            assertThat(rig.operate("status").output()).contains("not healthy", "but cannot exchange data with");
            rig.heal();
            trial.awaitView(Trial.PROGRESS, "the links heal", view -> !view.hasFaultyLinks());
        }
    }

    private static void writeLargeValues(Muster client) {
        IntStream.range(0, 36)
                .mapToObj(i -> client.value("model-" + i).setAsync(new byte[32 << 10]))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
