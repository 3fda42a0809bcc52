package io.muster.client.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.LeaseCalls;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnconfirmedItemTest {
    private static final LeaseTerms RECEIVE = new LeaseTerms(LeaseCalls.QUEUE, "jobs", MethodEffect.RECEIVE, 0, 0);

    /** Once packed, the larger item is too long for a call, and the smaller only for a node to store. */
    @ParameterizedTest
    @ValueSource(ints = {32_696, 32_720})
    void anItemThatPackingWouldMakeTooLargeHasARecordThatFits(int arrays) {
        double[] dense = new double[256];
        Arrays.fill(dense, 0.1);
        List<double[]> item = Collections.nCopies(arrays, dense);

        UnconfirmedItem released = requireNonNull(UnconfirmedItem.of(RECEIVE, 7, item));

        assertThat(released.record().size()).isLessThan(64 << 20);
        assertThat(released.isSettledBy(Result.of(List.of(8L, item, false), 0))).isTrue();
        assertThat(released.isSettledBy(Result.of(List.of(8L, item, true), 0))).isFalse();
    }
}
