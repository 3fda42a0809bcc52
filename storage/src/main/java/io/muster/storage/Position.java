package io.muster.storage;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * A place in the file that has this salt. Only one run ever adds to a log file, and each names the end of the one
 * before, so a position in the log stands for the whole history up to it.
 */
record Position(long salt, long offset) {
    static final Position NOWHERE = new Position(0, 0);

    static Position decode(ByteReader in) {
        return new Position(in.i64(), in.i64());
    }

    void encode(ByteWriter out) {
        out.i64(salt).i64(offset);
    }

    boolean reaches(Position other) {
        return salt == other.salt && offset >= other.offset;
    }
}
