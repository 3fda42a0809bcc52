package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Credits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** When a home stops holding a round's totals. */
class HoldingTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long ROUND = 10_000 * MILLISECOND;
    private static final long GAP = 100 * MILLISECOND;
    private static final int FLEET = 100;

    @Test
    void workersThatKeepTricklingInDoNotHoldATotalForLong() {
        Cohort cohort = released(FLEET);
        long now = ROUND;
        while (cohort.nanosLeft(ROUND, now) > 0) {
            now += GAP;
            cohort.countBack(1, now, ROUND);
        }
        assertThat(now - ROUND).isEqualTo(Cohort.MOST_HELD_NANOS);
    }

    @Test
    void workersThatAskForRoomAreAwaitedLongerButNotForEver() {
        Cohort cohort = released(FLEET);
        long now = ROUND;
        while (cohort.nanosLeft(ROUND, now) > 0) {
            now += GAP;
            cohort.onBulkComing(now);
        }
        assertThat(now - ROUND).isEqualTo(Cohort.MOST_HELD_WITH_BULK_NANOS);
    }

    @Test
    void aFramesOrderIsThatOfItsRarestKey() {
        Agenda agenda = new Agenda();
        long first = agenda.announce(new int[] {2, 1}, 0);
        assertThat(agenda.announce(new int[] {1}, Credits.ORDER_GAP)).isEqualTo(first);
        for (int worker = 0; worker < 20; worker++) {
            agenda.announce(new int[] {1, 2}, Credits.ORDER_GAP);
        }

        long ofBusyKeys = agenda.announce(new int[] {1, 2}, Credits.ORDER_GAP);
        assertThat(agenda.announce(new int[] {1, 3}, Credits.ORDER_GAP)).isStrictlyBetween(first, ofBusyKeys);
        assertThat(ofBusyKeys).isLessThan(Credits.ORDER_GAP);
    }

    @Test
    void aPauseIsBorneOnlyByAProgramThatSeldomMisses() {
        long round = 96 * MILLISECOND;
        List<Long> patiences = new ArrayList<>();
        Cohort cohort = new Cohort(1, 0);
        cohort.release(0);
        for (int number = 1; number <= 11; number++) {
            cohort = new Cohort(1, cohort);
            cohort.join();
            cohort.hasLargePiles = true;
            long now = number * round;
            cohort.release(now);
            long patience = cohort.nanosLeft(now, now);
            patiences.add(patience / MILLISECOND);
            if (number < 10) {
                assertThat(cohort.nanosLeft(now, now + patience)).isZero();
            }
        }
        assertThat(patiences).containsExactly(32L, 6L, 6L, 6L, 6L, 6L, 6L, 6L, 32L, 6L, 32L);
    }

    @Test
    void theLastWorkerWakesTheSender() {

        AtomicInteger wakes = new AtomicInteger();
        Cohorts cohorts = new Cohorts(() -> ROUND, wakes::incrementAndGet);
        Cohort cohort = released(2);

        cohorts.countBack(cohort, 1);
        assertThat(wakes).hasValue(0);
        cohorts.countBack(cohort, 1);
        assertThat(wakes).hasValue(1);
    }

    private static Cohort released(int workers) {
        Cohort cohort = new Cohort(workers, 0);
        for (int worker = 0; worker < workers; worker++) {
            cohort.join();
        }
        cohort.release(ROUND);
        return cohort;
    }
}
