package io.muster.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A check of 64 bits that is three times as fast as a hash, since processors have instructions for CRCs. The two polynomials
 * have no common factor, so together they miss a change as seldom as one CRC of 64 bits. Stored data holds its values.
 */
public final class CrcPair {
    /** The second CRC finds so much still in the processor's cache. */
    private static final int CACHED_BYTES = 128 << 10;

    private final CRC32C castagnoli = new CRC32C();
    private final CRC32 ieee = new CRC32();

    public static long of(byte[] bytes, int offset, int length) {
        CrcPair pair = new CrcPair();
        pair.add(bytes, offset, length);
        return pair.value();
    }

    /** Of what the buffer has left. It is not moved. */
    public static long of(ByteBuffer bytes) {
        CrcPair pair = new CrcPair();
        pair.castagnoli.update(bytes.mark());
        pair.ieee.update(bytes.reset());
        bytes.reset();
        return pair.value();
    }

    public void add(byte[] bytes, int offset, int length) {
        for (int at = offset, end = offset + length; at < end; at += CACHED_BYTES) {
            castagnoli.update(bytes, at, Math.min(CACHED_BYTES, end - at));
            ieee.update(bytes, at, Math.min(CACHED_BYTES, end - at));
        }
    }

    public long value() {
        return castagnoli.getValue() << Integer.SIZE | ieee.getValue();
    }
}
