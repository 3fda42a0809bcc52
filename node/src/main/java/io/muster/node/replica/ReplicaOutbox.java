package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.pile.Pulls;
import io.muster.node.route.ReplyBatcher;
import io.muster.node.status.PathCounters;
import io.muster.protocol.ByteWriter;
import io.muster.replication.MessageCodec;
import io.muster.replication.RaftMessage;
import java.util.Set;

/** The ways out of a node for its replicas' messages and answers. */
public record ReplicaOutbox(
        Peers peers, Junctions junctions, Pulls pulls, ReplyBatcher replies, PathCounters counters) {
    /** Returns the packet, which ends with the message. */
    ByteWriter send(int node, int group, RaftMessage message) {
        return send(node, laneOf(message), group, message);
    }

    static Lane laneOf(RaftMessage message) {
        return message.isUrgent() ? Lane.CONTROL : Lane.DATA;
    }

    ByteWriter send(int node, Lane lane, int group, RaftMessage message) {
        return send(node, lane, group, message, message.membersNamed());
    }

    /** The watermarks of these members go first. */
    ByteWriter send(int node, Lane lane, int group, RaftMessage message, Set<Integer> members) {
        boolean answered = message instanceof RaftMessage.Append
                || message instanceof RaftMessage.VoteRequest
                || message instanceof RaftMessage.RecoveryRequest;
        ByteWriter out = !members.isEmpty()
                ? peers.beginWithWatermarks(node, lane, Topic.REPLICATION, members)
                : answered ? peers.ask(node, lane, Topic.REPLICATION) : peers.begin(node, lane, Topic.REPLICATION);
        MessageCodec.write(out.varint(group), message, peers::writeBlob);
        return out;
    }
}
