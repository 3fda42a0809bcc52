package io.muster.simulation.check;

import static io.muster.simulation.check.PermitLedger.Kind.ACQUIRE;
import static io.muster.simulation.check.PermitLedger.Kind.RELEASE;
import static io.muster.simulation.check.PermitLedger.Kind.RENEW;
import static io.muster.simulation.model.ModelResult.NO_ANSWER;
import static io.muster.simulation.model.ModelResult.error;
import static io.muster.simulation.model.ModelResult.ok;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.check.PermitLedger.Claim;
import io.muster.simulation.check.PermitLedger.Kind;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class PermitLedgerTest {
    private static final Claim ADA = new Claim("ada", 1, true, false);
    private static final Claim BOB = new Claim("bob", 1, true, false);
    private static final Claim BRIEF = new Claim("brief", 1, false, false);

    private long ticks;
    private final PermitLedger ledger = new PermitLedger(1, () -> ticks++);

    private void call(Claim claim, Kind kind, ModelResult result) {
        ledger.sent(claim.label(), claim, kind).answered(result);
    }

    private void assertFound(long free, String what) {
        assertThat(ledger.violations(free)).singleElement().asString().contains(what);
    }

    @Test
    void twoMayHoldOnePermitInTurnOnlyIfTheFirstLeaseCanHaveLapsed() {
        call(BRIEF, ACQUIRE, ok(1));
        call(ADA, ACQUIRE, ok(2));
        assertThat(ledger.violations(1)).isEmpty();
        call(BRIEF, RENEW, ok(true));
        assertFound(1, "held at once");
    }

    @Test
    void nobodyGetsInWhileARerunAndItsEarlierRunHoldAllThePermits() {
        PermitLedger ofTwo = new PermitLedger(2, () -> ticks++);
        ofTwo.sent("named ada run 1", new Claim("ada/0", 1, true, true), ACQUIRE)
                .answered(ok(1));
        ofTwo.sent("named ada run 2", new Claim("ada/1", 1, true, true), ACQUIRE)
                .answered(ok(2));
        assertThat(ofTwo.violations(2)).isEmpty();
        ofTwo.sent("bob", BOB, ACQUIRE).answered(ok(3));
        assertThat(ofTwo.violations(2)).singleElement().asString().contains("held at once");
    }

    @Test
    void aRerunUsesAnotherWorkersPermitsOnlyWhileThatOnesRerunWaits() {
        Claim adaWrites = new Claim("ada/0", 2, true, true);
        Claim bobWrites = new Claim("bob/0", 2, true, true);
        for (String bobsRerun : List.of("absent", "waits", "is in")) {
            PermitLedger ofTwo = new PermitLedger(2, () -> ticks++);
            ofTwo.sent("named ada run 1", adaWrites, ACQUIRE).answered(ok(1));
            ofTwo.sent("named ada run 1", adaWrites, RELEASE).answered(ok(true));
            ofTwo.sent("named bob run 1", bobWrites, ACQUIRE).answered(ok(2));
            ofTwo.sent("named bob run 1", bobWrites, RELEASE).answered(ok(true));
            ofTwo.sent("named bob run 1", new Claim("bob/1", 1, true, true), ACQUIRE)
                    .answered(ok(3));
            if (!bobsRerun.equals("absent")) {
                ofTwo.sent("named bob run 2", bobWrites, ACQUIRE)
                        .answered(bobsRerun.equals("waits") ? NO_ANSWER : ok(2));
            }
            ofTwo.sent("named ada run 2", adaWrites, ACQUIRE).answered(ok(1));
            assertThat(ofTwo.violations(2).isEmpty()).as(bobsRerun).isEqualTo(bobsRerun.equals("waits"));
        }
    }

    @Test
    void aRerunLendsNothingOnceItsRepeatHasEndedItsWait() {
        Claim adas = new Claim("ada/0", 1, true, true);
        Claim bobs = new Claim("bob/0", 1, true, true);
        ledger.sent("named ada run 1", adas, ACQUIRE).answered(ok(1));
        ledger.sent("named ada run 1", adas, RELEASE).answered(ok(true));
        ledger.sent("named bob run 1", bobs, ACQUIRE).answered(ok(2));
        ledger.sent("named bob run 1", bobs, RELEASE).answered(ok(true));
        ledger.sent("named bob run 1", new Claim("bob/1", 1, true, true), ACQUIRE)
                .answered(ok(3));
        ledger.sent("named bob run 2", bobs, ACQUIRE).answered(NO_ANSWER);
        ledger.sent("named bob run 2", bobs, ACQUIRE).answered(ok(2));
        ledger.sent("named bob run 2", bobs, RELEASE).answered(ok(true));
        assertThat(ledger.violations(1)).isEmpty();
        ledger.sent("named ada run 2", adas, ACQUIRE).answered(ok(1));
        assertFound(1, "held at once");
    }

    @Test
    void aRerunLendsNoLeaseFromBeforeTheOneThatItWaitsFor() {
        Claim adas = new Claim("ada/0", 1, true, true);
        ledger.sent("named ada run 1", adas, ACQUIRE).answered(ok(1));
        ledger.sent("named ada run 1", adas, RELEASE).answered(ok(true));
        ledger.sent("named bob run 1", new Claim("bob/0", 1, true, true), ACQUIRE)
                .answered(ok(2));
        ledger.sent("named bob run 2", new Claim("bob/1", 1, true, true), ACQUIRE);
        assertThat(ledger.violations(1)).isEmpty();
        ledger.sent("named ada run 2", adas, ACQUIRE).answered(ok(1));
        assertFound(1, "held at once");
    }

    @Test
    void leaseNumbersRise() {
        call(ADA, ACQUIRE, ok(2));
        call(ADA, RELEASE, ok(true));
        call(BOB, ACQUIRE, ok(1));
        assertFound(1, "numbers fell");
    }

    @Test
    void anAcquireThatDidNotHappenHoldsNothing() {
        call(ADA, ACQUIRE, NO_ANSWER);
        assertThat(ledger.violations(0)).isEmpty();
        call(ADA, ACQUIRE, error(Status.WAIT_LIMIT));
        assertFound(0, "free at the end");
    }

    /** Seed 111003992. */
    @Test
    void anExpiredAcquireStaysInDoubtAfterANewOneSoClosingMustWarn() {
        call(ADA, ACQUIRE, error(Status.EXPIRED));
        call(ADA, ACQUIRE, error(Status.WAIT_LIMIT));
        assertThat(ledger.violations(0)).isEmpty();
        ledger.closedCleanly("ada");
        assertFound(0, "free at the end");
    }

    /** Seed 400054409. */
    @Test
    void anAcquireThatFollowsAnExpiredOneMayHoldPermitsOfItsOwn() {
        ModelResult expired = error(Status.EXPIRED);
        assertMayHold(2, "ada", expired, NO_ANSWER);
        assertMayHold(2, "ada", expired, expired);
        assertMayHold(2, "ada", NO_ANSWER, expired, NO_ANSWER, NO_ANSWER);
    }

    @Test
    void anAcquireThatIsResumedHoldsItsPermitsOnce() {
        ModelResult expired = error(Status.EXPIRED);
        assertMayHold(1, "ada", NO_ANSWER, NO_ANSWER);
        assertMayHold(1, "ada", NO_ANSWER, expired);
        assertMayHold(1, "ada", expired, NO_ANSWER, error(Status.WAIT_LIMIT));
        assertMayHold(1, "named ada run 1", expired, NO_ANSWER);
    }

    private void assertMayHold(long most, String client, ModelResult... results) {
        PermitLedger ofFive = new PermitLedger(5, () -> ticks++);
        Claim claim = new Claim("ada/0", 1, true, client.startsWith(PermitLedger.NAMED));
        for (ModelResult result : results) {
            ofFive.sent(client, claim, ACQUIRE).answered(result);
        }
        assertThat(ofFive.violations(5 - most)).isEmpty();
        assertThat(ofFive.violations(5 - most - 1)).singleElement().asString().contains("free at the end");
    }

    @Test
    void aClientThatClosedWithoutAWarningHoldsNothing() {
        call(ADA, ACQUIRE, NO_ANSWER);
        ledger.closedCleanly("ada");
        assertFound(0, "free at the end");
    }

    @Test
    void aReleaseThatDidNotHappenFreesNothing() {
        call(ADA, ACQUIRE, ok(1));
        call(ADA, RELEASE, error(Status.NOT_SENT));
        call(ADA, RELEASE, ok(false));
        assertFound(1, "lost");
    }

    @Test
    void aReleasedLeaseStaysReleased() {
        call(ADA, ACQUIRE, ok(1));
        call(ADA, RELEASE, ok(true));
        call(ADA, RENEW, ok(true));
        assertFound(1, "after its release");
    }
}
