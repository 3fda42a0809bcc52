package io.muster.node.link;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** The junctions that a message passes between its sender and its destination: none, one or two. */
public record Way(int first, int second) {
    private static final int NONE = -1;
    public static final Way DIRECT = new Way(NONE, NONE);

    /** Leaves out a junction that is one of the ends, or is named twice. */
    static Way between(int sender, int destination, int first, int second) {
        boolean needsFirst = first != sender && first != destination;
        boolean needsSecond = second != sender && second != destination && second != first;
        if (needsFirst) {
            return new Way(first, needsSecond ? second : NONE);
        }
        return needsSecond ? new Way(second, NONE) : DIRECT;
    }

    static Way read(ByteReader in) {
        return new Way(in.natural(), in.natural() - 1);
    }

    /** The direct way is never written. */
    ByteWriter write(ByteWriter out) {
        return out.varint(first).varint(second + 1);
    }

    boolean isDirect() {
        return first == NONE;
    }

    public Way reversed() {
        return second == NONE ? this : new Way(second, first);
    }

    /** The peer to which the sender gives a message. */
    public int firstHopTo(int destination) {
        return isDirect() ? destination : first;
    }

    /** The peer to which a junction gives it. */
    int hopAfter(int junction, int destination) {
        return junction == first && second != NONE ? second : destination;
    }
}
