package io.muster.node.link;

import io.muster.protocol.ByteReader;
import java.util.List;

/** What a message between nodes is about. A packet is the sender's cluster time, its cluster's version if that has been raised, where it stands in an upgrade and both ends' epochs, then messages that start with this. */
public enum Topic {
    /** Group, replication message. */
    REPLICATION,
    /** Group, kind, length, envelopes. */
    CALLS,
    /** Relay, length, reply batch. */
    REPLIES,
    /** Group. */
    WHO_LEADS,
    /** Group, then its {@link Leadership}. */
    LEADERSHIP,
    /** Group, term, transfer, number, chunk. An empty chunk is the last. */
    SNAPSHOT_CHUNK,
    /** Group, transfer, chunks taken. */
    SNAPSHOT_ACK,
    /** Group, index, digest. */
    DIGEST,
    /** Bytes for the housekeeper. */
    HOUSEKEEPING,
    /** A {@link ForwardingHeader}, then a message to or from a router, on its way through {@link Junctions}. */
    VIA,
    /** Relay, length, then a result's id, the result unless the node has it already, and the tags that it answers. */
    SHARED_REPLIES,
    /** The sender's time, and whether its calls take this way. */
    PROBE,
    /** The probe's time, and whether the echo has crossed a faulty link. */
    ECHO,
    /** A node to which the sender passed on the receiver's calls, on a link that broke. Or itself, if its replies were on one. */
    LINK_CLOSED,
    /** A step in accepting the sender's epoch, or the receiver's. */
    HANDSHAKE,
    /** How far some other nodes' disks are known to have got. */
    WATERMARKS,
    /** A {@link io.muster.node.wire.PullMessage}. */
    PULL,
    /** A step of an upgrade's roll call. */
    UPGRADE,
    /** Its lane, the sender's time, what the sender thinks of the link, and padding. */
    PULSE,
    /** That time, whether the sender is fit, then for the data and the bulk lane the latest pulse and a measure of arrivals. */
    PULSE_ECHO,
    /** A spell of cluster time in which the sender's clients were uploading. */
    UPLOADS,
    /** How the receiver's timings compare with those of the sender's other neighbours. */
    TESTIMONY,
    /** Since version 7: a spell of cluster time in which the sender was frozen, or the instant of its start. */
    WAS_DOWN,
    /** Since version 7: the segments that the sender lately sent to the receiver, and then to its other neighbours. */
    SEGMENTS;

    private static final List<Topic> ALL = List.of(values());

    public static Topic read(ByteReader in) {
        return ALL.get(in.upTo(ALL.size() - 1));
    }

    /** Replication batches by itself and has few peers. Calls and replies go everywhere, a few at a time. */
    boolean mayWait() {
        return this == CALLS || this == REPLIES || this == SHARED_REPLIES || this == VIA || this == PULSE_ECHO;
    }

    public boolean isWork() {
        return switch (this) {
            case PULSE, PULSE_ECHO, UPLOADS, TESTIMONY, WAS_DOWN, SEGMENTS -> false;
            default -> true;
        };
    }

    boolean passesJunctions() {
        return switch (this) {
            case CALLS, REPLIES, SHARED_REPLIES, WHO_LEADS, LEADERSHIP, PROBE, ECHO, LINK_CLOSED, PULL -> true;
            default -> false;
        };
    }

    @SuppressWarnings("EnumOrdinal") // The order above is part of the protocol between nodes, so a new topic goes last.
    public int code() {
        return ordinal();
    }
}
