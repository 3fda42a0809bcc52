package io.muster.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import java.nio.charset.StandardCharsets;

/**
 * Where objects live. A name hashes to a slot, a group owns a range of slots, and a group's id is its first slot. A
 * split keeps the lower part, so ids need no registry.
 */
public final class Slots {
    private static final int BITS = 20;

    public static final int COUNT = 1 << BITS;

    /** The directory's one slot, and so its group's id. */
    public static final int DIRECTORY = COUNT;

    private static final Hasher64 HASH = Hashing.xxh3_64();
    private static final byte[] RANGE_TYPE = Operation.RANGE_TYPE.getBytes(StandardCharsets.UTF_8);

    private Slots() {}

    /** Throws {@link MalformedException} for a range call that names no slot. */
    public static int of(CallView call) {
        if (!call.isSystem()) {
            return ofName(call.bytes(), call.name().offset(), call.name().length());
        }
        if (!call.type().is(RANGE_TYPE)) {
            return DIRECTORY;
        }
        String name = call.name().toString();
        if (!name.matches("[0-9]{1,7}") || Integer.parseInt(name) >= COUNT) {
            throw new MalformedException("a range call's name must be a slot below " + COUNT);
        }
        return Integer.parseInt(name);
    }

    public static int ofName(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return ofName(bytes, 0, bytes.length);
    }

    /** Hashes the name's first {tag} if that is not empty, and otherwise the whole name. */
    public static int ofName(byte[] bytes, int offset, int length) {
        int end = offset + length;
        int open = indexOf('{', bytes, offset, end);
        int close = indexOf('}', bytes, open, end);
        long hash = close < end && close > open + 1
                ? HASH.hashBytesToLong(bytes, open + 1, close - open - 1)
                : HASH.hashBytesToLong(bytes, offset, length);
        return (int) (hash >>> (Long.SIZE - BITS));
    }

    private static int indexOf(char wanted, byte[] bytes, int from, int end) {
        int at = from;
        while (at < end && bytes[at] != wanted) {
            at++;
        }
        return at;
    }
}
