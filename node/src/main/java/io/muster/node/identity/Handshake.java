package io.muster.node.identity;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Kind;
import io.muster.protocol.RecordCodec;
import java.util.List;

/** How one node finds out which process and which folder speak for another. Any message may be lost, late or repeated. */
sealed interface Handshake {
    RecordCodec<Handshake> CODEC = new RecordCodec<>(Handshake.class);

    /** Asks for a {@link Claim}. The time is by the asker's clock. */
    @Kind(3)
    record Query(long asker, long askedAt) implements Handshake {}

    /**
     * What the sender says of its own disk.
     *
     * @param holdsNothing whether each of the sender's replicas, if it has any, is known to have lost data
     * @param isServing whether any of its groups has a primary
     * @param trustedIn see {@link LocalEpoch#trustedIn}
     * @param ofAsker the watermarks that it has of the node that asked
     */
    @Kind(0)
    record Claim(
            Query query,
            DiskHistory history,
            boolean holdsNothing,
            Rank rank,
            boolean isServing,
            long trustedIn,
            Upgrade upgrade,
            List<Watermark> ofAsker)
            implements Handshake {}

    /**
     * The claimant's folder lacks writes that the sender knows of, so the sender will not accept it as it is.
     *
     * @param hasSuccessor whether it lacks a whole run that has served
     * @param isByTrusted see {@link LocalReplicas#canOutvote}. If not, the sender's own folder may be the wrong one.
     * @param epochToPass the sender would accept the folder once that is trusted in an epoch above this one, or never if 0
     */
    @Kind(4)
    record Refusal(long claimant, boolean hasSuccessor, boolean isByTrusted, long epochToPass) implements Handshake {}

    /** The sender has been refused, and asks these groups whether it may start over. The time is by its clock. */
    @Kind(5)
    record RejoinRequest(long askedAt, long mapVersion, List<Integer> groups) implements Handshake {}

    /** The sender hears no other process of the claimant's node. */
    @Kind(6)
    record RejoinVote(long claimant, long askedAt, long highestEpoch, List<GroupVote> groups) implements Handshake {}

    /** What the map of a node that asked to start over lacks. It gets no gossip while it is refused. */
    @Kind(2)
    record MapChanges(byte[] changes) implements Handshake {}

    /** Another process of the claimant's node has just answered. */
    @Kind(1)
    record InUse(long claimant, Rank incumbent, String address) implements Handshake {}

    /** Asks where a node is that the sender cannot find. */
    @Kind(7)
    record Search(int node) implements Handshake {}

    /** Where the sender has accepted that node. */
    @Kind(8)
    record Sighting(int node, String address) implements Handshake {}

    /** The sender is stopping, and has promised nothing since this point. */
    @Kind(9)
    record Ticket(Watermark last) implements Handshake {}

    @Kind(10)
    record TicketHeld(long owner) implements Handshake {}

    /** The receiver's folder is the first to come back with the ticket, so it is current. */
    @Kind(11)
    record TicketHonoured(long owner) implements Handshake {}

    default void write(ByteWriter out) {
        CODEC.write(out, this);
    }
}
