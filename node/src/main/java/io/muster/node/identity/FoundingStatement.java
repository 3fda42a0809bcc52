package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import java.util.List;

/** What a node tells a founder that asks how things stand. */
sealed interface FoundingStatement {
    /**
     * The node is a founder that has no cluster yet.
     *
     * @param plan a checksum of the name and the members that it was given
     * @param token stands for its folder
     */
    record Waiting(long plan, int node, long token) implements FoundingStatement {}

    /** The node is in this cluster. The tokens are its founders', in the order of their ids, if the node was one. */
    record Founded(String clusterId, List<Long> tokens) implements FoundingStatement {}

    default byte[] encode() {
        ByteWriter out = new ByteWriter();
        switch (this) {
            case Waiting waiting ->
                out.u8(0).i64(waiting.plan).varint(waiting.node).i64(waiting.token);
            case Founded founded -> out.u8(1).text(founded.clusterId).list(founded.tokens, out::i64);
        }
        return out.toArray();
    }

    static FoundingStatement decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int kind = in.u8();
        return switch (kind) {
            case 0 -> new Waiting(in.i64(), in.natural(), in.i64());
            case 1 -> new Founded(in.text(), in.list(ByteReader::i64));
            default -> throw new MalformedException("unknown statement about a founding: " + kind);
        };
    }
}
