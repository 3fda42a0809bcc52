package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.CALLS_COMBINED;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_PULLED;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An allreduce whose parties use D and E in turn, which hold no replica. */
@AlsoOnLimitedLinks
class HeldRoundStoriesTest extends PileStory {
    private static final int PARTIES = 10;
    private static final String NAME = TAG + "gradient";

    private final Machine d = cluster.machineOf(3);
    private final Machine e = cluster.machineOf(4);
    private final List<Answer> totals = new ArrayList<>();

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 3).queuedBytes(BYTES);
    }

    @Test
    void aRoundSpreadOverFiveSecondsLogsOneTotal() {
        for (int party = 0; party < PARTIES - 1; party++) {
            arrive(party, party + 1);
            world.runFor(550 * MILLISECOND);
        }
        assertThat(d.running().node().pileBytes())
                .as("one pile for five parties")
                .isLessThan(2 * BYTES);

        finishFrom(PARTIES - 1);
        assertThat(totalsLogged()).isOne();
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartyThatIsRunAgainFollowsAloneAndSpoilsNoPile(boolean atItsFirstHome) {
        arrive(0, 4);
        totals.add(clientOnlyOf(atItsFirstHome ? d : e).call(reduce(0)));
        world.runFor(100 * MILLISECOND);

        finishFrom(4);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
    }

    @Test
    void aTakeoverFirstHasThePilesLoggedThatItCouldSpoil() {
        SimulatedClient firstRun = clientNamed("party 0", d);
        valueOf(firstRun.muster().callAsync("counter", "begun", "add", 1));
        var _ = firstRun.muster().allreduce("named", 3).reduceAsync(0, 0, bulk(1).elements());
        var other = clientOnlyOf(d).muster().allreduce("named", 3).reduceAsync(1, 0, bulk(1).elements());
        world.runFor(100 * MILLISECOND);

        SimulatedClient rerun = clientNamed("party 0", e);
        valueOf(rerun.muster().callAsync("counter", "begun", "add", 1));
        var again = rerun.muster().allreduce("named", 3).reduceAsync(0, 0, bulk(1).elements());
        world.runFor(100 * MILLISECOND);
        var last = clientOnlyOf(e).muster().allreduce("named", 3).reduceAsync(2, 0, bulk(1).elements());

        List.of(other, again, last).forEach(total -> assertThat(valueOf(total)).isEqualTo(bulk(3).elements()));
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    @Test
    void aRerunThatLeavesOutItsHeldContributionIsToldSoAndSpoilsNoPile() {
        SimulatedClient firstRun = clientNamed("party 0", d);
        var first = firstRun.muster().allreduce("named", 3).reduceAsync(0, 0, bulk(1).elements());
        var other = clientOnlyOf(d).muster().allreduce("named", 3).reduceAsync(1, 0, bulk(1).elements());
        world.runFor(100 * MILLISECOND);
        assertThat(counted(CALLS_COMBINED)).isEqualTo(2);
        assertThat(counted(COMBINED_CALLS_PULLED)).isZero();

        // It never calls the allreduce, so only its takeover can have the pile logged.
        var instead = clientNamed("party 0", e).muster().callAsync("counter", "instead", "add", 1);
        within(SECOND, instead::isDone);
        var last = clientOnlyOf(e).muster().allreduce("named", 3).reduceAsync(2, 0, bulk(1).elements());

        assertThat(instead).isCompletedExceptionally();
        assertThat(((MusterException) instead.exceptionNow()).status()).isEqualTo(Status.DIVERGED);
        List.of(first, other, last).forEach(total -> assertThat(valueOf(total)).isEqualTo(bulk(3).elements()));
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    @Test
    void aTakeoverDoesNotWaitForAPileThatIsSlowToCome() {
        valueOf(clientNamed("bystander", e).muster().callAsync("counter", "begun", "add", 1));
        arrive(0, 3);
        slowDownTotalsFromD();

        SimulatedClient rerun = clientNamed("bystander", e);
        valueOf(rerun.muster().callAsync("counter", "begun", "add", 1));
        within(SECOND, rerun.muster().callAsync("counter", "begun", "add", 1)::isDone);

        assertThat(totalsLogged()).isZero();
        world.runFor(2 * SECOND);
        network.delay(_ -> 0);
        finishFrom(3);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    @Test
    void aPartyWhoseTakeoverPassesItsPileCountsOnce() {
        SimulatedClient firstRun = clientNamed("party 0", d);
        var _ = firstRun.muster().allreduce("named", 3).reduceAsync(0, 0, bulk(1).elements());
        var other = clientOnlyOf(d).muster().allreduce("named", 3).reduceAsync(1, 0, bulk(1).elements());
        world.runFor(100 * MILLISECOND);
        firstRun.kill();
        slowDownTotalsFromD();

        SimulatedClient rerun = clientNamed("party 0", e);
        var again = rerun.muster().allreduce("named", 3).reduceAsync(0, 0, bulk(1).elements());
        world.runFor(SECOND);
        network.delay(_ -> 0);
        var last = clientOnlyOf(e).muster().allreduce("named", 3).reduceAsync(2, 0, bulk(1).elements());

        List.of(other, again, last).forEach(total -> assertThat(valueOf(total)).isEqualTo(bulk(3).elements()));
    }

    @Test
    void aRerunWhoseTakeoverPassesItsPileMayMakeAnotherCallInsteadButNotBoth() {
        SimulatedClient firstRun = clientNamed("party 0", d);
        var _ = firstRun.muster().allreduce("named", 2).reduceAsync(0, 0, bulk(1).elements());
        world.runFor(100 * MILLISECOND);
        slowDownTotalsFromD();

        var instead = clientNamed("party 0", e).muster().callAsync("counter", "instead", "add", 1);
        within(SECOND, instead::isDone);
        assertThat(instead).isCompleted();
        network.delay(_ -> 0);
        world.runFor(5 * SECOND);

        var other = clientOnlyOf(e).muster().allreduce("named", 2).reduceAsync(1, 0, bulk(2).elements());
        var anew = clientOnlyOf(e).muster().allreduce("named", 2).reduceAsync(0, 0, bulk(2).elements());
        List.of(other, anew).forEach(total -> assertThat(valueOf(total)).isEqualTo(bulk(4).elements()));
    }

    @Test
    void aPartyThatHasCountedIsNotAddedToAPile() {
        resultOf(clientOnlyOf(d).call(contribution("contribute", 0, 0)));
        arrive(1, 4);
        totals.add(clientOnlyOf(d).call(reduce(0)));
        world.runFor(100 * MILLISECOND);

        finishFrom(4);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 200, BYTES})
    void aContributionOfAnotherShapeFailsTheRoundAtOnce(int length) {
        long[] wrong = new long[length];
        Arrays.fill(wrong, 1000);
        arrive(0, 4);

        totals.add(clientOnlyOf(a)
                .call(ModelRequest.of("allreduce", NAME, "reduce", PARTIES, 4, 0, "sum", Vector.of(wrong))));

        within(300 * MILLISECOND, () -> totals.stream().allMatch(Answer::isGiven));
        assertThat(totals).extracting(total -> resultOf(total).status()).containsOnly(Status.ABORTED);
    }

    @Test
    void soDoesOneWhoseOnlyRivalHasAlreadyCounted() {
        resultOf(clientOnlyOf(a)
                .call(ModelRequest.of("allreduce", NAME, "contribute", PARTIES, 4, 0, "sum", Vector.of(new long[4]))));
        arrive(0, 1);
        within(300 * MILLISECOND, totals.getFirst()::isGiven);

        assertThat(resultOf(totals.getFirst()).status()).isEqualTo(Status.ABORTED);
    }

    @Test
    void monitoringSeesTheHeldParties() {
        arrive(0, 3);
        Map<?, ?> report = (Map<?, ?>) valueOf(clientOnlyOf(b).muster().readAsync("$range", "0", "waiting"));

        assertThat((List<?>) report.get("objects")).hasSize(1);
        assertThat(((Map<?, ?>) ((List<?>) report.get("objects")).getFirst()).get("count"))
                .isEqualTo(3L);
        finishFrom(3);
    }

    @Test
    void monitoringDoesNotWaitForAPileThatCannotCome() {
        arrive(0, 3);
        Runnable resume = d.pause();

        within(SECOND, clientOnlyOf(b).muster().readAsync("$range", "0", "waiting")::isDone);
        resume.run();
    }

    @Test
    void anyOtherCallOnTheObjectSeesTheHeldParties() {
        arrive(0, 3);
        assertThat(counted(COMBINED_CALLS_PULLED)).isZero();

        assertThat(valueOf(clientOnlyOf(b).muster().allreduce(NAME, PARTIES).statusAsync()))
                .containsEntry("waiting", 3L);
        finishFrom(3);
    }

    @Test
    void aLastPartyThatDoesNotWaitEndsTheRoundAtOnce() {
        arrive(0, PARTIES - 1);
        within(50 * MILLISECOND, clientOnlyOf(b).call(contribution("contribute", PARTIES - 1, 0))::isGiven);
        finishFrom(PARTIES);
    }

    @Test
    void aWaitLimitIsPutOffByASixteenthAtMost() {
        SimulatedClient hasty = clientOnlyOf(d);
        CompletableFuture<long[]> total = hasty.muster()
                .withWaitLimit(Duration.ofMillis(1600))
                .allreduce(NAME, PARTIES)
                .reduceAsync(0, 0, bulk(1).elements());
        within(150 * MILLISECOND, () -> counted(COMBINED_CALLS_PULLED) == 1);
        within(1700 * MILLISECOND, total::isDone);
        assertThat(((MusterException) total.exceptionNow()).status()).isEqualTo(Status.WAIT_LIMIT);
    }

    @Test
    void partiesWhoseLaterCallsFillTheirHomeAreNotHeld() {
        var seconds = IntStream.range(0, 3)
                .mapToObj(party -> clientNamed("party " + party, d).muster().chainAsync(next -> {
                    next.allreduce("chained", 3).reduceAsync(party, 0, bulk(1).elements());
                    return next.allreduce("chained", 3).reduceAsync(party, 1, bulk(2).elements());
                }))
                .toList();

        within(SECOND, () -> seconds.stream().allMatch(CompletableFuture::isDone));
        seconds.forEach(total -> assertThat(valueOf(total)).isEqualTo(bulk(6).elements()));
    }

    @Test
    void noPileIsHeldForMoreThanTenSeconds() {
        arrive(0, 2);
        world.runFor(9 * SECOND);
        assertThat(counted(COMBINED_CALLS_PULLED)).isZero();
        within(SECOND, () -> counted(COMBINED_CALLS_PULLED) == 2);
        finishFrom(2);
    }

    @Test
    void aHomeThatIsShortOfRoomHasItsPilesPulled() {
        int rounds = 60; // It has room for 32.
        IntStream.range(0, rounds).forEach(round -> clientOnlyOf(d).call(contribution("reduce", 0, round)));
        within(SECOND, () -> counted(CALLS_COMBINED) == rounds);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        world.runFor(SECOND);
    }

    @Test
    void theNextPrimaryGoesOnHolding() {
        arrive(0, 4);
        a.crash();
        world.runFor(2 * SECOND);
        assertThat(counted(COMBINED_CALLS_PULLED)).isZero();

        finishFrom(4);
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(2);
    }

    @Test
    void thePartiesOfADeadHomeAreAddedUpAtTheirNextOnes() {
        IntStream.range(0, 4).forEach(party -> totals.add(clientOf(d).call(reduce(party))));
        world.runFor(100 * MILLISECOND);
        d.crash();
        world.runFor(2 * SECOND);
        IntStream.range(4, PARTIES).forEach(party -> totals.add(clientOf(e).call(reduce(party))));

        finishFrom(PARTIES);
        assertThat(totalsLogged()).isOne();
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    private void slowDownTotalsFromD() {
        network.delay(packet -> totalsFrom(d).test(packet) ? 1500 * MILLISECOND : 0);
    }

    private void arrive(int from, int to) {
        for (int party = from; party < to; party++) {
            totals.add(clientOnlyOf(party % 2 == 0 ? d : e).call(reduce(party)));
            world.runFor(20 * MILLISECOND);
        }
    }

    private void finishFrom(int party) {
        arrive(party, PARTIES);
        within(100 * MILLISECOND, () -> totals.stream().allMatch(Answer::isGiven));
        totals.forEach(total -> assertReturns(total, bulk(PARTIES)));
        world.runFor(200 * MILLISECOND);
    }

    private static ModelRequest reduce(int party) {
        return contribution("reduce", party, 0);
    }

    private static ModelRequest contribution(String method, int party, int round) {
        return ModelRequest.of("allreduce", NAME, method, PARTIES, party, round, "sum", bulk(1));
    }
}
