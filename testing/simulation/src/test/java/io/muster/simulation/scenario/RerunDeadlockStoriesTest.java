package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Named workers take locks one at a time, in different orders, and are killed while they hold their second. */
class RerunDeadlockStoriesTest extends Story {
    private static final String LOWER = tagIn(0, Slots.COUNT / 2) + "lock";
    private static final String UPPER = TAG + "lock";
    private static final String THIRD = TAG + "third";

    private boolean usesSteps;

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    @BeforeEach
    void makeLocks() {
        Run driver = new Run("driver");
        List.of(LOWER, UPPER, THIRD)
                .forEach(lock -> driver.make(muster -> muster.semaphore(lock).initAsync(1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoRerunsGetPastEachOtherAndAreNeverInOneLockTogether(boolean steps) {
        usesSteps = steps;
        dieInSecond(new Run("ada").pass(LOWER), UPPER, new Run("bob").pass(UPPER), LOWER);
        Answer newcomer = new Run("cyd").acquire(LOWER);

        Run ada = new Run("ada");
        Answer adasFirst = ada.acquire(LOWER);
        assertNoAnswerFor(10 * SECOND, adasFirst);
        Run bob = new Run("bob");
        Answer bobsFirst = bob.acquire(UPPER);
        assertReturns(adasFirst, 1);
        ada.release(LOWER, 1);
        Answer adasSecond = ada.acquire(UPPER);
        world.runFor(10 * SECOND);

        assertThat(adasSecond.isGiven()).isNotEqualTo(bobsFirst.isGiven());
        if (bobsFirst.isGiven()) {
            bob.release(UPPER, 1);
            assertReturns(adasSecond, 2);
        } else {
            ada.release(UPPER, 2);
            assertReturns(bobsFirst, 1);
            bob.release(UPPER, 1);
        }
        assertReturns(bob.acquire(LOWER), 2);
        assertNoAnswerFor(SECOND, newcomer);
        bob.release(LOWER, 2);
        assertReturns(newcomer, 3);
    }

    @Test
    void onlyAWholeCircleIsEnded() {
        Run cyd = new Run("cyd").pass(THIRD);
        dieInSecond(new Run("ada").pass(LOWER), UPPER, new Run("bob").pass(UPPER), THIRD);
        cyd.dieIn(LOWER);

        Answer ada = new Run("ada").acquire(LOWER);
        Answer bob = new Run("bob").acquire(UPPER);
        assertNoAnswerFor(10 * SECOND, ada, bob);
        Answer last = new Run("cyd").acquire(THIRD);
        within(10 * SECOND, () -> ada.isGiven() || bob.isGiven() || last.isGiven());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaseFromBeforeACheckpointIsNotLent(boolean steps) {
        usesSteps = steps;
        Run first = new Run("ada").checkpoint().pass(LOWER);
        Run keeper = new Run("bob");
        assertReturns(keeper.acquire(LOWER), 2);
        keeper.checkpoint().pass(UPPER).client.kill();
        first.make(muster -> muster.semaphore(UPPER).acquireAsync(1));
        first.client.kill();

        Answer ada = new Run("ada").acquire(LOWER);
        assertNoAnswerFor(5 * SECOND, ada);
        assertReturns(new Run("bob").acquire(UPPER), 1);
        assertNoAnswerFor(10 * SECOND, ada);
    }

    @Test
    @ExpectedToFail("a step's lease does not say that it was taken after the checkpoint")
    void stepsAfterACheckpointGetPastEachOtherToo() {
        usesSteps = true;
        dieInSecond(
                new Run("ada").checkpoint().pass(LOWER),
                UPPER,
                new Run("bob").checkpoint().pass(UPPER),
                LOWER);

        Answer ada = new Run("ada").acquire(LOWER);
        Answer bob = new Run("bob").acquire(UPPER);
        world.runFor(10 * SECOND);
        assertThat(ada.isGiven() || bob.isGiven()).isTrue();
    }

    private static void dieInSecond(Run one, String itsLock, Run other, String othersLock) {
        one.dieIn(itsLock);
        other.dieIn(othersLock);
    }

    private final class Run {
        final SimulatedClient client;

        Run(String name) {
            client = cluster.connectAs(name, null);
            make(Muster::resumeAsync);
        }

        Answer acquire(String lock) {
            Muster view = usesSteps ? client.muster().step(lock) : client.muster();
            return client.follow(view.semaphore(lock).acquireAsync(1));
        }

        void release(String lock, long lease) {
            make(muster -> muster.semaphore(lock).releaseAsync(lease));
        }

        Run pass(String lock) {
            assertReturns(acquire(lock), 1);
            release(lock, 1);
            return this;
        }

        Run checkpoint() {
            make(muster -> muster.checkpointAsync(new byte[1]));
            return this;
        }

        void dieIn(String lock) {
            assertReturns(acquire(lock), 2);
            client.kill();
        }

        void make(Function<Muster, CompletableFuture<?>> call) {
            assertReturns(client.follow(call.apply(client.muster()).thenApply(_ -> true)), true);
        }
    }
}
