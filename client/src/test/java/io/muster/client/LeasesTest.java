package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the published traces leave out: held leases, clocks, deadlines and closing. */
class LeasesTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);
    private final SharedQueue jobs = muster.queue("jobs");
    private final SharedSemaphore gpus = muster.semaphore("gpus");

    private Received next(String method) {
        Received call = cluster.next();
        assertThat(call.call().view().method()).hasToString(method);
        return call;
    }

    private void holdLease(long number) {
        var lease = gpus.acquireAsync(1);
        next("acquire").answer(number);
        assertThat(lease).isCompletedWithValue(number);
    }

    private void assertRenewalsHaveStopped() {
        cluster.run(10_000);
        cluster.assertNothingSent();
    }

    @Test
    void aHeldLeaseIsRenewedUntilItIsReleased() {
        holdLease(7);
        for (int i = 0; i < 5; i++) {
            cluster.run(3000);
            next("renew").answer(true);
        }
        gpus.releaseAsync(7);
        next("release").answer(true);
        assertRenewalsHaveStopped();
    }

    @Test
    void aRenewalThatIsHeldUpIsFollowedByOneOnAnotherConnection() {
        holdLease(7);
        cluster.run(3000);
        Received first = next("renew");
        cluster.run(3000);
        assertThat(cluster.takeAll())
                .filteredOn(each -> each.connection() != first.connection())
                .singleElement()
                .extracting(each -> each.call().arguments().get(0))
                .isEqualTo(first.call().arguments().get(0));
    }

    @Test
    void aReleaseIsStillSentIfItsClientClosesAtOnce() {
        gpus.releaseAsync(7);
        muster.close();
        assertThat(next("release").call().arguments()).containsExactly(7L);
    }

    @Test
    void aLostLeaseIsRenewedNoMore() {
        holdLease(7);
        cluster.run(3000);
        next("renew").refuse(Status.LEASE_LOST);
        assertRenewalsHaveStopped();
    }

    @Test
    void aTimeToLiveReplacesTheRenewalsUnlessItIsWrong() {
        holdLease(7);
        gpus.renewAsync(7, Duration.ZERO);
        next("renew").refuse(Status.BAD_ARGUMENT);
        cluster.run(3000);
        next("renew").answer(true);

        gpus.renewAsync(7, Duration.ofMinutes(1));
        next("renew").answer(true);
        assertRenewalsHaveStopped();
    }

    @Test
    void wrongArgumentsAreRefusedBeforeALeaseBegins() {
        assertDidNotHappen(gpus.acquireAsync(1, Duration.ZERO), Status.BAD_ARGUMENT);
        assertDidNotHappen(muster.callAsync("semaphore", "gpus", "acquire"), Status.BAD_ARGUMENT);
        assertDidNotHappen(muster.callAsync("queue", "jobs", "take", 1), Status.BAD_ARGUMENT);
        assertRenewalsHaveStopped();
    }

    @Test
    void aGrantThatOnlyTheWallClockShowsToBeOldIsRenewedFirst() {
        var lease = gpus.acquireAsync(1);
        Received acquire = next("acquire");
        cluster.wallClockOffsetMillis = 60_000;
        acquire.answer(7);
        assertThat(lease).isNotDone();
        next("renew").answer(true);
        assertThat(lease).isCompletedWithValue(7L);
    }

    @Test
    void aTimeToLiveThatIsShorterThanACallFailsInTheEnd() {
        var lease = gpus.acquireAsync(1, Duration.ofMillis(1));
        for (int number = 1; number <= 3; number++) {
            next("acquire").answer(number);
            cluster.run(2);
            next("renew").answer(true);
            next("release");
        }
        assertDidNotHappen(lease, Status.LEASE_LOST);
    }

    @Test
    void aReleaseThatOvertookItsRequestEndsThatToo() {
        var take = jobs.takeAsync();
        next("receive");
        take.complete("none");
        next("release").refuse(Status.LEASE_LOST);
        Received copy = next("receive");
        assertThat(copy.call().view().waitLimitMillis()).isZero();
        copy.answer(List.of(7, "job"));
        next("release").answer(true);
        assertRenewalsHaveStopped();
    }

    @Test
    void aTakeThatMissesItsDeadlineWhileConfirmingPutsItsItemBackAndDoesNotAlsoShowIt() {
        var take = muster.withDeadline(Duration.ofSeconds(1)).queue("jobs").takeAsync();
        next("receive").answer(List.of(7, "job"));
        Received confirm = next("confirm");
        cluster.run(1000);
        assertThat(((OutcomeUnknownException) failureOf(take)).items()).isEmpty();
        confirm.answer(true);
        assertThat(next("put").call().arguments()).containsExactly("job");
    }

    @Test
    void closingReleasesHeldLeasesButWaitsOnlyATermForThat() {
        holdLease(7);
        muster.close();
        next("let-go");
        cluster.run(9000);
        assertThat(cluster.connections).anyMatch(connection -> !connection.closed);
        cluster.run(1000);
        assertThat(cluster.connections).allMatch(connection -> connection.closed);
        assertThat(cluster.reported).isEmpty();
    }

    @Test
    void aTakeThatIsConfirmingAsItsClientClosesGetsItsItemEvenThroughAnotherNode() {
        var take = jobs.takeAsync();
        next("receive").answer(List.of(7, "job"));
        Received confirm = next("confirm");
        muster.close();
        cluster.run(5000);
        confirm.connection().breakOff();
        next("confirm").answer(true);
        assertThat(take).isCompletedWithValue("job");
        assertThat(cluster.connections).allMatch(connection -> connection.closed);
    }

    @Test
    void aTakeWhoseLeaseIsLostAsItsClientClosesDoesNotReceiveAgain() {
        var take = jobs.takeAsync();
        next("receive").answer(List.of(7, "job"));
        muster.close();
        next("confirm").refuse(Status.LEASE_LOST);
        assertDidNotHappen(take, Status.NOT_SENT);
        cluster.assertNothingSent();
    }

    @Test
    void closingHandsOverAnItemWhoseConfirmNobodyAnswers() {
        var take = jobs.takeAsync();
        next("receive").answer(List.of(7, "job"));
        take.cancel(false);
        muster.close();
        cluster.run(29_000);
        assertThat(cluster.reported).isEmpty();
        cluster.run(1000);
        assertThat(((OutcomeUnknownException) cluster.reported.get(0)).items()).containsExactly("job");
    }

    @Test
    void aNamedTakeRecordsThatItsQueueWasDeleted() {
        SharedQueue named = threeNodes().clientName("ada").build(cluster).queue("jobs");
        var taken = named.takeAsync();
        next("confirm-take").refuse(Status.LEASE_LOST);
        next("receive").refuse(Status.DELETED);

        Received record = next("confirm-take");
        assertThat(record.call().arguments()).containsExactly("deleted");
        record.refuse(Status.DELETED);
        assertDidNotHappen(taken, Status.DELETED);
        var size = named.sizeAsync();
        assertThat(next("size").call().identity()).isEqualTo("ada#2");
        assertThat(size).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({
        "queue, receive",
        "queue, try-receive",
        "queue, confirm",
        "queue, release",
        "queue, renew",
        "queue, let-go",
        "semaphore, acquire",
        "semaphore, release",
        "semaphore, renew",
        "semaphore, let-go"
    })
    void aNamedClientHoldsNoLeaseAndItsRefusalUsesNoNumberOrKey(String type, String method) {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        List<CompletableFuture<?>> refused = new ArrayList<>();
        for (Muster view : List.of(ada, ada.step("job"), ada.withSequence(5), ada.unrecorded())) {
            refused.add(view.callAsync(type, "shared", method, 7));
        }
        refused.add(ada.chainAsync(next -> {
            next.counter("trees").incrementAndGetAsync();
            return next.callAsync(type, "shared", method, 7);
        }));

        for (CompletableFuture<?> call : refused) {
            assertDidNotHappen(call, Status.BAD_ARGUMENT);
            assertThat(failureOf(call)).hasMessageContainingAll("cannot hold a lease", "use take");
        }
        assertRenewalsHaveStopped();
        ada.counter("trees").getAsync();
        SeenCall first = next("get").call();
        assertThat(first.identity()).isEqualTo("ada#1");
        assertThat(first.view().context()).isZero();
    }
}
