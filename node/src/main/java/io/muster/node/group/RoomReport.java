package io.muster.node.group;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Message;
import io.muster.state.Room;
import org.jspecify.annotations.Nullable;

/**
 * What follows each acknowledgement of a backup.
 *
 * @param wantsSnapshot whether the entries that it lacks are too much for its heap
 * @param pace how fast its node can take the group's entries
 */
public record RoomReport(Room room, boolean wantsSnapshot, long pace) {
    /** Null unless the message that has just been read is an acknowledgement. */
    public static @Nullable RoomReport readAfter(Message message, ByteReader in) {
        return message instanceof Message.Ack ? new RoomReport(Room.read(in), in.bool(), in.i64()) : null;
    }

    void write(ByteWriter out) {
        room.write(out).bool(wantsSnapshot).i64(pace);
    }
}
