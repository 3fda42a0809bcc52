package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class LoneCallerTest {
    private static final int CALLS = 100;

    private final LoneCaller lone = new LoneCaller();
    private int bytes = 100;

    @Test
    void aQuickCallerIsNoticedUntilItPauses() {
        long end = call(_ -> 7, 1);
        assertThat(lone.isCalling(end)).isTrue();
        assertThat(lone.isCalling(end + 3)).isFalse();
    }

    @Test
    void aSlowCallerKeepsNoThreadAwake() {
        assertThat(lone.isCalling(call(_ -> 7, 3))).isFalse();
    }

    @Test
    void unlessItsCallsAreLongEnoughToTakeThatTime() {
        bytes = 64 << 10;
        long end = call(_ -> 7, 5);
        assertThat(lone.isCalling(end + 5)).isTrue();
        assertThat(lone.isCalling(end + 10)).isFalse();
    }

    @Test
    void severalCallersKeepNoThreadAwake() {
        assertThat(lone.isCalling(call(i -> i % 10 == 0 ? 8 : 7, 1))).isFalse();
        assertThat(lone.isCalling(call(_ -> LoneCaller.SEVERAL, 0))).isFalse();
    }

    private long call(IntUnaryOperator caller, long gapMillis) {
        for (int i = 1; i <= CALLS; i++) {
            lone.onCall(caller.applyAsInt(i), bytes, i * gapMillis);
        }
        return CALLS * gapMillis;
    }
}
