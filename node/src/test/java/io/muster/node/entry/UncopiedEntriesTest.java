package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.replication.Entry;
import io.muster.replication.LogPosition;
import io.muster.replication.MessageCodec;
import io.muster.replication.RaftMessage;
import io.muster.state.core.Room;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A large run is applied from the array that it arrived in. */
class UncopiedEntriesTest {
    private final byte[] array = new byte[3 * Payload.BULK_BYTES];
    private final Payload run = Payload.of(array);

    @Test
    void onAPrimaryEvenIfItIsLoggedInPieces() {
        List<Payload> parts = run.cut(Payload.BULK_BYTES);
        Entry joined = Pieces.join(List.of(
                new Entry(1, Commands.piece(parts.get(0))),
                new Entry(1, Commands.piece(parts.get(1))),
                new Entry(1, Commands.lastPiece(5, 7, Room.UNLIMITED, parts.get(2)))));

        assertThat(joined).isEqualTo(new Entry(1, Commands.calls(5, 7, Room.UNLIMITED, run)));
        assertThat(arrayOf(Pieces.inOneArray(joined))).isSameAs(array);
    }

    @Test
    void onAFollowerUnlessThatWouldKeepAMuchLargerPacket() {
        Entry entry = new Entry(1, Commands.calls(0, 0, Room.UNLIMITED, run));
        ByteWriter out = new ByteWriter();
        MessageCodec.write(out, new RaftMessage.Append(1, LogPosition.NOTHING, List.of(entry), 0, 0, 0, 0, 1, false));
        byte[] alone = out.toArray();
        byte[] shared = out.raw(array).toArray();

        assertThat(arrayOf(entryIn(alone))).isSameAs(alone);
        assertThat(arrayOf(entryIn(shared))).hasSize(entry.length());
    }

    private static Entry entryIn(byte[] packet) {
        return ((RaftMessage.Append) MessageCodec.read(new ByteReader(packet)))
                .entries()
                .getFirst();
    }

    private static byte[] arrayOf(Entry entry) {
        return Commands.Calls.read(entry).envelopes().array();
    }
}
