package io.muster.node.relay;

import io.muster.placement.map.ListedNodes;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Versions;
import java.util.List;
import java.util.random.RandomGenerator;

/** What a node tells a new client: a fresh id, the cluster's time, and some other nodes to turn to. */
final class Greeting {
    private Greeting() {}

    /** The client demands the version that it greeted with, whatever the highest that both speak. */
    static void write(ByteWriter out, long version, RelayNode home, RandomGenerator random) {
        out.varint(version).text(home.clusterId()).i64(random.nextLong()).i64(random.nextLong());
        writeNodes(out.varint(home.announcedTime()), home, random);
        out.text(home.address()).varint(Versions.CURRENT);
    }

    static void writeNodes(ByteWriter out, RelayNode home, RandomGenerator random) {
        List<Member> listed = ListedNodes.among(home.servingMembers(), Frames.ADDRESSES_LISTED, random);
        out.varint(listed.size());
        listed.forEach(member -> out.text(member.address()));
    }
}
