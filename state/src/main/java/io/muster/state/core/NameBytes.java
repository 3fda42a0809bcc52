package io.muster.state.core;

import io.muster.protocol.LittleEndian;

/** Compares names. A call compares four short ones, where setting up {@code Arrays.equals} costs more than the work. */
public final class NameBytes {
    private NameBytes() {}

    public static boolean equal(byte[] name, byte[] bytes, int offset, int length) {
        if (name.length != length) {
            return false;
        }
        if (length < Integer.BYTES) {
            return length == 0
                    || (name[0] == bytes[offset]
                            && name[length / 2] == bytes[offset + length / 2]
                            && name[length - 1] == bytes[offset + length - 1]);
        }
        if (length <= Long.BYTES) {
            return sameInt(name, bytes, offset, 0) && sameInt(name, bytes, offset, length - Integer.BYTES);
        }
        int at = length - Long.BYTES;
        while (at > Long.BYTES && sameLong(name, bytes, offset, at)) {
            at -= Long.BYTES;
        }
        return sameLong(name, bytes, offset, at) && sameLong(name, bytes, offset, 0);
    }

    private static boolean sameInt(byte[] name, byte[] bytes, int offset, int at) {
        return LittleEndian.getInt(name, at) == LittleEndian.getInt(bytes, offset + at);
    }

    private static boolean sameLong(byte[] name, byte[] bytes, int offset, int at) {
        return LittleEndian.getLong(name, at) == LittleEndian.getLong(bytes, offset + at);
    }
}
