package io.muster.state.core;

import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Where objects live. A name hashes to a slot, a group owns a range of slots, and a group's id is its first slot. A
 * split keeps the lower part, so ids need no registry.
 */
public final class Slots {
    private static final int BITS = 20;

    public static final int COUNT = 1 << BITS;

    /** The directory's one slot, and so its group's id. */
    public static final int DIRECTORY = COUNT;

    /** The bits of a key that tell a slot's objects apart. */
    private static final int NAME_BITS = 42;

    private static final byte[] RANGE_TYPE = Operation.RANGE_TYPE.getBytes(StandardCharsets.UTF_8);

    private static final String STAGED = "$staged/";
    private static final byte[] STAGED_BYTES = STAGED.getBytes(StandardCharsets.UTF_8);
    private static final int DIGITS = 7;

    private Slots() {}

    /** Whether the call is for a whole group, which it names by a slot. */
    public static boolean isRangeCall(CallView call) {
        return call.isSystem() && call.type().is(RANGE_TYPE);
    }

    /** Throws {@link MalformedException} for a range call that names no slot. */
    public static int of(CallView call) {
        if (!call.isSystem()) {
            return ofName(call.bytes(), call.name().offset(), call.name().length());
        }
        if (!call.type().is(RANGE_TYPE)) {
            return DIRECTORY;
        }
        int slot = parse(call.bytes(), call.name().offset(), call.name().length());
        if (slot < 0 || slot > DIRECTORY) {
            throw new MalformedException("a range call's name must be a slot up to " + DIRECTORY);
        }
        return slot;
    }

    /** Returns -1 for anything but a few digits. */
    private static int parse(byte[] bytes, int offset, int length) {
        int slot = length <= DIGITS ? 0 : -1;
        for (int at = offset; at < offset + length && slot >= 0; at++) {
            slot = bytes[at] >= '0' && bytes[at] <= '9' ? 10 * slot + bytes[at] - '0' : -1;
        }
        return slot;
    }

    /** A name for staged writes, which lies in the slot that it gives. */
    public static byte[] nameIn(int slot, String rest) {
        String digits = Integer.toString(slot);
        return (STAGED + "0".repeat(DIGITS - digits.length()) + digits + "/" + rest).getBytes(StandardCharsets.UTF_8);
    }

    public static int ofName(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return ofName(bytes, 0, bytes.length);
    }

    /** Hashes the name's first {tag} if that is not empty, and otherwise the whole name. */
    public static int ofName(byte[] bytes, int offset, int length) {
        return ofKey(keyOfName(bytes, offset, length));
    }

    /** The key of the call's object in a group's tables. The slot leads, so a range of slots is a range of keys. */
    public static long keyOf(CallView call) {
        int offset = call.name().offset();
        int length = call.name().length();
        return call.isSystem()
                ? keyIn(of(call), call.bytes(), offset, length)
                : keyOfName(call.bytes(), offset, length);
    }

    public static boolean isStaged(byte[] name, int offset, int length) {
        return length > STAGED_BYTES.length + DIGITS
                && name[offset] == Operation.SYSTEM_PREFIX
                && Arrays.equals(name, offset, offset + STAGED_BYTES.length, STAGED_BYTES, 0, STAGED_BYTES.length);
    }

    public static long keyOfName(byte[] bytes, int offset, int length) {
        if (isStaged(bytes, offset, length)) {
            int slot = parse(bytes, offset + STAGED_BYTES.length, DIGITS);
            if (slot >= 0 && slot < COUNT) {
                return keyIn(slot, bytes, offset, length);
            }
        }
        int end = offset + length;
        int open = indexOf('{', bytes, offset, end);
        int close = indexOf('}', bytes, open, end);
        if (close < end && close > open + 1) {
            int slot = (int) (Hashes.of(bytes, open + 1, close - open - 1) >>> (Long.SIZE - BITS));
            return keyIn(slot, bytes, offset, length);
        }
        return Hashes.of(bytes, offset, length) >>> (Long.SIZE - BITS - NAME_BITS);
    }

    public static long keyIn(int slot, byte[] name, int offset, int length) {
        return firstKey(slot) | Hashes.of(name, offset, length) >>> (Long.SIZE - NAME_BITS);
    }

    public static long firstKey(int slot) {
        return (long) slot << NAME_BITS;
    }

    public static int ofKey(long key) {
        return (int) (key >>> NAME_BITS);
    }

    private static int indexOf(char wanted, byte[] bytes, int from, int end) {
        int at = from;
        while (at < end && bytes[at] != wanted) {
            at++;
        }
        return at;
    }
}
