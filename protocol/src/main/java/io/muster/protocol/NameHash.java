package io.muster.protocol;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * Finds a name's slot as the nodes do, for a client that has no hashing library: the top bits of its XXH3, or of its
 * {tag}'s. It only chooses a connection, so it need not know long names.
 */
public final class NameHash {
    public static final int UNKNOWN = -1;

    private static final int SLOT_BITS = 20;
    private static final int LONGEST = 128;
    private static final byte[] SECRET = HexFormat.of()
            .parseHex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
                    + "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
                    + "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
                    + "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364");

    private NameHash() {}

    public static int slotOf(String name) {
        int open = name.indexOf('{');
        int close = open < 0 ? -1 : name.indexOf('}', open);
        String hashed = close > open + 1 ? name.substring(open + 1, close) : name;
        byte[] bytes = hashed.getBytes(StandardCharsets.UTF_8);
        return bytes.length == 0 || bytes.length > LONGEST ? UNKNOWN : (int) (xxh3(bytes) >>> (Long.SIZE - SLOT_BITS));
    }

    /** Leaves out each case's last step, which changes only the low bits. */
    private static long xxh3(byte[] in) {
        int length = in.length;
        if (length <= 3) {
            long hash = (in[0] & 0xFF) << 16 | (in[length / 2] & 0xFFL) << 24 | (in[length - 1] & 0xFF) | length << 8;
            hash ^= word(SECRET, 0) ^ word(SECRET, 4);
            hash = (hash ^ hash >>> 33) * 0xC2B2AE3D27D4EB4FL;
            return (hash ^ hash >>> 29) * 0x165667B19E3779F9L;
        }
        if (length <= 8) {
            long hash = (word(in, 0) << 32 | word(in, length - 4)) ^ secret(8) ^ secret(16);
            hash = (hash ^ Long.rotateLeft(hash, 49) ^ Long.rotateLeft(hash, 24)) * 0x9FB21C651E98DF25L;
            return (hash ^ ((hash >>> 35) + length)) * 0x9FB21C651E98DF25L;
        }
        long sum;
        if (length <= 16) {
            long low = LittleEndian.getLong(in, 0) ^ secret(24) ^ secret(32);
            long high = LittleEndian.getLong(in, length - 8) ^ secret(40) ^ secret(48);
            sum = length + Long.reverseBytes(low) + high + foldedProduct(low, high);
        } else {
            sum = length * 0x9E3779B185EBCA87L;
            for (int at = 0; 2 * at < length; at += 16) {
                sum += mix(in, at, 2 * at) + mix(in, length - 16 - at, 2 * at + 16);
            }
        }
        return (sum ^ sum >>> 37) * 0x165667919E3779F9L;
    }

    private static long mix(byte[] in, int at, int secretAt) {
        return foldedProduct(
                LittleEndian.getLong(in, at) ^ secret(secretAt),
                LittleEndian.getLong(in, at + 8) ^ secret(secretAt + 8));
    }

    private static long foldedProduct(long a, long b) {
        return (a * b) ^ (Math.multiplyHigh(a, b) + (a >> 63 & b) + (b >> 63 & a));
    }

    private static long secret(int at) {
        return LittleEndian.getLong(SECRET, at);
    }

    private static long word(byte[] bytes, int at) {
        return Integer.toUnsignedLong(LittleEndian.getInt(bytes, at));
    }
}
