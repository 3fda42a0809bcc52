package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.LeaseCalls;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.api.SlowRound;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Across a loss of the majority, rounds take as long as their workers saw, and the nodes that were down are blamed. */
class OutageTimesTest extends Story {
    /** A worker may take so long to find the cluster again, and a node to notice that it has lost its primary. */
    private static final Offset<Long> NOTICING = Offset.offset(1200L);

    private final Muster driver = cluster.connect("driver", null).muster();
    private final Namespace night = valueOf(driver.namespaces().createAsync("night"));
    private final Muster worker = cluster.connect("worker", night).muster();

    enum Outage {
        FOLLOWERS_FROZEN,
        PRIMARY_AND_FOLLOWER_FROZEN,
        ALL_FROZEN,
        FOLLOWERS_KILLED,
        PRIMARY_AND_FOLLOWER_KILLED,
        ALL_KILLED
    }

    enum Kind {
        BARRIER,
        ALLREDUCE,
        TASKS
    }

    static Stream<Arguments> outages() {
        return Stream.of(Outage.values())
                .flatMap(outage -> Stream.of(Kind.values())
                        .flatMap(kind -> Stream.of(8, 45).map(seconds -> Arguments.of(outage, kind, seconds))));
    }

    @ParameterizedTest
    @MethodSource("outages")
    void aRoundIncludesItsOutage(Outage outage, Kind kind, int seconds) {
        long began = millis();
        valueOf(come(kind, 0));
        world.runFor(2 * SECOND);
        long outageBegan = millis();
        Runnable mend = begin(outage);
        world.runFor(seconds * SECOND);
        mend.run();
        valueOf(worker.callAsync("counter", "probe", "add", 1));
        long outageMillis = millis() - outageBegan;
        valueOf(come(kind, 1));
        long tookMillis = millis() - began;

        assertThat(rounds()).singleElement().satisfies(round -> {
            assertThat(round.millis()).isCloseTo(tookMillis, Offset.offset(50L));
            assertThat(round.causes().outageMillis())
                    .isBetween(
                            seconds * 1000L - NOTICING.value,
                            // A node that has restarted knows only when its group last logged something.
                            outage.name().endsWith("KILLED") ? tookMillis : outageMillis + NOTICING.value);
            assertThat(round.commitMillis())
                    .isGreaterThanOrEqualTo(round.causes().outageMillis());
            assertThat(round.troubles().keySet())
                    .containsExactlyInAnyOrderElementsOf(
                            victimsOf(outage).stream().map(Machine::address).toList());
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLLOWERS_FROZEN", "FOLLOWERS_KILLED"})
    void anOutageThatHoldsUpTheLastArrivalsCommitCountsTowardThatRound(Outage outage) {
        long began = millis();
        valueOf(come(Kind.BARRIER, 0));
        Runnable mend = begin(outage);
        CompletableFuture<?> last = come(Kind.BARRIER, 1);
        world.runFor(8 * SECOND);
        mend.run();
        valueOf(last);
        long tookMillis = millis() - began;
        valueOf(worker.callAsync("barrier", "round", "arrive", 2, 0, 1));
        valueOf(worker.callAsync("barrier", "round", "arrive", 2, 1, 1));

        List<SlowRound> rounds = rounds();
        assertThat(rounds).map(SlowRound::round).containsExactly(0L, 1L);
        assertThat(rounds.getFirst().millis()).isCloseTo(tookMillis, NOTICING);
        assertThat(rounds.getLast().millis()).isLessThan(NOTICING.value);
    }

    @Test
    void anOutageJustAfterAReleaseCountsTowardTheNextRound() {
        valueOf(come(Kind.BARRIER, 0));
        valueOf(come(Kind.BARRIER, 1));
        long began = millis();
        Runnable mend = begin(Outage.PRIMARY_AND_FOLLOWER_KILLED);
        world.runFor(8 * SECOND);
        mend.run();
        valueOf(worker.callAsync("barrier", "round", "arrive", 2, 0, 1));
        valueOf(worker.callAsync("barrier", "round", "arrive", 2, 1, 1));
        long tookMillis = millis() - began;

        List<SlowRound> rounds = rounds();
        assertThat(rounds).map(SlowRound::round).containsExactly(1L, 0L);
        assertThat(rounds.getFirst().millis()).isCloseTo(tookMillis, Offset.offset(50L));
    }

    @Test
    void aPrimaryThatWasAwayAloneIsNoOutageThoughItComesBackToLead() {
        valueOf(come(Kind.BARRIER, 0));
        world.runFor(10 * SECOND);
        Runnable thaw = a.pause();
        world.runFor(8 * SECOND);
        thaw.run();
        within(120 * SECOND, () -> a.equals(primary()));
        valueOf(come(Kind.BARRIER, 1));

        assertThat(rounds()).singleElement().satisfies(round -> {
            assertThat(round.causes().outageMillis()).isLessThan(NOTICING.value);
            assertThat(round.troubles()).containsOnlyKeys(a.address());
        });
    }

    @Test
    void aStepOfAWallClockIsNoOutage() {
        long began = millis();
        valueOf(come(Kind.BARRIER, 0));
        c.stepWallClock(86_400 * SECOND);
        world.runFor(3 * SECOND);
        valueOf(come(Kind.BARRIER, 1));
        long tookMillis = millis() - began;

        assertThat(rounds()).singleElement().satisfies(round -> {
            assertThat(round.millis()).isCloseTo(tookMillis, Offset.offset(50L));
            assertThat(round.causes().outageMillis()).isZero();
        });
    }

    @Test
    @ExpectedToFail(
            value = "a run's line bills by the cluster's time, which has the step",
            withExceptions = AssertionError.class)
    void norDoesItCountInARunsWorkerSeconds() {
        valueOf(worker.callAsync(LeaseCalls.RUN_CALLS, "line", "open", 1, 0, 0, false));
        Object seat = valueOf(worker.callAsync(LeaseCalls.RUN_CALLS, "line", "acquire", 1));
        valueOf(worker.callAsync(LeaseCalls.RUN_CALLS, "line", "put", 1, 1, "f", new byte[1]));
        valueOf(worker.callAsync(LeaseCalls.RUN_CALLS, "line", "next", 1, seat, "ada", -1, true, 0));
        c.stepWallClock(86_400 * SECOND);
        world.runFor(3 * SECOND);
        valueOf(worker.callAsync(LeaseCalls.RUN_CALLS, "line", "release", seat));

        Map<?, ?> status = (Map<?, ?>) valueOf(worker.callAsync(LeaseCalls.RUN_CALLS, "line", "status"));
        assertThat((Long) status.get("worker_millis")).isLessThan(60_000);
    }

    @Test
    void anOutageDoesNotUseUpALease() {
        valueOf(claim("ada", 1, 5000));
        Runnable mend = begin(Outage.FOLLOWERS_FROZEN);
        world.runFor(45 * SECOND);
        mend.run();
        valueOf(claim("bob", 2, 5000));

        assertThat(valueOf(worker.tasks("round", 2).statusAsync())).containsEntry("lapsed", 0L);
    }

    @Test
    void aSlowWorkerIsNamedFirstWhenItsDuplicateWins() {
        worker.tasks("round", 2)
                .heldBy("tortoise")
                .withLease(Duration.ofSeconds(3))
                .runAsync(_ -> new CompletableFuture<>());
        world.runFor(2 * SECOND);
        finishAs("hare");

        assertHeldUp("tortoise", "slow");
    }

    @Test
    void aDeadWorkerIsToldFromASlowOne() {
        valueOf(claim("ghost", 1, 3000));
        world.runFor(2 * SECOND);
        finishAs("hare");

        assertHeldUp("ghost", "dead");
    }

    @Test
    void aDeadWorkerIsNamedFirstThoughAnotherEndsTheRestOfItsBatch() {
        valueOf(worker.callAsync("tasks", "round", "claim", 2, 1, false, 0, "ghost", 1000, 2, false));
        world.runFor(2 * SECOND);
        finishAs("hare");

        assertHeldUp("ghost", "dead");
    }

    /** At the usual lease, no renewal is due by the time that the duplicate has won. */
    @ParameterizedTest
    @CsvSource({"finishes, slow", "finishes in a wave, slow", "goes on working, slow", "dies, dead", "freezes, late"})
    void aLateWorkerIsToldByWhatItDoesAfterItsDuplicateHasWon(String then, String how) {
        SimulatedClient tortoise = cluster.connect("tortoise", night).leavingWills();
        CompletableFuture<Object> body = new CompletableFuture<>();
        long[] sums = new long[then.endsWith("wave") ? 4096 : 1];
        Arrays.fill(sums, 1L << 40);
        tortoise.muster().tasks("round", 2).heldBy("tortoise").runAsync(task -> {
            task.map("sums").merge("k", sums);
            return body;
        });
        world.runFor(500 * MILLISECOND);
        long began = millis();
        finishAs("hare");
        assertThat(millis() - began).isLessThan(1000);
        world.runFor(SECOND);
        switch (then) {
            case "dies" -> tortoise.kill();
            case "freezes" -> tortoise.process().pause();
            case "goes on working" -> {}
            default -> tortoise.process().after(0, () -> body.complete(true));
        }

        assertHeldUp("tortoise", how);
    }

    private void assertHeldUp(String holder, String how) {
        assertThat(rounds()).singleElement().satisfies(round -> {
            assertThat(round.last()).first().isEqualTo(holder);
            assertThat(round.causes().holdUps()).isEqualTo(Map.of(holder, how));
        });
    }

    private CompletableFuture<?> come(Kind kind, int party) {
        return switch (kind) {
            case BARRIER -> worker.callAsync("barrier", "round", "arrive", 2, party, 0);
            case ALLREDUCE -> worker.callAsync("allreduce", "round", "contribute", 2, party, 0, "sum", 1);
            case TASKS -> party == 0 ? claim("ada", 1, 100) : work("bob");
        };
    }

    private CompletableFuture<?> claim(String holder, int number, long leaseMillis) {
        return worker.callAsync("tasks", "round", "claim", 2, number, false, 0, holder, leaseMillis, 1, false);
    }

    private void finishAs(String holder) {
        valueOf(work(holder));
    }

    private CompletableFuture<?> work(String holder) {
        return worker.tasks("round", 2).heldBy(holder).runAsync(_ -> CompletableFuture.completedFuture(true));
    }

    private List<Machine> victimsOf(Outage outage) {
        return switch (outage) {
            case FOLLOWERS_FROZEN, FOLLOWERS_KILLED -> List.of(b, c);
            case PRIMARY_AND_FOLLOWER_FROZEN, PRIMARY_AND_FOLLOWER_KILLED -> List.of(a, b);
            case ALL_FROZEN, ALL_KILLED -> List.of(a, b, c);
        };
    }

    /** Returns what ends it. */
    private Runnable begin(Outage outage) {
        List<Runnable> mends = victimsOf(outage).stream()
                .<Runnable>map(machine -> {
                    if (outage.name().endsWith("FROZEN")) {
                        return machine.pause();
                    }
                    machine.crash();
                    return machine::start;
                })
                .toList();
        return () -> mends.forEach(Runnable::run);
    }

    private long millis() {
        return world.now() / MILLISECOND;
    }

    /** The slowest first, once any later primary has had its say too. */
    private List<SlowRound> rounds() {
        world.runFor(20 * SECOND);
        Object encoded = valueOf(driver.readAsync(
                SystemTypes.NAMESPACES, SystemTypes.objectOf(SystemTypes.NAMESPACES), "explain", "night", 0));
        return SlowRound.decode((byte[]) Objects.requireNonNull(encoded));
    }
}
