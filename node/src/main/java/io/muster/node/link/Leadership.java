package io.muster.node.link;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Membership;
import java.util.List;

/**
 * What a node knows of where a group's calls should go.
 *
 * @param primary a node, or {@link Membership#NOBODY}
 * @param end the id of the next group, or -1 if the node has no state for this one
 */
public record Leadership(long term, int primary, int end, List<Integer> voters) {
    public static final Leadership UNKNOWN = new Leadership(0, Membership.NOBODY, -1, List.of());

    public void write(ByteWriter out) {
        Membership.writeNodes(out.varint(term).signed(primary).signed(end), voters);
    }

    public static Leadership read(ByteReader in) {
        return new Leadership(in.varint(), (int) in.signed(), (int) in.signed(), Membership.readNodes(in));
    }
}
