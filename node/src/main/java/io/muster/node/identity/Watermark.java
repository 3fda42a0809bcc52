package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.List;

/** A point that a node's disk has durably reached: so many writes into an epoch. */
record Watermark(Epoch epoch, long writes) {
    boolean reaches(Watermark other) {
        return epoch.equals(other.epoch) && writes >= other.writes;
    }

    boolean isBefore(long epochNumber) {
        return epoch.number() < epochNumber;
    }

    void write(ByteWriter out) {
        epoch.write(out).varint(writes);
    }

    static Watermark read(ByteReader in) {
        return new Watermark(Epoch.read(in), in.varint());
    }

    static ByteWriter writeAll(ByteWriter out, List<Watermark> watermarks) {
        return out.list(watermarks, watermark -> watermark.write(out));
    }
}
