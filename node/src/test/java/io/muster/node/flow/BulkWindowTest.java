package io.muster.node.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkWindowTest {
    private static final int ENTRY_BYTES = 100;

    private final BulkWindow window = new BulkWindow(3 * ENTRY_BYTES, 3 * ENTRY_BYTES / 4);
    private final StringBuilder turns = new StringBuilder();
    private final Endless first = new Endless('a');
    private final Endless second = new Endless('b');

    @Test
    void primariesTakeTurnsAsTheirEntriesCommit() {
        fill(0);
        fill(1);
        assertThat(turns).hasToString("aba");
        assertThat(window.hasWork()).isFalse();

        first.uncommitted -= ENTRY_BYTES;
        fill(2);
        assertThat(turns).hasToString("abab");
    }

    @Test
    void aGroupThatCannotCommitDoesNotStopTheOthers() {
        window.fill(List.of(first), 0);
        fill(99);
        assertThat(second.uncommitted).isZero();

        fill(100);
        assertThat(second.uncommitted).isPositive();
    }

    @Test
    void itIsNarrowForAWhileAfterSmallCalls() {
        window.onSmallCalls(0);
        fill(49);
        assertThat(turns).hasToString("a");

        fill(50);
        assertThat(turns).hasToString("aba");
    }

    @ParameterizedTest
    @ValueSource(longs = {256, 1024, 65_536})
    void onRealNodesItNarrowsToAQuarter(long heapMebibytes) {
        NodeSettings settings = NodeSettings.defaults(heapMebibytes << 20);
        assertThat(settings.narrowBulkWindowBytes()).isEqualTo(settings.bulkWindowBytes() / 4);
    }

    @Test
    void aPrimaryThatHasGoneLeavesItsRoom() {
        window.fill(List.of(first), 0);
        window.fill(List.of(second), 1);

        assertThat(turns).hasToString("aaabbb");
    }

    private void fill(long now) {
        window.fill(List.of(first, second), now);
    }

    private final class Endless implements BulkWindow.Source {
        private final char name;
        long uncommitted;

        Endless(char name) {
            this.name = name;
        }

        @Override
        public long uncommittedBytes() {
            return uncommitted;
        }

        @Override
        public boolean hasBulkDue() {
            return true;
        }

        @Override
        public int logBulk() {
            turns.append(name);
            uncommitted += ENTRY_BYTES;
            return ENTRY_BYTES;
        }
    }
}
