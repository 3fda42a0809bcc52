package io.muster.node.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedLineTest {
    private static final Payload RUN = Payload.of(new byte[100_000]);

    private final PacedLine line = new PacedLine();

    @Test
    void runsKeepToThePace() {
        line.setPace(1000, 0);
        add(3);
        assertThat(takeDue(Integer.MAX_VALUE)).hasSize(1);

        line.setPace(1000, 99);
        assertThat(line.isDue()).isFalse();
        line.setPace(1000, 100);
        assertThat(takeDue(Integer.MAX_VALUE)).hasSize(1);
        line.setPace(Backlog.ANY_PACE, 101);
        assertThat(takeDue(Integer.MAX_VALUE)).hasSize(1);
        assertThat(line.bytes()).isZero();
    }

    @Test
    void aLineThatWouldTakeLongHasNoRoom() {
        line.setPace(100, 0);
        assertThat(line.hasRoom()).isTrue();
        add(1);
        assertThat(line.hasRoom()).isFalse();
    }

    @Test
    void aLongRunLeavesInPiecesOfWhichOnlyTheLastIsAwaited() {
        Runnable applied = () -> {};
        line.add(RUN, applied);

        assertThat(takeDue(30_000))
                .containsExactly(
                        new PacedLine.Stretch(RUN.slice(0, 30_000), true, false, null),
                        new PacedLine.Stretch(RUN.slice(30_000, 60_000), false, false, null),
                        new PacedLine.Stretch(RUN.slice(60_000, 100_000), false, true, applied));
    }

    private void add(int runs) {
        for (int i = 0; i < runs; i++) {
            line.add(RUN, null);
        }
    }

    private List<PacedLine.Stretch> takeDue(int pieceBytes) {
        List<PacedLine.Stretch> taken = new ArrayList<>();
        while (line.isDue()) {
            taken.add(line.take(pieceBytes));
        }
        return taken;
    }
}
