package io.muster.node.flow;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.RaftMessage;
import io.muster.state.core.Room;
import org.jspecify.annotations.Nullable;

/**
 * What follows each acknowledgement of a follower.
 *
 * @param wantsSnapshot whether the entries that it lacks are too much for its heap
 * @param pace how fast its node can take the group's entries
 * @param forDeletes how many bytes of long deletes its disk could take from the primary's node
 * @param forRounds what its room for records would be without the {@link RoundLeftovers}
 */
public record RoomReport(Room room, boolean wantsSnapshot, long pace, long forDeletes, long forRounds) {
    /** Null unless the message that has just been read is an acknowledgement. */
    public static @Nullable RoomReport readAfter(RaftMessage message, ByteReader in) {
        return message instanceof RaftMessage.Ack
                ? new RoomReport(Room.read(in), in.bool(), in.i64(), in.varint(), in.signed())
                : null;
    }

    public void write(ByteWriter out) {
        room.write(out).bool(wantsSnapshot).i64(pace).varint(forDeletes).signed(forRounds);
    }
}
