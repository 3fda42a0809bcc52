package io.muster.node.identity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RankTest {
    private final Rank accepted = new Rank(9005, 3, true, true, new Epoch(9007, 1));

    @Test
    void aStartOverAboveTheOthersEpochWinsWithNoSupporters() {
        Rank fresh = new Rank(9008, 0, false, false, new Epoch(9008, 2));
        assertThat(fresh.isAbove(accepted)).isTrue();
        assertThat(accepted.isAbove(fresh)).isFalse();
    }

    @Test
    void oneThatTheOtherHasRunPastIsRefusedForGoodAndGivesWay() {
        Rank refused = new Rank(9006, 0, false, false, new Epoch(9007, 2));
        assertThat(accepted.isAbove(refused)).isTrue();
        assertThat(refused.isAbove(accepted)).isFalse();
    }
}
