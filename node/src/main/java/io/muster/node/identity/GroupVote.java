package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Membership;

/**
 * One replica's answer to a node that asks to start over.
 *
 * @param canRefill whether the replica is trusted, and so may stand in for what that node gives up
 */
public record GroupVote(int group, Membership members, boolean canRefill) {
    void write(ByteWriter out) {
        members.write(out.varint(group)).bool(canRefill);
    }

    static GroupVote read(ByteReader in) {
        return new GroupVote(in.natural(), Membership.read(in), in.bool());
    }
}
