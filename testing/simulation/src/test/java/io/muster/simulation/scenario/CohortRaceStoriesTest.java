package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something overtakes the calls that a home makes for its cohort. */
@AlsoOnLimitedLinks
class CohortRaceStoriesTest extends RoundStory {
    private static final int WORKERS = 6;

    private final Machine primary = primaryOf(FIRST_MAP);
    private final Machine home = primaryOf(BARRIER);

    /** Its connection stays open, so its home does not know that the total will be stale. */
    @Test
    void aFrozenRunsHeldMergeCountsOnceBesideItsTwinsAndBothGetOneAnswer() {
        network.uplinks().limit(4 << 20);
        List<SimulatedClient> workers = IntStream.range(0, WORKERS)
                .mapToObj(worker -> clientNamed("worker-" + worker, home))
                .toList();
        for (int round = 0; round < 2; round++) {
            world.runFor(5 * SECOND); // After a long round, a cohort is waited for longest.
            begin(workers).forEach(this::valueOf);
        }
        List<CompletableFuture<Release>> rounds = new ArrayList<>(begin(workers.subList(0, WORKERS - 1)));
        world.runFor(2 * MILLISECOND);
        workers.get(2).process().pause();

        SimulatedClient twin = clientNamed("worker-2", primary);
        valueOf(roundOf(twin));
        valueOf(roundOf(twin));
        CompletableFuture<Release> ofTwin = roundOf(twin);
        world.runFor(20 * MILLISECOND);
        assertThat(totalOf(FIRST_MAP)).as("only the twin's has counted").isEqualTo(2 * WORKERS + 1);

        rounds.add(roundOf(workers.getLast()));
        Release release = valueOf(ofTwin);
        workers.get(2).process().resume();
        assertThat(valueOf(rounds.get(2))).isEqualTo(release);
        assertThat(rounds).map(this::valueOf).doesNotHaveDuplicates().allMatch(each -> each.total() == 3 * WORKERS);
        assertThat(totalOf(SECOND_MAP)).isEqualTo(3 * WORKERS);
        assertThat(counted(PathEvent.MEMBERS_SENT_BACK))
                .as("each held merge comes again once at most")
                .isLessThanOrEqualTo(2 * (WORKERS - 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 512, 100_000})
    void aReadAfterAnAcknowledgedMergeDoesNotJoinTheCohortsEarlierOne(int length) {
        List<SimulatedClient> readers = workers(WORKERS, this::clientOnlyOf, home);
        var stats = clientOnlyOf(primary).muster().map(FIRST_MAP);
        valueOf(stats.mergeAsync("sums", WaveStory.wide(1, length)));
        network.uplinks().limit(100 << 20);

        Cut replies = network.hold(oneWay(primary, home));
        var early = readers.stream().skip(1).map(CohortRaceStoriesTest::read).toList();
        world.runFor(10 * MILLISECOND);
        valueOf(stats.mergeAsync("sums", WaveStory.wide(1, length)));
        CompletableFuture<long[]> late = read(readers.getFirst());
        world.runFor(10 * MILLISECOND);
        assertThat(early).noneMatch(CompletableFuture::isDone);
        replies.heal();

        assertThat(valueOf(late)).isEqualTo(WaveStory.wide(2, length));
        assertThat(early).as("some ran before the merge").anyMatch(read -> valueOf(read)[0] < valueOf(late)[0]);
    }

    private static CompletableFuture<long[]> read(SimulatedClient reader) {
        return reader.muster().map(FIRST_MAP).getLongsAsync("sums");
    }

    private static List<CompletableFuture<Release>> begin(List<SimulatedClient> workers) {
        return workers.stream().map(CohortRaceStoriesTest::roundOf).toList();
    }

    private static CompletableFuture<Release> roundOf(SimulatedClient worker) {
        return round(worker.muster(), WORKERS, histogramOf(0));
    }
}
