package io.muster.node.outlier;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.outlier.Testimony.Score;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacketLossTest {
    private static final Lateness ONE_LOSS = new Lateness(40, 30, 44);
    private static final Score STALLED = new Score(ONE_LOSS, new Lateness(12, 0, 1));

    private final PacketLoss loss = new PacketLoss();

    @Test
    void oneLinkInEachPeriodTellsIfItIsNotAlwaysTheSame() {
        assertThat(IntStream.range(0, 7)).noneMatch(period -> afterSignsFrom(period % 5));
        assertThat(afterSignsFrom(2)).isTrue();
        assertThat(afterSignsFrom()).isFalse();
    }

    @Test
    void oneBadLinkNeverTells() {
        assertThat(IntStream.range(0, 50))
                .noneMatch(period -> period % 2 == 0 ? afterSignsFrom(1) : afterSignsFrom(1, 2));
    }

    @Test
    void norDoOutagesThatAreFarApart() {
        assertThat(IntStream.range(0, 50))
                .noneMatch(period -> period % 8 < 3 ? afterSignsFrom(1, 2, 3, 4, 5) : afterSignsFrom());
    }

    @Test
    void norTheNodesOwnPausesThoughTheyAreReportedAPeriodLate() {
        assertThat(IntStream.range(0, 50))
                .noneMatch(period -> period % 2 == 0 ? loss.goesOn(30, false) : afterSignsFrom(1, 2, 3, 4, 5));
    }

    @Test
    void norLossThatOthersShareNowAndThen() {
        for (int period = 0; period < 100; period++) {
            if (period % 20 == 0) {
                loss.hear(0, new Score(ONE_LOSS, ONE_LOSS));
            }
            assertThat(afterSignsFrom(period % 5)).isFalse();
        }
    }

    private boolean afterSignsFrom(int... neighbours) {
        IntStream.of(neighbours).forEach(neighbour -> loss.hear(neighbour, STALLED));
        return loss.goesOn(0, false);
    }
}
