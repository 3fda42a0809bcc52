package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Machine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clients that were not told the cluster's id, with addresses that their home's map does not list as they are. */
class MemberAddressStoriesTest extends Story {
    @Test
    void aNodeThatHasJustMovedCountsAtItsNewAddressAndAtAllItsOldOnes() {
        Machine last = a;
        for (int moves = 1; moves <= 3; moves++) {
            last.abandon();
            last = cluster.copyToNewMachine(last);
            CompletableFuture<Long> add = addThrough(a.address(), b.address(), last.address());
            world.runFor(500 * MILLISECOND);
            last.start();

            within(MINUTE, add::isDone);
            assertThat(add).isCompletedWithValue((long) moves);
            untilHealthy();
        }
    }

    @Test
    void soDoesOneThatHasLeft() {
        Machine newcomer = replaceEveryNode().getFirst();
        untilFoundersHaveLeft();

        CompletableFuture<Long> add = addThrough(a.address(), newcomer.address());

        within(MINUTE, add::isDone);
        assertThat(add).isCompletedWithValue(1L);
    }

    @Test
    void anAddressThatWasNeverAMembersIsRefused() {
        CompletableFuture<Long> add = addThrough(a.address(), "elsewhere:7400");

        within(MINUTE, add::isDone);
        assertThat(add.exceptionNow())
                .hasMessageContaining("elsewhere:7400 is not the address of a member")
                .hasMessageEndingWith(a.clusterId() + "@" + a.address() + ",elsewhere:7400");
    }

    private CompletableFuture<Long> addThrough(String... addresses) {
        Muster.Builder builder = Muster.builder().addresses(List.of(addresses));
        return cluster.connect("client", builder, null)
                .muster()
                .counter("trees")
                .addAndGetAsync(1);
    }
}
