package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingSpellTest {
    private static final long MILLI = 1_000_000;

    private final PollingSpell polling = new PollingSpell(0);

    @Test
    void aThreadThatKeepsItsCorePollsForAMillisecondEachTime() {
        assertThat(polling.begins(0)).isTrue();
        assertThat(polling.goesOn(MILLI / 2)).isTrue();
        assertThat(polling.goesOn(MILLI)).isFalse();
        assertThat(polling.begins(2 * MILLI)).isTrue();
    }

    @Test
    void oneThatLosesItSleepsAtOnceForAWhile() {
        polling.begins(0);
        assertThat(polling.goesOn(3 * MILLI)).isFalse();
        assertThat(polling.begins(100 * MILLI)).isFalse();
        assertThat(polling.begins(200 * MILLI)).isTrue();
    }
}
