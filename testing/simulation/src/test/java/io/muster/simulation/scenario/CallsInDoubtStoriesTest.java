package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.core.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs of one worker meet in two groups. */
class CallsInDoubtStoriesTest extends Story {
    private static final String LOWER = tagIn(0, Slots.COUNT / 2);

    private final SimulatedClient first = clientNamed("ada", b);
    private final SimulatedClient second = clientNamed("ada", c);

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    @BeforeEach
    void begin() {
        assertReturns(increment(first, LOWER), 1);
    }

    @Test
    void aRerunThatGoesToAnotherGroupIsRefusedAndMayStillRepeatItself() {
        assertEnds(increment(second, TAG), Status.DIVERGED);
        assertReturns(increment(second, LOWER), 1);
        assertReturns(increment(second, TAG), 1);
    }

    @Test
    void aRunThatGoesOnWithoutAnOutcomeFencesItsOwnLateCall() {
        giveUpACallOnItsWay();
        assertReturns(increment(first, LOWER), 2);
        assertThatTheLateCallNeverRuns();
    }

    @Test
    void aRerunDoesNotWaitForACallThatIsInDoubt() {
        giveUpACallOnItsWay();
        long began = world.now();
        assertReturns(increment(second, LOWER), 1);
        assertReturns(increment(second, LOWER), 2);
        assertThat(world.now() - began).isLessThan(SECOND);
        assertThatTheLateCallNeverRuns();
    }

    @Test
    void aCheckpointBesideACallInDoubtLeavesThatCallToRunOnce() {
        giveUpACallOnItsWay();
        assertEnds(first.follow(first.muster().checkpointAsync(new byte[0])), Status.OK);
        world.runFor(MINUTE);
        resultOf(second.follow(second.muster().resumeAsync()));
        assertReturns(increment(second, TAG), 1);
        assertReturns(increment(first, TAG), 1);
    }

    @Test
    void aRunFromBeforeACheckpointIsSupersededEvenInAGroupThatHasNotHeardOfIt() {
        assertEnds(first.follow(first.muster().checkpointAsync(new byte[0])), Status.OK);
        assertReturns(increment(first, LOWER), 2);
        assertEnds(increment(second, TAG), Status.SUPERSEDED);
    }

    @Test
    void aLostTurnStaysLostWhenTheGroupsSplitAndMove() {
        assertReturns(increment(second, LOWER), 1);
        assertReturns(increment(second, LOWER), 2);
        replaceEveryNode();
        untilFoundersHaveLeft();
        assertThat(cluster.newestMap().groups()).hasSizeGreaterThan(3);
        assertEnds(increment(first, tagIn(Slots.COUNT - 1000, Slots.COUNT)), Status.DIVERGED);
    }

    @Test
    void aCallSideBySideGetsNoResultFromBeforeItsRunsStep() {
        assertReturns(first.follow(first.muster().chainAsync(CallsInDoubtStoriesTest::readBoth)), 0);
        assertReturns(increment(second, LOWER), 1);
        valueOf(second.muster().step("extra").counter(TAG).incrementAndGetAsync());
        List<CompletableFuture<Long>> reads = new ArrayList<>();
        assertEnds(
                second.follow(second.muster().chainAsync(chain -> {
                    reads.add(readBoth(chain));
                    return reads.getFirst();
                })),
                Status.DIVERGED);
        assertThat(reads.getFirst()).isCompletedExceptionally();
    }

    @Test
    void aTakeThatADeleteEndedEndsSoInEveryRun() {
        Answer take = first.follow(first.muster().queue("jobs").takeAsync());
        assertNoAnswerFor(SECOND, take);
        valueOf(clientOf(a).muster().queue("jobs").deleteAsync());
        assertEnds(take, Status.DELETED);
        assertReturns(increment(first, TAG), 1);

        assertReturns(increment(second, LOWER), 1);
        assertEnds(second.follow(second.muster().queue("jobs").takeAsync()), Status.DELETED);
        assertReturns(increment(second, TAG), 1);
    }

    private static CompletableFuture<Long> readBoth(Muster chain) {
        List<CompletableFuture<Long>> reads = new ArrayList<>();
        chain.sideBySide(() -> List.of(LOWER, TAG)
                .forEach(name -> reads.add(chain.counter(name).getAsync())));
        return reads.getLast();
    }

    private void giveUpACallOnItsWay() {
        first.socket().stallCalls(30 * SECOND);
        Muster hasty = first.muster().withDeadline(Duration.ofMillis(10));
        assertEnds(first.follow(hasty.counter(TAG).incrementAndGetAsync()), Status.NO_ANSWER);
    }

    private void assertThatTheLateCallNeverRuns() {
        world.runFor(MINUTE);
        assertReturns(second.follow(second.muster().unrecorded().counter(TAG).getAsync()), 0);
    }

    private void assertEnds(Answer answer, Status status) {
        assertThat(resultOf(answer).status()).isEqualTo(status);
    }

    private static Answer increment(SimulatedClient run, String counter) {
        return run.follow(run.muster().counter(counter).incrementAndGetAsync());
    }
}
