package io.muster.objects.values;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** UTF-8 text inside another array, ordered by its bytes. */
public record Key(byte[] bytes, int from, int to) implements Comparable<Key> {
    /** Reads text of at most {@link Limits#MAX_NAME_BYTES}. */
    public static Key read(ByteReader in, String name) {
        Key key = readAnyLength(in);
        if (key.length() > Limits.MAX_NAME_BYTES) {
            throw new Refusal(
                    Status.TOO_LARGE,
                    name + " has " + key.length() + " bytes, and the limit is " + Limits.MAX_NAME_BYTES);
        }
        return key;
    }

    public static Key readAnyLength(ByteReader in) {
        int length = in.count();
        int from = in.skip(length);
        if (!Utf8.isValid(in.array(), from, length)) {
            throw new Refusal(Status.BAD_ARGUMENT, "text must be valid UTF-8");
        }
        return new Key(in.array(), from, from + length);
    }

    public int length() {
        return to - from;
    }

    public Key copy() {
        return new Key(Arrays.copyOfRange(bytes, from, to), 0, length());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(length()).raw(bytes, from, length());
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, from, to, other.bytes, other.from, other.to);
    }

    @Override
    public String toString() {
        return new String(bytes, from, length(), StandardCharsets.UTF_8);
    }
}
