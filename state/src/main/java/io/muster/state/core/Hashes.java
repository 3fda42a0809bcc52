package io.muster.state.core;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The hashes behind table keys, fingerprints and digests. Changing one changes the snapshot format. */
public final class Hashes {
    private static final Hasher64 HASH = Hashing.xxh3_64();

    /** Keeps zero from being a fixed point of {@link #chain}. */
    private static final long CHAIN_OFFSET = 0x9E3779B97F4A7C15L;

    private static final int LEAST_CRC_BYTES = 512;

    /** The second CRC finds so much still in the processor's cache. */
    private static final int CACHED_BYTES = 128 << 10;

    private Hashes() {}

    public static long of(byte[] bytes, int offset, int length) {
        return HASH.hashBytesToLong(bytes, offset, length);
    }

    /**
     * Like {@link #of}, and three times as fast for many bytes, since processors have instructions for CRCs. The two
     * polynomials have no common factor, so together they miss a change as seldom as one CRC of 64 bits.
     */
    public static long ofMany(byte[] bytes, int offset, int length) {
        if (length < LEAST_CRC_BYTES) {
            return of(bytes, offset, length);
        }
        CRC32C castagnoli = new CRC32C();
        CRC32 ieee = new CRC32();
        for (int at = offset, end = offset + length; at < end; at += CACHED_BYTES) {
            castagnoli.update(bytes, at, Math.min(CACHED_BYTES, end - at));
            ieee.update(bytes, at, Math.min(CACHED_BYTES, end - at));
        }
        return chain(length, castagnoli.getValue() << Integer.SIZE | ieee.getValue());
    }

    public static long chain(long hash, long next) {
        return HashCommon.murmurHash3((hash + CHAIN_OFFSET) ^ next);
    }
}
