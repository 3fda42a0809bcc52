package io.muster.placement.map;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import java.util.Map;
import java.util.TreeMap;

/** What one node's housekeeping says to another's. Any of it may be lost, late or repeated. */
public sealed interface GossipMessage {
    /** The sender is alive and has this version of the map. */
    record Pulse(long version) implements GossipMessage {}

    /** What the receiver's map lacks. */
    record Changes(byte[] changes) implements GossipMessage {}

    /** Asks the receiver to tell the directory where the sender is: answers cannot reach a new address before that. */
    record Announcement(Member details) implements GossipMessage {}

    /** To the directory's replicas: for how many milliseconds each of these neighbours has been silent. */
    record Silences(Map<Integer, Long> millisByNode) implements GossipMessage {}

    /** To the directory's replicas: the calls a second of each group that the sender is primary of. */
    record Loads(Map<Integer, Long> rateByGroup) implements GossipMessage {}

    /** Asks for a pulse, from a node that may not be a neighbour. */
    record RollCall() implements GossipMessage {}

    /**
     * To the directory's replicas: how much data the sender holds, and may hold.
     *
     * @param densityByGroup the bytes that each of its groups would have if it spanned all slots, which a split leaves as is
     */
    record Holdings(long heldBytes, long limitBytes, Map<Integer, Long> densityByGroup) implements GossipMessage {
        /** Below a tenth of its limit, a node's memory is no reason to move anything. */
        public static boolean isNotable(long heldBytes, long limitBytes) {
            return heldBytes > limitBytes / 10;
        }

        public boolean isNotable() {
            return isNotable(heldBytes, limitBytes);
        }
    }

    /** Asks the receiver to tell its holdings. */
    record HoldingsQuery() implements GossipMessage {}

    default byte[] encode() {
        ByteWriter out = new ByteWriter();
        switch (this) {
            case Pulse(long version) -> out.u8(1).varint(version);
            case Changes(byte[] changes) -> out.u8(2).blob(changes);
            case Announcement(Member details) -> details.write(out.u8(3));
            case Silences(Map<Integer, Long> millis) -> writeTable(out.u8(4), millis);
            case Loads(Map<Integer, Long> rates) -> writeTable(out.u8(5), rates);
            case RollCall() -> out.u8(6);
            case Holdings(long held, long limit, Map<Integer, Long> densities) ->
                writeTable(out.u8(20).varint(held).varint(limit), densities);
            case HoldingsQuery() -> out.u8(21);
        }
        return out.toArray();
    }

    static GossipMessage decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int kind = in.u8();
        return switch (kind) {
            case 1 -> new Pulse(in.varint());
            case 2 -> new Changes(in.blob());
            case 3 -> new Announcement(Member.read(in));
            case 4 -> new Silences(readTable(in));
            case 5 -> new Loads(readTable(in));
            case 6 -> new RollCall();
            case 20 -> new Holdings(in.varint(), in.varint(), readTable(in));
            case 21 -> new HoldingsQuery();
            default -> throw new MalformedException("unknown housekeeping message " + kind);
        };
    }

    private static void writeTable(ByteWriter out, Map<Integer, Long> table) {
        out.varint(table.size());
        table.forEach((key, value) -> out.varint(key).varint(value));
    }

    private static Map<Integer, Long> readTable(ByteReader in) {
        Map<Integer, Long> table = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            table.put(in.natural(), in.varint());
        }
        return table;
    }
}
