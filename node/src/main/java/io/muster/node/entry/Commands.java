package io.muster.node.entry;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Entry;
import io.muster.state.core.Room;
import java.util.Arrays;

/** The entries that a primary proposes. Each starts with its kind. */
public final class Commands {
    /** Varint elapsed group time, varint cluster time, a {@link #ROOM} mark and the room, then envelopes. */
    public static final int CALLS = Entry.FIRST_COMMAND;

    /** Varint slot: the first of the new group. */
    public static final int SPLIT = Entry.SPLIT;

    /** Every replica takes its digest here. */
    public static final int AUDIT = CALLS + 2;

    /** How calls of deployed types ended, as the primary ran them. */
    public static final int OUTCOMES = CALLS + 3;

    /** Varint slots, falling: a group that version 0.1.0 forced gave up the range from each. Only replayed. */
    public static final int LEGACY_CEDE = CALLS + 4;

    /** Some bytes of a run of envelopes that is too long for one entry. */
    public static final int PIECE = CALLS + 5;

    /** As {@link #CALLS}, with the bytes that end such a run in place of envelopes. */
    public static final int LAST_PIECE = CALLS + 6;

    /** In its place, version 1 wrote 1 if a replica was full, and otherwise 0. */
    private static final int ROOM = 3;

    private static final int ROOM_OF_VERSION_2 = 2;

    private Commands() {}

    public static byte[] calls(long elapsedMillis, long clusterTime, Room room, byte[] envelopes, int from, int to) {
        ByteWriter header = new ByteWriter(64)
                .u8(CALLS)
                .varint(elapsedMillis)
                .varint(clusterTime)
                .u8(ROOM);
        room.write(header);
        byte[] command = Arrays.copyOf(header.array(), header.size() + to - from);
        System.arraycopy(envelopes, from, command, header.size(), to - from);
        return command;
    }

    public static byte[] piece(byte[] run, int from, int to) {
        return new ByteWriter(1 + to - from).u8(PIECE).raw(run, from, to - from).array();
    }

    /** Turns what {@link #calls} made of a run's last bytes into its last piece. */
    public static byte[] asLastPiece(byte[] calls) {
        calls[0] = (byte) LAST_PIECE;
        return calls;
    }

    /** A {@link #CALLS} entry, read as far as its envelopes. */
    public record Calls(long elapsedMillis, long clusterTime, boolean full, Room room, ByteReader envelopes) {
        public static Calls read(Entry entry) {
            ByteReader in = entry.body();
            long elapsedMillis = in.varint();
            long clusterTime = in.varint();
            int mark = in.u8();
            if (mark != ROOM && mark != ROOM_OF_VERSION_2) {
                return new Calls(elapsedMillis, clusterTime, mark != 0, Room.OF_VERSION_1, in);
            }
            Room room = mark == ROOM ? Room.read(in) : Room.read(in).asVersion2();
            return new Calls(elapsedMillis, clusterTime, room.isFull(), room, in);
        }
    }

    public static byte[] split(int slot) {
        return new ByteWriter().u8(SPLIT).varint(slot).toArray();
    }

    public static byte[] outcomes(byte[] outcomes) {
        return new ByteWriter(1 + outcomes.length).u8(OUTCOMES).raw(outcomes).toArray();
    }

    public static byte[] audit() {
        return new byte[] {AUDIT};
    }
}
