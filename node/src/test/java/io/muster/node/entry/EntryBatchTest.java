package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryBatchTest {
    private static final int RUN_BYTES = 15 << 10;

    @Test
    void totalsMakeLongerEntriesThanCallsButNoBulk() {
        assertThat(entriesOf(false)).containsOnly(2 * RUN_BYTES);
        assertThat(entriesOf(true)).containsOnly(4 * RUN_BYTES).noneMatch(Payload::isBulk);
    }

    private static List<Integer> entriesOf(boolean areTotals) {
        EntryBatch batch = new EntryBatch();
        for (int i = 0; i < 8; i++) {
            batch.add(Payload.of(new byte[RUN_BYTES]), areTotals);
        }
        List<Integer> lengths = new ArrayList<>();
        batch.drainTo(entry -> lengths.add(entry.length()));
        return lengths;
    }
}
