package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class QuickRoundsTest {
    private static final long MILLI = 1_000_000;

    private long now;
    private final Cohorts cohorts = new Cohorts(() -> now, () -> {});
    private @Nullable Cohort last;

    @Test
    void theyAreNoticedUntilTheyStop() {
        assertThat(cohorts.hasQuickRounds()).isFalse();
        round(10);
        round(10);
        assertThat(cohorts.hasQuickRounds()).isTrue();
        now += 30 * MILLI;
        assertThat(cohorts.hasQuickRounds()).isFalse();
    }

    @Test
    void aShortWaitAtTheEndOfALongRoundIsNone() {
        round(10);
        now += 1000 * MILLI;
        round(1);
        assertThat(cohorts.hasQuickRounds()).isFalse();
    }

    private void round(long waitMillis) {
        last = cohorts.join(1, 7, last);
        now += waitMillis * MILLI;
        cohorts.onReleased(last);
    }
}
