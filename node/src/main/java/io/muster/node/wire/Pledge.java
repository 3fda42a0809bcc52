package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * A home's word to a group that large piles will come at the end of a fleet's round, or that all have come.
 *
 * @param patienceMillis once it is kept, how long those piles may wait for silent homes
 */
public record Pledge(int fleet, boolean isKept, long patienceMillis) {
    public static Pledge made(int fleet) {
        return new Pledge(fleet, false, 0);
    }

    public static Pledge kept(int fleet, long patienceMillis) {
        return new Pledge(fleet, true, patienceMillis);
    }

    public static Pledge read(ByteReader in) {
        return new Pledge(in.natural(), in.bool(), in.varint());
    }

    public void write(ByteWriter out) {
        out.varint(fleet).bool(isKept).varint(patienceMillis);
    }
}
