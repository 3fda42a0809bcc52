package io.muster.objects.tasks;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.BitSet;

/**
 * What a team's level leaves for the next. Workers carry it there without reading it, so that no set needs to know another.
 *
 * @param loadMillis how long loading a part takes
 * @param vacant the parts that no worker held at the end
 */
record Handover(long loadMillis, BitSet vacant) {
    static final Handover UNKNOWN = new Handover(0, new BitSet());

    byte[] toBytes() {
        return new ByteWriter().varint(loadMillis).blob(vacant.toByteArray()).toArray();
    }

    static Handover of(byte[] bytes) {
        if (bytes.length == 0) {
            return UNKNOWN;
        }
        ByteReader in = new ByteReader(bytes, 0, bytes.length);
        return new Handover(Math.max(0, Math.min(in.varint(), Claim.MAX_LEASE_MILLIS)), BitSet.valueOf(in.blob()));
    }
}
