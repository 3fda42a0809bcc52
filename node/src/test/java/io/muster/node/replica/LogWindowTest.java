package io.muster.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogWindowTest {
    private static final int ENTRY_BYTES = 600_000;

    private boolean hasSmallCalls = true;
    private int turnsAskedFor;
    private final LogWindow window = new LogWindow(1 << 20, () -> hasSmallCalls, _ -> turnsAskedFor++);
    private final LogWindow.User first = window.new User();
    private final LogWindow.User second = window.new User();

    @Test
    void primariesTakeTurnsAsTheirEntriesAreApplied() {
        assertThat(first.admits(ENTRY_BYTES, 7)).isTrue();
        assertThat(second.admits(ENTRY_BYTES, 1)).isFalse();
        assertThat(first.admits(ENTRY_BYTES, 8)).isFalse();
        first.onApplied(6);
        assertThat(second.admits(ENTRY_BYTES, 1)).isFalse();

        turnsAskedFor = 0;
        first.onApplied(7);
        assertThat(turnsAskedFor).isPositive();
        assertThat(first.admits(ENTRY_BYTES, 8)).isFalse();
        assertThat(second.admits(ENTRY_BYTES, 1)).isTrue();
    }

    @Test
    void aGroupThatCannotCommitDoesNotStopTheOthers() {
        assertThat(first.admits(ENTRY_BYTES, 1)).isTrue();
        assertThat(second.admits(ENTRY_BYTES, 1)).isFalse();
        window.beginTurn(1000);
        assertThat(second.admits(ENTRY_BYTES, 1)).isTrue();
    }

    @Test
    void bulkIsNotHeldBackWithoutSmallCalls() {
        hasSmallCalls = false;
        for (int index = 1; index < 100; index++) {
            assertThat(first.admits(ENTRY_BYTES, index)).isTrue();
        }
    }
}
