package io.muster.storage.disk;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * A place in the file that has this salt. Only one run ever adds to a log file, and each names the end of the one
 * before, so a position in the log stands for the whole history up to it.
 */
public record FilePosition(long salt, long offset) {
    public static final FilePosition NOWHERE = new FilePosition(0, 0);

    public static FilePosition decode(ByteReader in) {
        return new FilePosition(in.i64(), in.i64());
    }

    public void encode(ByteWriter out) {
        out.i64(salt).i64(offset);
    }

    public boolean reaches(FilePosition other) {
        return salt == other.salt && offset >= other.offset;
    }
}
