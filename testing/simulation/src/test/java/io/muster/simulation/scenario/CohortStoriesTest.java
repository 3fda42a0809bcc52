package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_SENT;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Named workers on one node merge, meet and read in a chain. Each story begins when a first round has released them. */
@AlsoOnLimitedLinks
class CohortStoriesTest extends CombiningStory {
    private static final int WORKERS = 8;
    private static final long[] ONES = LongStream.generate(() -> 1).limit(512).toArray();

    private final List<Muster> workers = new ArrayList<>();

    private long totalsBefore;

    @BeforeEach
    void makeAFirstRound() {
        for (int worker = 0; worker < WORKERS; worker++) {
            workers.add(namedOn(b, worker).muster());
        }
        assertAllRead(workers.stream().map(CohortStoriesTest::round).toList(), WORKERS);
        world.runFor(400 * MILLISECOND); // The workers compute.
        totalsBefore = counted(COMBINED_CALLS_SENT);
    }

    @Test
    void workersThatComeOneAfterAnotherMakeOneTotal() {
        assertAllRead(comeSlowly(workers), 2 * WORKERS);
        assertThat(counted(COMBINED_CALLS_SENT) - totalsBefore).isEqualTo(1);
    }

    @Test
    void aMergeThatNoWaitFollowsIsNotHeld() {
        CompletableFuture<?> merge = workers.getFirst().map("stats").mergeAsync("sums", ONES);
        within(10 * MILLISECOND, merge::isDone);
    }

    @Test
    void aShortWaitLimitIsNotPutOff() {
        CompletableFuture<long[]> round = round(workers.getFirst().withWaitLimit(Duration.ofMillis(5)));
        within(20 * MILLISECOND, round::isCompletedExceptionally);
        assertThat(round.exceptionNow())
                .isInstanceOfSatisfying(
                        MusterException.class, e -> assertThat(e.status()).isEqualTo(Status.WAIT_LIMIT));
    }

    @Test
    void aContributionsShortWaitLimitIsNotPutOff() {
        Muster hasty = workers.getFirst().withWaitLimit(Duration.ofMillis(5));
        CompletableFuture<long[]> total = hasty.allreduce("sums", WORKERS).reduceAsync(0, 0, ONES);
        within(20 * MILLISECOND, total::isCompletedExceptionally);
    }

    @Test
    void aShortWaitLimitPassesBetweenTheNodesTicks() {
        Muster hasty = clientOnlyOf(a).muster().withWaitLimit(Duration.ofMillis(5));
        valueOf(hasty.counter("connected").getAsync());
        for (int phase = 0; phase < 10; phase++) {
            world.runFor(phase * MILLISECOND);
            within(15 * MILLISECOND, hasty.barrier("alone", 2).awaitAsync()::isCompletedExceptionally);
        }
    }

    @Test
    void aWaitThatWasGivenUpIsNotWaitedForInTheNextRound() {
        Muster hasty = namedOn(b, WORKERS).muster().withWaitLimit(Duration.ofMillis(5));
        CompletableFuture<?> wait = hasty.barrier("step", WORKERS).awaitAsync();
        within(100 * MILLISECOND, wait::isCompletedExceptionally);
        assertAllRead(comeSlowly(workers), 2 * WORKERS);
        world.runFor(400 * MILLISECOND);

        long totals = counted(COMBINED_CALLS_SENT);
        comeSlowly(workers);
        assertThat(counted(COMBINED_CALLS_SENT) - totals).isEqualTo(1);
    }

    @Test
    void aWorkerThatHasClosedIsNotWaitedFor() {
        workers.getLast().close();
        comeSlowly(workers.subList(0, WORKERS - 1));
        world.runFor(2 * MILLISECOND);
        assertThat(counted(COMBINED_CALLS_SENT) - totalsBefore).isEqualTo(1);
    }

    @Test
    void workersThatEachWaitToSeeTheLastOnesMergeLoseLittleTime() {
        Muster observer = clientOnlyOf(c).muster();
        List<CompletableFuture<long[]>> rounds = new ArrayList<>();
        long began = world.now();
        for (Muster worker : workers) {
            rounds.add(round(worker));
            while (valueOf(observer.map("stats").getLongsAsync("sums"))[0] < WORKERS + rounds.size()) {
                assertThat(world.now() - began).isLessThan(120 * MILLISECOND);
            }
        }
        assertAllRead(rounds, 2 * WORKERS);
    }

    @Test
    void aHeldWorkerAndItsTwinOnAnotherNodeCountOnce() {
        List<CompletableFuture<long[]>> rounds = comeSlowly(workers.subList(0, WORKERS - 1));
        Muster twin = namedOn(c, 0).muster();
        assertAllRead(List.of(round(twin)), WORKERS);
        rounds.add(round(twin));
        world.runFor(5 * MILLISECOND);
        rounds.add(round(workers.getLast()));

        assertAllRead(rounds, 2 * WORKERS);
    }

    @Test
    void heldWorkersWhoseNodeDiesGoOnElsewhere() {
        List<CompletableFuture<long[]>> rounds = comeSlowly(workers.subList(0, WORKERS - 1));
        assertThat(counted(COMBINED_CALLS_SENT)).isEqualTo(totalsBefore);
        b.crash();
        rounds.add(round(workers.getLast()));

        assertAllRead(rounds, 2 * WORKERS);
    }

    private SimulatedClient namedOn(Machine home, int worker) {
        return cluster.connect(
                "worker",
                cluster.builder()
                        .addresses(home.address())
                        .preferGivenAddresses()
                        .clientName("worker-" + worker),
                null);
    }

    private List<CompletableFuture<long[]>> comeSlowly(List<Muster> some) {
        List<CompletableFuture<long[]>> rounds = new ArrayList<>();
        for (Muster worker : some) {
            rounds.add(round(worker));
            world.runFor(3 * MILLISECOND);
        }
        return rounds;
    }

    private static CompletableFuture<long[]> round(Muster worker) {
        return worker.chainAsync(next -> {
            next.map("stats").mergeAsync("sums", ONES);
            next.barrier("step", WORKERS).awaitAsync();
            return next.map("stats").getLongsAsync("sums");
        });
    }

    private void assertAllRead(List<CompletableFuture<long[]>> rounds, long merges) {
        rounds.forEach(round -> assertThat(valueOf(round)).containsOnly(merges));
    }
}
