package io.muster.simulation.check;

import static io.muster.simulation.check.LeaseLedger.TERM_MILLIS;
import static io.muster.simulation.model.ModelResult.ok;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.check.LeaseLedger.Request;
import io.muster.simulation.check.LeaseLedger.Verb;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story is good up to its last call, and bad from there. */
class LeaseLedgerTest {
    private static final ModelResult LOST = ModelResult.error(Status.LEASE_LOST);

    private long millis;
    private LeaseLedger ledger = new LeaseLedger(1, 1, new ClusterTime(() -> millis));

    @Test
    void twoHoldOnePermitOnlyOnceTheFirstLeaseHasExpired() {
        grant("ada", 0, 1);
        millis += TERM_MILLIS;
        grant("bob", 0, 2);
        millis += TERM_MILLIS - 10;
        isBrokenBy(() -> grant("cyd", 0, 3), "at once");
    }

    @Test
    void aRenewalPutsOffTheExpiry() {
        Request ada = grant("ada", 100, 1);
        millis += 90;
        ada.sent(Verb.RENEW).answered(ok(true));
        millis += 90;
        isBrokenBy(() -> grant("bob", 0, 2), "at once");
    }

    @Test
    void aLateRenewalProvesThatALeaseWasHeldAllAlong() {
        Request ada = grant("ada", 100, 1);
        millis += 200;
        grant("bob", 0, 2);
        isBrokenBy(() -> ada.sent(Verb.RENEW).answered(ok(true)), "at once");
    }

    @Test
    void aGrantThatHasExpiredOnItsWayIsNotReturned() {
        Request ada = ledger.asked("ada", 1, 0);
        millis += TERM_MILLIS;
        grant("bob", 0, 2);
        isBrokenBy(() -> ada.answered(ok(1)), "at once");
    }

    @Test
    void permitsAreAddedUp() {
        ledger = new LeaseLedger(1, 3, new ClusterTime(() -> millis));
        ledger.asked("ada", 2, 0).answered(ok(1));
        grant("bob", 0, 2);
        isBrokenBy(() -> grant("cyd", 0, 3), "at once");
    }

    @Test
    void aCloseThatFinishesHasEndedEveryOrdinaryLease() {
        ledger = new LeaseLedger(1, 2, new ClusterTime(() -> millis));
        Request ordinary = grant("ada", 0, 1);
        Request withTerm = grant("ada", 5000, 2);
        ledger.closing("ada");
        assertThat(ledger.finishedClosing("ada")).containsExactly(ordinary);
        withTerm.sent(Verb.RELEASE).answered(ok(true));
        isBrokenBy(() -> ordinary.sent(Verb.RELEASE).answered(ok(true)), "after its end");
    }

    @Test
    void closingFreesNoLeaseThatHasATimeToLive() {
        grant("ada", 0, 1);
        ledger.closing("ada");
        grant("bob", 5000, 2);
        ledger.closing("bob");
        isBrokenBy(() -> grant("cyd", 0, 3), "at once");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void leaseNumbersRise(int next) {
        grant("ada", 0, 2).sent(Verb.RELEASE).answered(ok(true));
        isBrokenBy(() -> grant("bob", 0, next), "did not rise");
    }

    @Test
    void onlyALongTimeToLiveOfUnknownOutcomeMayKeepAPermit() {
        ledger.asked("ada", 1, 0).answered(ModelResult.NO_ANSWER);
        ledger.asked("bob", 1, 3_600_000).answered(ModelResult.error(Status.WAIT_LIMIT));
        assertThat(ledger.permitsInDoubt()).isZero();
        ledger.asked("cyd", 1, 3_600_000).answered(ModelResult.NO_ANSWER);
        assertThat(ledger.permitsInDoubt()).isOne();
    }

    @Test
    void aReleaseThatDidNotHappenFreesNothing() {
        Request ada = grant("ada", 0, 1);
        ada.sent(Verb.RELEASE).answered(ModelResult.error(Status.NOT_SENT));
        isBrokenBy(() -> ada.sent(Verb.RELEASE).answered(LOST), "before its time");
    }

    @Test
    void aReleasedLeaseStaysReleased() {
        Request ada = grant("ada", 0, 1);
        ada.sent(Verb.RELEASE).answered(ok(true));
        isBrokenBy(() -> ada.sent(Verb.RENEW).answered(ok(true)), "after its end");
    }

    @Test
    void aLostLeaseStaysLost() {
        Request ada = grant("ada", 0, 1);
        millis += TERM_MILLIS;
        ada.sent(Verb.RENEW).answered(LOST);
        isBrokenBy(() -> ada.sent(Verb.RELEASE).answered(ok(true)), "after its end");
    }

    @Test
    void anItemIsConfirmedExactlyOnce() {
        grant("ada", 0, List.of(1, 0)).sent(Verb.RELEASE).answered(ok(true));
        assertThat(ledger.violationsOfItems()).containsExactly("item 0 was lost");
        confirm(2, 0);
        assertThat(ledger.violationsOfItems()).isEmpty();
        confirm(3, 0);
        assertThat(ledger.violationsOfItems()).singleElement().asString().contains("after it was confirmed");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReleasedItemReturnsToItsPlace(int next) {
        ledger = new LeaseLedger(2, 1, new ClusterTime(() -> millis));
        grant("ada", 0, List.of(1, 0)).sent(Verb.RELEASE).answered(ok(true));
        confirm(2, next);
        confirm(3, 1 - next);
        assertThat(ledger.violationsOfItems()).hasSize(next).allMatch(found -> found.contains("passed over"));
    }

    @Test
    void aLongLeaseThatWasGivenUpIsInDoubtUntilItsClientHasClosedCleanly() {
        ledger.asked("ada", 1, 2 * TERM_MILLIS).answered(ModelResult.NO_ANSWER);
        assertThat(ledger.permitsInDoubt()).isOne();
        ledger.closedCleanly("ada");
        assertThat(ledger.permitsInDoubt()).isZero();
    }

    private void confirm(int number, int item) {
        grant("bob", 0, List.of(number, item)).sent(Verb.CONFIRM).answered(ok(true));
    }

    private Request grant(String client, long ttlMillis, Object grant) {
        Request request = ledger.asked(client, 1, ttlMillis);
        request.answered(ok(grant));
        return request;
    }

    private void isBrokenBy(Runnable ending, String complaint) {
        assertThat(ledger.violations()).isEmpty();
        ending.run();
        assertThat(ledger.violations()).anyMatch(found -> found.contains(complaint));
    }
}
