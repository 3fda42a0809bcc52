package io.muster.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LevelHistogramsTest {
    private final LevelHistograms histograms = new LevelHistograms(4, 1);

    @ParameterizedTest
    @CsvSource({"0, 40, 1", "4, 640, 0.9", "8, 10240, 0.47", "11, 71680, 0.16"})
    void aTaskHasARealForestsSizeAndShareOfZeros(int level, int kib, double share) {
        int[] counts = new LevelHistograms(level, 7).of(0, 0, 0);
        assertThat(counts.length * Integer.BYTES * LevelHistograms.TREES).isEqualTo(kib * 1024);
        assertThat(IntStream.of(counts).map(Integer::signum).average().orElseThrow())
                .isCloseTo(share, within(0.02));
    }

    @Test
    void aLostOrDoubledTaskIsFound() {
        assertThat(passes(0, 1, 2)).isTrue();
        assertThat(passes(0, 1)).isFalse();
        assertThat(passes(0, 1, 2, 2)).isFalse();
        assertThat(passes(0, 1, 1)).isFalse();
    }

    private boolean passes(int... merged) {
        return IntStream.range(0, LevelHistograms.TREES).allMatch(tree -> {
            int[] total = IntStream.range(0, histograms.of(5, 0, tree).length)
                    .map(bin -> IntStream.of(merged)
                            .map(task -> histograms.of(5, task, tree)[bin])
                            .sum())
                    .toArray();
            return histograms.isTotal(total, 5, 3, tree);
        });
    }
}
