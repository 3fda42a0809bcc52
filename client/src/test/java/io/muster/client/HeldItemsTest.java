package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rerun receives other items, so a named client makes no numbered change for one. */
class HeldItemsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = threeNodes().clientName("ada").build(cluster);
    private final SharedQueue files = threeNodes().build(cluster).queue("files");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNumberedChangeIsRefusedUntilTheItemHasBeenConfirmed(boolean hasTimeToLive) {
        long lease = receive();
        if (hasTimeToLive) {
            files.renewAsync(lease, Duration.ofSeconds(5));
            cluster.next().answer(true);
        }
        assertRefused(ada.counter("done").incrementAndGetAsync());
        assertRefused(ada.chainAsync(next -> next.counter("done").incrementAndGetAsync()));

        files.confirmAsync(lease);
        cluster.next().answer(true);
        ada.counter("done").incrementAndGetAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("ada#1");
    }

    @Test
    void soItIsInACallback() {
        var done = files.receiveAsync().thenCompose(item -> ada.counter("done").incrementAndGetAsync());
        cluster.next().answer(List.of(7L, "a"));

        assertRefused(done);
    }

    @Test
    void stepsReadsOtherThreadsAndAClientThatIsMadeForTheItemGoOn() {
        receive();

        assertThat(ada.step("a").counter("done").incrementAndGetAsync()).isNotDone();
        assertThat(ada.counter("done").getAsync()).isNotDone();
        var elsewhere = CompletableFuture.supplyAsync(
                ada.counter("other")::incrementAndGetAsync, task -> new Thread(task).start());
        assertThat(elsewhere.join()).isNotDone();
        Muster forItem = threeNodes().clientName("file-a").build(cluster);
        assertThat(forItem.counter("done").incrementAndGetAsync()).isNotDone();
    }

    private long receive() {
        var coming = files.receiveAsync();
        cluster.next().answer(List.of(7L, "a"));
        return coming.join().lease();
    }

    private static void assertRefused(CompletableFuture<?> change) {
        assertThat(change).isCompletedExceptionally();
        assertThatThrownBy(change::join)
                .hasCauseInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("queue 'files'", "a step whose key names the item");
    }
}
