package io.muster.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTest {
    private final CatchUp catchUp = new CatchUp();

    @Test
    void aNodeThatStartsBehindWaitsUntilItHasKeptUpForAWhile() {
        assertThat(catchUp.goesOn(true, 1000)).isTrue();
        assertThat(catchUp.goesOn(true, 2500)).isTrue();
        assertThat(catchUp.goesOn(false, 4400)).isTrue();
        assertThat(catchUp.goesOn(false, 4500)).isFalse();
    }

    @Test
    void fallingBehindLaterDoesNotShedClients() {
        assertThat(catchUp.goesOn(false, 1000)).isFalse();
        assertThat(catchUp.goesOn(true, 1500)).isFalse();
    }

    @Test
    void itTakesHalfASecondWithPeersToKnowThatANodeIsNotBehind() {
        assertThat(catchUp.isUndecided(900)).isTrue();
        catchUp.goesOn(false, 1000);
        assertThat(catchUp.isUndecided(1499)).isTrue();
        assertThat(catchUp.isUndecided(1500)).isFalse();
    }

    @Test
    void aNodeThatNeverKeepsUpTakesItsShareInTheEnd() {
        for (long now = 1000; now < 31_000; now += 100) {
            assertThat(catchUp.goesOn(true, now)).isTrue();
        }
        assertThat(catchUp.goesOn(true, 31_000)).isFalse();
    }
}
