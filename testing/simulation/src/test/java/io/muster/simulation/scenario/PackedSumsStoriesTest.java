package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.protocol.Status;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

@AlsoOnLimitedLinks
class PackedSumsStoriesTest extends CombiningStory {
    private static final int LENGTH = 200_000;

    @Test
    void countsThatOutgrowTheirTypeOnTheWayAreRefusedOneByOneAndNeverAtTheRead() {
        int third = Integer.MAX_VALUE / 3;
        int[] counts = new int[LENGTH];
        Arrays.fill(counts, 0, 2000, 1); // A shorter call would not be added up on its way.
        counts[LENGTH - 1] = third;
        var workers = workers(4, this::clientOnlyOf, a, b, c);

        var merges = together(() -> workers.stream()
                .map(worker -> worker.follow(worker.muster().callAsync("map", "stats", "merge", "k", counts)))
                .toList());

        assertThat(merges)
                .map(merge -> resultOf(merge).status())
                .containsOnly(Status.OK, Status.OVERFLOW)
                .filteredOn(Status.OK::equals)
                .hasSize(3);
        assertThat(counted(PathEvent.MEMBERS_SENT_BACK)).isPositive();
        assertThat((int[]) valueOf(workers.getFirst().muster().map("stats").getAsync("k")))
                .startsWith(3)
                .endsWith(3 * third);
    }
}
