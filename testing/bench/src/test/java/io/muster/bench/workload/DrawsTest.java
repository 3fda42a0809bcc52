package io.muster.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.junit.jupiter.api.Test;

class DrawsTest {
    private static final int DRAWS = 1_000_000;

    private final UniformRandomProvider random = new SplittableRandom(1)::nextLong;

    @Test
    void aThirdOfAHistogramIsZeroAndTheRestAveragesTwenty() {
        LongSummaryStatistics rest = LongStream.of(Histograms.draw(DRAWS, random))
                .filter(count -> count != 0)
                .summaryStatistics();

        assertThat(rest.getCount()).isCloseTo(DRAWS * 2L / 3, withinPercentage(1));
        assertThat(rest.getAverage()).isCloseTo(20, withinPercentage(1));
    }

    @Test
    void zipfFavoursZeroAndReachesTheLastNumber() {
        int[] counts = new int[256];
        IntSupplier zipf = Zipf.below(counts.length, random);
        IntStream.generate(zipf).limit(DRAWS).forEach(number -> counts[number]++);

        double harmonic = IntStream.rangeClosed(1, 256)
                .mapToDouble(rank -> Math.pow(rank, -0.99))
                .sum();
        assertThat((double) counts[0]).isCloseTo(DRAWS / harmonic, withinPercentage(1));
        assertThat((double) counts[255]).isCloseTo(counts[0] * Math.pow(256, -0.99), withinPercentage(15));
    }
}
