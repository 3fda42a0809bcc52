package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_PULLED;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six workers are dealt in turn to three homes that hold no replica. A round takes a second. */
class PledgeStoriesTest extends PileStory {
    private static final int WORKERS = 6;
    private static final String NO_MERGE = "";
    private static final double[] GRADIENT =
            new SplittableRandom(1).doubles(BYTES / Double.BYTES).toArray();

    private final List<SimulatedClient> workers = IntStream.range(0, WORKERS)
            .mapToObj(worker -> clientNamed("worker-" + worker, cluster.machineOf(3 + worker % 3)))
            .toList();

    private final List<CompletableFuture<?>> arrivals = new ArrayList<>();

    @Override
    Setup setup() {
        return new Setup(6).groups(1, 3);
    }

    @Test
    void totalsOfThisSizeTakeNoTripToBePulled() {
        round(NO_MERGE, NO_MERGE, NO_MERGE, NO_MERGE, NO_MERGE, NO_MERGE);

        assertThat(round("all", "all", "all", "all", "all", "all")).isOne();
        assertThat(counted(COMBINED_CALLS_PULLED)).isZero();
    }

    @Test
    void aHomeIsAwaitedBeforeItHasAnyPileAndForKeysThatItNeverGets() {
        twoUsualRounds();
        long before = counted(COMBINED_CALLS_ADDED_AT_PRIMARY);

        List.of(0, 3, 1).forEach(worker -> arrive(worker, "shared"));
        arrive(4, "early");
        arrive(2, "shared");
        arrive(5, "late");
        endRound();

        assertThat(counted(COMBINED_CALLS_ADDED_AT_PRIMARY) - before).isEqualTo(2);
    }

    @Test
    void aHomeWhoseWorkersStopMergingHoldsUpNobody() {
        twoUsualRounds();

        for (int round = 0; round < 2; round++) {
            assertThat(round("all", "all", NO_MERGE, "all", "all", NO_MERGE)).isOne();
        }
    }

    @Test
    void aHomeThatFallsSilentIsAwaitedForAQuarterOfARound() {
        twoUsualRounds();
        long before = totalsLogged();
        Runnable resume = cluster.machineOf(5).pause();

        List.of(0, 1, 3, 4).forEach(worker -> arrive(worker, "all"));
        world.runFor(200 * MILLISECOND);
        assertThat(totalsLogged()).isEqualTo(before);
        world.runFor(250 * MILLISECOND);
        assertThat(totalsLogged()).isEqualTo(before + 1);

        resume.run();
        List.of(2, 5).forEach(worker -> arrive(worker, "all"));
        arrivals.forEach(this::valueOf);
    }

    @Test
    void totalsThatTakeSecondsOnTheirLinkAreSentOnce() {
        twoUsualRounds();
        network.limitBulk(BYTES);

        IntStream.range(0, WORKERS).forEach(worker -> arrive(worker, "key " + worker / 3));

        within(20_000 * MILLISECOND, () -> arrivals.stream().allMatch(CompletableFuture::isDone));
        arrivals.forEach(this::valueOf);
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
    }

    private void twoUsualRounds() {
        for (int round = 0; round < 2; round++) {
            round("all", "all", "all", "all", "all", "all");
        }
    }

    /** Takes each worker's key, and returns how many totals were logged. */
    private long round(String... keys) {
        long before = totalsLogged();
        IntStream.range(0, WORKERS).forEach(worker -> arrive(worker, keys[worker]));
        endRound();
        return totalsLogged() - before;
    }

    private void arrive(int worker, String key) {
        arrivals.add(workers.get(worker).muster().chainAsync(next -> {
            if (!key.equals(NO_MERGE)) {
                next.map("stats").mergeAsync(key, GRADIENT);
            }
            return next.barrier("step", WORKERS).awaitAsync();
        }));
        world.runFor(10 * MILLISECOND);
    }

    private void endRound() {
        within(30 * MILLISECOND, () -> arrivals.stream().allMatch(CompletableFuture::isDone));
        arrivals.forEach(this::valueOf);
        arrivals.clear();
        world.runFor(1000 * MILLISECOND);
    }
}
