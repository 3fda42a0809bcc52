package io.muster.state.compat;

import static io.muster.state.Inbox.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.state.Caller;
import io.muster.state.Replica;
import org.junit.jupiter.api.Test;

/** What a rerun found in release 0.4.0 when it took its leases again. */
class LeaseReplayTest {
    private static final int FIRST_RUN = 5;
    private static final int RERUN = 100_000;
    private static final long RERUNS_SECOND = (1L << 32) + RERUN + 1;

    private Replica group = new Replica().under(LogRules.VERSION_4);
    private long calls;
    private long acquires;

    @Test
    void aRerunUsesThePermitOfItsEarlierRunsLaterLeaseAndNobodyElseGetsIn() {
        call("init", 1);
        call("release", acquire(1), "ada");
        acquire(1);
        group.send(unnamed("acquire", 1));
        group.reload();
        long again = group.retry(Caller.generated(1, calls).call("semaphore", "gpu", "acquire", 1));

        assertThat(call("reacquire", "ada", RERUN, 1, 1)).isEqualTo(1L);
        assertThat(call("release", 1, "ada")).isEqualTo(true);
        assertThat(call("reacquire", "ada", RERUNS_SECOND, 2, 1)).isEqualTo(2L);
        assertThat(group.answer(again)).isEqualTo(WAITING);
        call("release", 2, "ada");
        assertThat(group.answer(again)).isEqualTo(3L);
    }

    @Test
    void aRerunNeverHoldsMoreThanTheOthersLeave() {
        call("init", 2);
        acquire(1);
        acquire(1);
        call("release", 1, "ada");
        Object others = call("acquire", 1);

        assertThat(call("reacquire", "ada", RERUN, 1, 1)).isEqualTo(1L);
        long second = group.send(unnamed("reacquire", "ada", RERUNS_SECOND, 2, 1));
        assertThat(group.answer(second)).isEqualTo(WAITING);
        assertThat(group.restored().digest()).isEqualTo(group.digest());
        call("release", others);
        assertThat(group.answer(second)).isEqualTo(2L);
    }

    /** As two workers that each write under a lock of two permits, and are killed while they read under it. */
    @Test
    void twoRerunsThatEachNeedTheOthersLaterLeaseTakeTurns() {
        call("init", 2);
        call("release", acquire("ada", 2, 1), "ada");
        call("release", acquire("bob", 2, 1), "bob");
        acquire("ada", 1, 1);
        acquire("bob", 1, 1);

        long ada = group.send(unnamed("reacquire", "ada", RERUN, 1, 2));
        assertThat(group.answer(ada)).as("Bob may still be reading").isEqualTo(WAITING);
        assertThat(call("reacquire", "bob", RERUN, 2, 2)).isEqualTo(2L);
        assertThat(group.answer(ada)).isEqualTo(WAITING);
        call("release", 2, "bob");
        assertThat(call("reacquire", "bob", RERUNS_SECOND, 4, 1)).isEqualTo(4L);
        assertThat(group.answer(ada)).isEqualTo(WAITING);
        call("release", 4, "bob");
        assertThat(group.answer(ada)).isEqualTo(1L);
    }

    @Test
    void aLeaseThatWillExpireIsNotLentToAnotherWorker() {
        assertBobWaitsForAdasEarlierRun(1, 60_000);
    }

    private void assertBobWaitsForAdasEarlierRun(Object... adasLease) {
        call("init", 2);
        call("release", acquire("ada", 2, 1), "ada");
        call("release", acquire("bob", 2, 1), "bob");
        Position position = new Position(1, 1 + acquires, ++acquires, 0, 0);
        group.call(WithdrawalsTest.attempt(
                Caller.at("ada", position).call("semaphore", "gpu", "acquire", adasLease), FIRST_RUN));
        acquire("bob", 1, 1);

        group.send(unnamed("reacquire", "ada", RERUN, 1, 2));
        assertThat(group.answer(group.send(unnamed("reacquire", "bob", RERUN, 2, 2))))
                .isEqualTo(WAITING);
    }

    @Test
    void aRerunThatMustWaitForAThirdPartyLetsAnotherRerunPass() {
        call("init", 3);
        call("release", acquire("ada", 2, 1), "ada");
        call("release", acquire("bob", 3, 1), "bob");
        acquire("ada", 1, 1);
        acquire("bob", 1, 1);
        Object others = call("acquire", 1);

        long ada = group.send(unnamed("reacquire", "ada", RERUN, 1, 2));
        long bob = group.send(unnamed("reacquire", "bob", RERUN, 2, 3));
        assertThat(group.answer(ada)).isEqualTo(1L);
        call("release", others);
        assertThat(group.answer(bob)).isEqualTo(WAITING);
    }

    @Test
    void aLeaseThatThisRunUsesKeepsItsOtherAcquiresOut() {
        call("init", 1);
        call("release", acquire(1), "ada");
        acquire(1);

        assertThat(call("reacquire", "ada", RERUNS_SECOND, 2, 1)).isEqualTo(2L);
        assertThat(call("reacquire", "ada", RERUN, 1, 1)).isEqualTo(WAITING);
    }

    @Test
    void soDoesOneThatItTookMillionsOfAttemptsAgo() {
        call("init", 1);
        call("release", acquire(1), "ada");
        acquire(1);

        long since = 5_000_000;
        assertThat(call("reacquire", "ada", (since << 32) + FIRST_RUN + since, 1, 1))
                .isEqualTo(WAITING);
    }

    @Test
    void aLeaseThatAnotherClientReleasedIsNotTakenAgainAndIsForgottenAfterACheckpoint() {
        call("init", 1);
        call("release", acquire(1));
        group = group.restored();

        assertThat(call("reacquire", "ada", RERUN, 1, 1)).isEqualTo(1L);
        assertThat(call("available")).isEqualTo(1L);

        call("release", acquire(10), "ada");
        assertThat(call("reacquire", "ada", RERUN, 1, 1)).isEqualTo(1L);
        assertThat(call("available")).isEqualTo(0L);
    }

    private Object acquire(long floor) {
        return acquire("ada", 1, floor);
    }

    private Object acquire(String worker, long permits, long floor) {
        Position position = new Position(floor, floor + acquires, ++acquires, 0, 0);
        return group.call(WithdrawalsTest.attempt(
                Caller.at(worker, position).call("semaphore", "gpu", "acquire", permits), FIRST_RUN));
    }

    private Object call(String method, Object... arguments) {
        return group.call(unnamed(method, arguments));
    }

    private CallView unnamed(String method, Object... arguments) {
        return Caller.generated(1, ++calls).call("semaphore", "gpu", method, arguments);
    }
}
