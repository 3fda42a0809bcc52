package io.muster.node.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** Names one home's sums for a wave, as its set knows them. */
record ReservedSums(int node, long desk, long number, long digest) {
    static final int LONGS = 4;

    static ReservedSums at(long[] order, int at) {
        return new ReservedSums((int) order[at], order[at + 1], order[at + 2], order[at + 3]);
    }

    static ReservedSums read(ByteReader in) {
        return new ReservedSums(in.natural(), in.i64(), in.varint(), in.i64());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(node).i64(desk).varint(number).i64(digest);
    }
}
