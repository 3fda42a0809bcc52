package io.muster.state.core;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.muster.objects.values.Key;
import io.muster.protocol.CrcPair;
import it.unimi.dsi.fastutil.HashCommon;

/** The hashes behind table keys, fingerprints and digests. Changing one changes the snapshot format. */
public final class Hashes {
    private static final Hasher64 HASH = Hashing.xxh3_64();

    /** Keeps zero from being a fixed point of {@link #chain}. */
    private static final long CHAIN_OFFSET = 0x9E3779B97F4A7C15L;

    private static final int LEAST_CRC_BYTES = 512;

    private Hashes() {}

    public static long of(byte[] bytes, int offset, int length) {
        return HASH.hashBytesToLong(bytes, offset, length);
    }

    public static long of(Key key) {
        return of(key.bytes(), key.from(), key.length());
    }

    /** Like {@link #of}, and faster for many bytes. */
    public static long ofMany(byte[] bytes, int offset, int length) {
        return length < LEAST_CRC_BYTES ? of(bytes, offset, length) : chain(length, CrcPair.of(bytes, offset, length));
    }

    /** Both hashes, of bytes that come a part at a time. */
    public static final class InParts {
        private final HashStream64 stream = HASH.hashStream();
        private final CrcPair crcs = new CrcPair();
        private long size;

        public void add(byte[] bytes, int offset, int length) {
            stream.putBytes(bytes, offset, length);
            crcs.add(bytes, offset, length);
            size += length;
        }

        public long of() {
            return stream.getAsLong();
        }

        public long ofMany() {
            return size < LEAST_CRC_BYTES ? of() : chain(size, crcs.value());
        }
    }

    public static long chain(long hash, long next) {
        return HashCommon.murmurHash3((hash + CHAIN_OFFSET) ^ next);
    }
}
