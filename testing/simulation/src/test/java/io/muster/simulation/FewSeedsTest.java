package io.muster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The part of {@link SeedsTest} that {@code scripts/check --quick} has time for. */
class FewSeedsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedKeepsEveryPromise(long seed) {
        assertThat(SeededRun.run(seed, null).violation()).isNull();
    }
}
