package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.MusterException;
import io.muster.node.status.PathEvent;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in the middle of a round whose calls travel in totals and lists. Each story begins when a first round has ended. */
@AlsoOnLimitedLinks
class RoundStoriesTest extends RoundStory {
    private static final int WORKERS = 12;

    /** A node logs no fewer entries in a round. */
    private static final int ENTRIES = 12;

    private final List<SimulatedClient> workers = new ArrayList<>();
    private final Map<SimulatedClient, long[]> histograms = new HashMap<>();
    private List<Release> first = List.of();

    @BeforeEach
    void makeAFirstRound() {
        for (int worker = 0; worker < WORKERS; worker++) {
            workers.add(start(worker, homeOf(worker)));
        }
        first = assertExact(1, begin(workers));
        world.runFor(400 * MILLISECOND); // The workers compute.
    }

    static Stream<Arguments> nodesAndEntries() {
        return IntStream.range(0, 3)
                .boxed()
                .flatMap(node -> IntStream.rangeClosed(1, ENTRIES).mapToObj(entry -> Arguments.of(node, entry)));
    }

    /** Each node is the home of some workers, and the primary of one group. */
    @ParameterizedTest
    @MethodSource("nodesAndEntries")
    void aNodeDiesWithTheRoundHalfLogged(int node, int entries) {
        Machine victim = cluster.machineOf(node);
        int[] logged = {0};
        cluster.onMoment((where, what) -> logged[0] += where.equals(victim) && what == Moment.ENTRY_LOGGED ? 1 : 0);
        List<CompletableFuture<Release>> rounds = begin(workers);
        assertThat(world.runUntil(() -> logged[0] >= entries, 200 * MILLISECOND))
                .isTrue();
        assertThat(rounds).anyMatch(round -> !round.isDone());

        victim.cutPower();
        List<Release> second = assertExact(2, rounds);
        victim.start();
        untilHealthy();

        List<SimulatedClient> reruns =
                IntStream.range(0, WORKERS).mapToObj(this::runAgain).toList();
        assertThat(assertExact(2, begin(reruns))).isEqualTo(second);
        assertExact(3, begin(reruns));
    }

    @Test
    void aWorkerThatDiesBetweenItsMergesHasOnlyTheSecondMadeByItsRerun() {
        Machine slow = primaryOf(SECOND_MAP);
        int worker = primaryOf(BARRIER).id();
        slow.pause();
        roundOf(workers.get(worker));
        until(primaryOf(FIRST_MAP), Moment.ENTRY_LOGGED);
        world.runFor(60 * MILLISECOND);

        workers.get(worker).kill();
        restart(homeOf(worker));
        restart(slow);
        untilHealthy();
        assertThat(List.of(totalOf(FIRST_MAP), totalOf(SECOND_MAP))).containsExactly(WORKERS + 1L, (long) WORKERS);

        workers.set(worker, runAgain(worker));
        assertExact(2, begin(workers));
    }

    @Test
    void aDeadWorkersTotalsGoBeforeItsRerunCanSpoilThem() {
        world.runFor(5000 * MILLISECOND); // After a long round, a cohort is waited for longest.
        assertExact(2, begin(workers));
        List<CompletableFuture<Release>> rounds = begin(workers.subList(0, WORKERS - 3));
        world.runFor(MILLISECOND);

        workers.getFirst().kill();
        world.runFor(100 * MILLISECOND);
        SimulatedClient rerun = runAgain(0);
        valueOf(roundOf(rerun));
        rounds.set(0, roundOf(rerun));
        world.runFor(50 * MILLISECOND);

        rounds.addAll(begin(workers.subList(WORKERS - 3, WORKERS)));
        assertExact(3, rounds);
        assertThat(counted(PathEvent.MEMBERS_SENT_BACK)).isZero();
    }

    /** If it did, that home's workers would be two cohorts in the next round, with totals of their own. */
    @Test
    void aRerunsOldArrivalDoesNotReleaseTheCohortThatIsGathering() {
        List<CompletableFuture<Release>> rounds = begin(workers.subList(0, WORKERS / 2));
        world.runFor(300 * MILLISECOND);
        runAgain(WORKERS - 1);
        rounds.addAll(begin(workers.subList(WORKERS / 2, WORKERS)));
        assertExact(2, rounds);

        world.runFor(400 * MILLISECOND);
        long before = counted(PathEvent.COMBINED_CALLS_SENT);
        assertExact(3, begin(workers));
        assertThat(counted(PathEvent.COMBINED_CALLS_SENT) - before)
                .as("two keys from three homes")
                .isEqualTo(6);
    }

    /** Whichever run's merges count, the others in their totals count once, and the other run is told that it differs. */
    @Test
    void aRerunThatSendsOtherSumsIsNotTakenForTheMemberOfAHeldTotal() {
        SimulatedClient rerun = runAgain(0);
        List<CompletableFuture<Release>> rounds = begin(workers.subList(0, WORKERS - 3));
        world.runFor(MILLISECOND);
        CompletableFuture<Release> other = round(
                rerun.muster(),
                WORKERS,
                LongStream.of(histogramOf(0)).map(one -> 100).toArray());
        assertThat(totalOf(FIRST_MAP)).as("the totals are held").isEqualTo(WORKERS);
        world.runFor(200 * MILLISECOND);

        rounds.addAll(begin(workers.subList(WORKERS - 3, WORKERS)));
        within(5000 * MILLISECOND, () -> other.isDone() && rounds.getFirst().isDone());
        boolean rerunCounts = !other.isCompletedExceptionally();
        assertRefused(rerunCounts ? rounds.set(0, other) : other, Status.DIVERGED);
        long total = 2 * WORKERS + (rerunCounts ? 99L : 0);
        assertThat(rounds).allMatch(round -> valueOf(round).total() == total);
        assertThat(totalOf(SECOND_MAP)).isEqualTo(total);
    }

    /** The rerun has seen that the first run made no such call, and has used its number for another. */
    @Test
    void aHeldMergeWhoseRunHasLostItsTurnIsLeftOutOfItsTotal() {
        SimulatedClient rerun = runAgain(0);
        List<CompletableFuture<Release>> rounds = begin(List.of(workers.get(3), workers.get(0), workers.get(6)));
        world.runFor(MILLISECOND);
        CompletableFuture<Long> other =
                rerun.muster().counter(BARRIER + "-other").incrementAndGetAsync();
        assertThat(valueOf(other)).isEqualTo(1);

        assertThat(totalOf(FIRST_MAP)).as("the totals are held").isEqualTo(WORKERS);
        within(5000 * MILLISECOND, rounds.get(1)::isDone);
        assertRefused(rounds.get(1), Status.DIVERGED);
        world.runFor(200 * MILLISECOND);
        assertThat(List.of(totalOf(FIRST_MAP), totalOf(SECOND_MAP))).containsOnly(WORKERS + 2L);
    }

    /** The first run does not know of its twin, so its arrival travels in its node's list like any other. */
    @Test
    void aListsMemberWhoseTwinHasArrivedIsNotCountedAgain() {
        CompletableFuture<?> ofTwin =
                runAgain(3).muster().barrier(BARRIER, WORKERS).awaitAsync();
        world.runFor(200 * MILLISECOND);

        List<CompletableFuture<?>> waits = inLists(
                WORKERS - 1,
                worker -> workers.get(worker).muster().barrier(BARRIER, WORKERS).awaitAsync());
        waits.add(ofTwin);
        assertThat(waits).noneMatch(CompletableFuture::isDone);

        Object round =
                valueOf(workers.getLast().muster().barrier(BARRIER, WORKERS).awaitAsync());
        assertThat(waits).allMatch(wait -> round.equals(valueOf(wait)));
    }

    @Test
    void oneMembersLimitWithdrawsOnlyThatMember() {
        List<CompletableFuture<?>> waits = inLists(
                WORKERS,
                worker -> workers.get(worker)
                        .muster()
                        .withWaitLimit(Duration.ofMillis(worker == 4 ? 50 : 60_000))
                        .barrier(BARRIER, WORKERS + 1)
                        .awaitAsync());
        assertRefused(waits.remove(4), Status.WAIT_LIMIT);

        for (int late = 0; late < 2; late++) {
            assertThat(waits).noneMatch(CompletableFuture::isDone);
            waits.add(clientOf(a).muster().barrier(BARRIER, WORKERS + 1).awaitAsync());
            world.runFor(100 * MILLISECOND);
        }
        waits.forEach(this::valueOf);
    }

    @Test
    void aCrowdsLimitWithdrawsAllItsMembers() {
        long crowds = world.tally().of("crowd parked");
        inLists(
                        WORKERS,
                        worker -> workers.get(worker)
                                .muster()
                                .withWaitLimit(Duration.ofMillis(50))
                                .barrier(BARRIER, WORKERS + 1)
                                .awaitAsync())
                .forEach(wait -> assertRefused(wait, Status.WAIT_LIMIT));
        assertThat(world.tally().of("crowd parked")).isGreaterThan(crowds);

        assertExact(2, begin(workers));
    }

    /** The rerun's takeover must count a record that the worker shares with its crowd, and its arrival must find its place there. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 9})
    void aRerunJoinsTheWaitThatItsFirstRunBeganInACrowd(int dead) {
        long crowds = world.tally().of("crowd parked");
        List<CompletableFuture<?>> waits = inLists(
                WORKERS - 1,
                worker -> workers.get(worker).muster().barrier(BARRIER, WORKERS).awaitAsync());
        assertThat(world.tally().of("crowd parked")).isGreaterThan(crowds);
        workers.get(dead).kill();
        waits.set(dead, runAgain(dead).muster().barrier(BARRIER, WORKERS).awaitAsync());
        world.runFor(200 * MILLISECOND);
        assertThat(waits).noneMatch(CompletableFuture::isDone);

        Object round =
                valueOf(workers.getLast().muster().barrier(BARRIER, WORKERS).awaitAsync());
        assertThat(waits).allMatch(wait -> round.equals(valueOf(wait)));
    }

    /** So many workers make a call at one instant. */
    private List<CompletableFuture<?>> inLists(int count, IntFunction<CompletableFuture<?>> callOfWorker) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        long lists = world.tally().of("list applied");
        together(() -> {
            IntStream.range(0, count).mapToObj(callOfWorker).forEach(calls::add);
            return List.of();
        });
        world.runFor(200 * MILLISECOND);
        assertThat(world.tally().of("list applied")).isGreaterThan(lists);
        return calls;
    }

    private Machine homeOf(int worker) {
        return cluster.machineOf(worker % 3);
    }

    /** Another run of the worker, on another node, which has repeated the first round. */
    private SimulatedClient runAgain(int worker) {
        SimulatedClient rerun = start(worker, homeOf(worker + 1));
        assertThat(valueOf(roundOf(rerun))).isEqualTo(first.get(worker));
        return rerun;
    }

    private SimulatedClient start(int worker, Machine home) {
        SimulatedClient run = clientNamed("worker-" + worker, home);
        histograms.put(run, histogramOf(worker));
        return run;
    }

    private CompletableFuture<Release> roundOf(SimulatedClient run) {
        return round(run.muster(), WORKERS, Objects.requireNonNull(histograms.get(run)));
    }

    private List<CompletableFuture<Release>> begin(List<SimulatedClient> some) {
        return new ArrayList<>(some.stream().map(this::roundOf).toList());
    }

    private List<Release> assertExact(long round, List<CompletableFuture<Release>> rounds) {
        List<Release> releases = rounds.stream().map(this::valueOf).toList();
        assertThat(releases).extracting(Release::total).containsOnly(round * WORKERS);
        assertThat(releases)
                .extracting(Release::index)
                .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed((round - 1) * WORKERS + 1, round * WORKERS)
                        .boxed()
                        .toList());
        assertThat(totalOf(SECOND_MAP)).isEqualTo(round * WORKERS);
        return releases;
    }

    private static void assertRefused(CompletableFuture<?> call, Status status) {
        assertThat(call.exceptionNow())
                .isInstanceOfSatisfying(
                        MusterException.class, e -> assertThat(e.status()).isEqualTo(status));
    }
}
