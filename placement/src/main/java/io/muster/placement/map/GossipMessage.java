package io.muster.placement.map;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Kind;
import io.muster.protocol.RecordCodec;
import java.util.Map;

/** What one node's housekeeping says to another's. Any of it may be lost, late or repeated. */
public sealed interface GossipMessage {
    RecordCodec<GossipMessage> CODEC = new RecordCodec<>(GossipMessage.class);

    /** The sender is alive and has this version of the map. */
    @Kind(5)
    record Pulse(long version) implements GossipMessage {}

    /** What the receiver's map lacks. */
    @Kind(1)
    record Changes(byte[] changes) implements GossipMessage {}

    /** Asks the receiver to tell the directory where the sender is: answers cannot reach a new address before that. */
    @Kind(0)
    record Announcement(Member details) implements GossipMessage {}

    /** To the directory's replicas: for how many milliseconds each of these neighbours has been silent. */
    @Kind(7)
    record Silences(Map<Integer, Long> millisByNode) implements GossipMessage {}

    /** To the directory's replicas: the calls a second of each group that the sender is primary of. */
    @Kind(4)
    record Loads(Map<Integer, Long> rateByGroup) implements GossipMessage {}

    /** Asks for a pulse, from a node that may not be a neighbour. */
    @Kind(6)
    record RollCall() implements GossipMessage {}

    /**
     * To the directory's replicas: how much data the sender holds, and may hold.
     *
     * @param densityByGroup the bytes that each of its groups would have if it spanned all slots, which a split leaves as is
     */
    @Kind(2)
    record Holdings(long heldBytes, long limitBytes, Map<Integer, Long> densityByGroup) implements GossipMessage {
        /** Below a tenth of its limit, a node's memory is no reason to move anything. */
        public static boolean isNotable(long heldBytes, long limitBytes) {
            return heldBytes > limitBytes / 10;
        }
    }

    /** Asks the receiver to tell its holdings. */
    @Kind(3)
    record HoldingsQuery() implements GossipMessage {}

    default byte[] encode() {
        return CODEC.encode(this);
    }

    static GossipMessage decode(byte[] bytes) {
        return CODEC.read(new ByteReader(bytes));
    }
}
