package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RelaySharesTest {
    /** Or a parked call could keep the credit that the call which it waits for needs. */
    @ParameterizedTest
    @EnumSource(names = {"RESERVE", "COMMON", "BULK"})
    void aRelayIsCrowdedWheneverACallIsInLine(Share share) {
        for (int taken = 0; taken <= 100; taken++) {
            RelayShares shares = new RelayShares(new Credits(100), new Credits(100));
            shares.setOwnUnit(100);
            Credits credits = shares.of(share);
            credits.take(taken);
            credits.request(90, Fill.ALL, () -> {});
            assertThat(!credits.hasLine() || shares.isCrowded())
                    .as("%d taken", taken)
                    .isTrue();
        }
    }
}
