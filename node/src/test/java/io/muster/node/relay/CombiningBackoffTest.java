package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CombiningBackoffTest {
    private static final long MINUTE = 60_000;

    private final CombiningBackoff backoff = new CombiningBackoff();

    @Test
    void aCallThatMustGoAloneDoesSoHoweverLongItWaitedInLine() {
        backoff.onRefused(true, MINUTE);
        assertThat(backoff.allows(true, 2 * MINUTE)).isFalse();
    }

    @Test
    void aCallIsSentBackThreeTimesAtMostHoweverSlowly() {
        int sentBack = 0;
        for (long now = MINUTE; sentBack < 10 && backoff.allows(sentBack > 0, now); now += MINUTE) {
            backoff.onRefused(false, now);
            sentBack++;
        }
        assertThat(sentBack).isEqualTo(3);
    }

    @Test
    void aMuchLaterCallStartsAfresh() {
        backoff.onRefused(true, MINUTE);
        assertThat(backoff.allows(false, 2 * MINUTE)).isTrue();
        assertThat(backoff.allows(true, 2 * MINUTE)).isTrue();
    }
}
