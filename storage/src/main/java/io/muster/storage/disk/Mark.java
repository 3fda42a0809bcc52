package io.muster.storage.disk;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import org.jspecify.annotations.Nullable;

/** How far a lineage's log has been synced. Nothing beyond it has been reported as durable. */
public record Mark(long lineage, FilePosition synced) {
    private static final int FORMAT = 2;
    private static final int CHECKSUM_AT = Integer.BYTES + 3 * Long.BYTES;

    /** Null unless the bytes are a whole mark in this format. */
    public static @Nullable Mark decode(byte[] bytes) {
        if (bytes.length != CHECKSUM_AT + Integer.BYTES
                || LittleEndian.getInt(bytes, CHECKSUM_AT) != Framing.checksum(bytes, 0, CHECKSUM_AT)) {
            return null;
        }
        var in = new ByteReader(bytes);
        return in.i32() == FORMAT ? new Mark(in.i64(), FilePosition.decode(in)) : null;
    }

    public byte[] encode() {
        var out = new ByteWriter(CHECKSUM_AT + Integer.BYTES).i32(FORMAT).i64(lineage);
        synced.encode(out);
        return out.i32(Framing.checksum(out.array(), 0, CHECKSUM_AT)).toArray();
    }
}
