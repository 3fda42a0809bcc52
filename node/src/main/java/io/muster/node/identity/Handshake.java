package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.replication.Membership;
import java.util.List;
import java.util.stream.Stream;

/** How one node finds out which process and which folder speak for another. Any message may be lost, late or repeated. */
sealed interface Handshake {
    /** Asks for a {@link Claim}. The time is by the asker's clock. */
    record Query(long asker, long askedAt) implements Handshake {}

    /**
     * What the sender says of its own disk.
     *
     * @param holdsNothing whether each of the sender's replicas, if it has any, is known to have lost data
     * @param isServing whether any of its groups has a primary
     * @param trustedIn see {@link LocalEpoch#trustedIn}
     * @param ofAsker the watermarks that it has of the node that asked
     */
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
     * @param isByTrusted whether the sender has a trusted replica. If not, its own folder may be the wrong one.
     */
    record Refusal(long claimant, boolean hasSuccessor, boolean isByTrusted) implements Handshake {}

    /** The sender has been refused, and asks these groups whether it may start over. The time is by its clock. */
    record RejoinRequest(long askedAt, long mapVersion, List<Integer> groups) implements Handshake {}

    /** The sender hears no other process of the claimant's node. */
    record RejoinVote(long claimant, long askedAt, long highestEpoch, List<GroupVote> groups) implements Handshake {}

    /** What the map of a node that asked to start over lacks. It gets no gossip while it is refused. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record MapChanges(byte[] changes) implements Handshake {}

    /** Another process of the claimant's node has just answered. */
    record InUse(long claimant, Rank incumbent, String address) implements Handshake {}

    /** Asks where a node is that the sender cannot find. */
    record Search(int node) implements Handshake {}

    /** Where the sender has accepted that node. */
    record Sighting(int node, String address) implements Handshake {}

    /** The sender is stopping, and has promised nothing since this point. */
    record Ticket(Watermark last) implements Handshake {}

    record TicketHeld(long owner) implements Handshake {}

    /** The receiver's folder is the first to come back with the ticket, so it is current. */
    record TicketHonoured(long owner) implements Handshake {}

    default void write(ByteWriter out) {
        switch (this) {
            case Query query -> writeQuery(query, out.u8(0));
            case Claim claim -> {
                claim.history.write(writeQuery(claim.query, out.u8(1))).bool(claim.holdsNothing);
                claim.rank.write(out).bool(claim.isServing).varint(claim.trustedIn);
                Watermark.writeAll(claim.upgrade.write(out), claim.ofAsker);
            }
            case Refusal refusal ->
                out.u8(2).i64(refusal.claimant).bool(refusal.hasSuccessor).bool(refusal.isByTrusted);
            case InUse inUse ->
                inUse.incumbent.write(out.u8(3).i64(inUse.claimant)).text(inUse.address);
            case Search search -> out.u8(4).varint(search.node);
            case Sighting sighting -> out.u8(5).varint(sighting.node).text(sighting.address);
            case Ticket ticket -> ticket.last.write(out.u8(6));
            case TicketHeld held -> out.u8(7).i64(held.owner);
            case TicketHonoured honoured -> out.u8(8).i64(honoured.owner);
            case RejoinRequest request ->
                Membership.writeNodes(out.u8(9).varint(request.askedAt).varint(request.mapVersion), request.groups);
            case RejoinVote vote -> {
                out.u8(10)
                        .i64(vote.claimant)
                        .varint(vote.askedAt)
                        .varint(vote.highestEpoch)
                        .varint(vote.groups.size());
                vote.groups.forEach(group -> group.write(out));
            }
            case MapChanges map -> out.u8(11).blob(map.changes);
        }
    }

    private static ByteWriter writeQuery(Query query, ByteWriter out) {
        return out.i64(query.asker).varint(query.askedAt);
    }

    private static Query readQuery(ByteReader in) {
        return new Query(in.i64(), in.varint());
    }

    static Handshake read(ByteReader in) {
        int kind = in.u8();
        return switch (kind) {
            case 0 -> readQuery(in);
            case 1 ->
                new Claim(
                        readQuery(in),
                        DiskHistory.read(in),
                        in.bool(),
                        Rank.read(in),
                        in.bool(),
                        in.varint(),
                        Upgrade.read(in),
                        Watermark.readAll(in));
            case 2 -> new Refusal(in.i64(), in.bool(), in.bool());
            case 3 -> new InUse(in.i64(), Rank.read(in), in.text());
            case 4 -> new Search(in.natural());
            case 5 -> new Sighting(in.natural(), in.text());
            case 6 -> new Ticket(Watermark.read(in));
            case 7 -> new TicketHeld(in.i64());
            case 8 -> new TicketHonoured(in.i64());
            case 9 -> new RejoinRequest(in.varint(), in.varint(), Membership.readNodes(in));
            case 10 ->
                new RejoinVote(
                        in.i64(),
                        in.varint(),
                        in.varint(),
                        Stream.generate(() -> GroupVote.read(in))
                                .limit(in.count())
                                .toList());
            case 11 -> new MapChanges(in.blob());
            default -> throw new MalformedException("unknown handshake message " + kind);
        };
    }
}
