package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Entry;
import io.muster.replication.LogPosition;
import io.muster.replication.RaftMessage;
import io.muster.state.core.Room;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendLanesTest {
    @ParameterizedTest
    @CsvSource({"1, 40, DATA", "1000, 40, DATA", "1, 30000, BULK", "4000, 40, BULK"})
    void theLaneGoesByTheLargestCallUnlessThereAreVeryMany(int calls, int callBytes, Lane lane) {
        ByteWriter run = new ByteWriter();
        for (int i = 0; i < calls; i++) {
            int begun = Envelopes.beginCombined(run);
            Envelopes.end(run.raw(new byte[callBytes]), begun);
        }
        Entry entry = new Entry(1, Commands.calls(0, 0, Room.UNLIMITED, run.takePayload()));
        var append = new RaftMessage.Append(1, LogPosition.NOTHING, List.of(entry), 0, 0, 0, 0, 1, false);

        assertThat(new AppendLanes().laneFor(1, append)).isEqualTo(lane);
    }
}
