package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplyCostTest {
    private static final int LARGE_BYTES = 900_000;

    private final ApplyCost cost = new ApplyCost(() -> 0, 1 << 20);

    @Test
    void aLargeEntryIsSlowUntilOneHasBeenFast() {
        assertThat(cost.isSlow(100)).isFalse();
        assertThat(cost.isSlow(LARGE_BYTES)).isTrue();
        cost.observe(LARGE_BYTES, 1_000_000);
        assertThat(cost.isSlow(LARGE_BYTES)).isFalse();
    }

    @Test
    void smallEntriesDoNotMakeASlowLargeOneForgotten() {
        cost.observe(LARGE_BYTES, 200_000_000);
        for (int i = 0; i < 100; i++) {
            cost.observe(100, 1000);
        }
        assertThat(cost.isSlow(100)).isFalse();
        assertThat(cost.isSlow(LARGE_BYTES)).isTrue();
    }
}
