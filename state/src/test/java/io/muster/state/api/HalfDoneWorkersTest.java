package io.muster.state.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import org.junit.jupiter.api.Test;

class HalfDoneWorkersTest {
    @Test
    void partsThatWereCutShortListNoWorkerWhoseCheckpointTheyDropped() {
        HalfDoneWorkers records = new HalfDoneWorkers();
        HalfDoneWorkers checkpoints = new HalfDoneWorkers();
        for (int i = 100_000; i < 130_000; i++) {
            checkpoints.noteCheckpoint(3, "w" + i, i == 100_010 ? 5 : 9);
            if (i % 10 == 0) {
                records.noteRecords(3, "w" + i, 5);
            }
        }
        ByteWriter packet = new ByteWriter();
        checkpoints.write(packet);

        records.addAll(HalfDoneWorkers.read(new ByteReader(packet.toArray())));

        assertThat(records.names()).containsExactly("'w100010' in namespace 3");
        assertThat(records.isCutShort()).isTrue();
    }
}
