package io.muster.node.outlier;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.SegmentCounts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostSegmentsTest {
    private final LostSegments segments = new LostSegments();

    @Test
    void lossesTellAfterFourPeriodsAndNoLongerOnceTheyEnd() {
        assertThat(IntStream.range(0, 3)).noneMatch(_ -> after(100, 3, 0, false));
        assertThat(after(100, 3, 0, false)).isTrue();
        assertThat(after(100, 0, 0, false)).isFalse();
    }

    @Test
    void aFewAmongVeryManyNeverTell() {
        assertThat(IntStream.range(0, 20)).noneMatch(_ -> after(10_000, 10, 0, false));
    }

    @Test
    void norAShareThatOthersComeNear() {
        assertThat(IntStream.range(0, 20)).noneMatch(_ -> after(100, 3, 1, false));
    }

    @Test
    void norTheLossesOfTheBusiestNode() {
        assertThat(IntStream.range(0, 20)).noneMatch(_ -> after(100, 3, 0, true));
    }

    private boolean after(int sent, int lost, int lostElsewhere, boolean isExcused) {
        for (int neighbour = 0; neighbour < 2; neighbour++) {
            segments.add(neighbour, new SegmentCounts(sent, lost));
            segments.addElsewhere(new SegmentCounts(sent, lostElsewhere));
        }
        return segments.goesOn(isExcused);
    }
}
