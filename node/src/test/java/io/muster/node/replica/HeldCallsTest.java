package io.muster.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Backlog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldCallsTest {
    private static final int LARGE = 100_000;
    private static final int SMALL = 100;

    private final List<Integer> logged = new ArrayList<>();
    private final HeldCalls held = new HeldCalls((_, _, length) -> logged.add(length));

    @Test
    void bulkKeepsToThePaceAndSmallCallsPassIt() {
        held.setPace(1000, 0);
        add(LARGE, LARGE, LARGE, SMALL);
        assertThat(logged).containsExactly(LARGE, SMALL);

        held.setPace(1000, 99);
        assertThat(held.bytes()).isEqualTo(2 * LARGE);
        held.setPace(1000, 100);
        assertThat(held.bytes()).isEqualTo(LARGE);
        held.setPace(Backlog.ANY_PACE, 101);
        assertThat(logged).containsExactly(LARGE, SMALL, LARGE, LARGE);
    }

    @Test
    void aLongLineTakesNoMoreOfItsKind() {
        held.setPace(100, 0);
        add(LARGE, LARGE);

        assertThat(held.hasRoomFor(LARGE)).isFalse();
        assertThat(held.hasRoomFor(SMALL)).isTrue();
    }

    private void add(int... lengths) {
        for (int length : lengths) {
            held.add(new byte[length], 0, length);
        }
    }
}
