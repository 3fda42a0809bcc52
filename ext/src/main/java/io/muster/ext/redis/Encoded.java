package io.muster.ext.redis;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.ValueWalk;
import io.muster.protocol.Values;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stored value that may be large, left where it lies. Decoded, a list could take fifty times its bytes. */
public final class Encoded {
    private final byte[] bytes;
    private final int from;
    private final int to;

    private Encoded(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.from = from;
        this.to = to;
    }

    /** Takes all that is left as one value: null, a Boolean, a Long, a Double or else an {@link Encoded}. */
    public static @Nullable Object readRest(ByteReader in) {
        return isShort(in.peek())
                ? Values.read(in)
                : new Encoded(in.array(), in.position(), in.position() + in.remaining());
    }

    public void writeTo(ByteWriter out) {
        out.raw(bytes, from, to - from);
    }

    /** Null unless it is text or bytes. */
    byte @Nullable [] string() {
        ByteReader in = reader();
        int tag = in.u8();
        return tag == Values.TEXT || tag == Values.BYTES ? in.blob() : null;
    }

    /** Of text or bytes. */
    Payload stringInPlace() {
        ByteReader in = afterTag();
        int length = in.count();
        return Payload.of(bytes, in.position(), length);
    }

    /** Of text or bytes, or else -1. */
    int stringLength() {
        int tag = reader().peek();
        return tag == Values.TEXT || tag == Values.BYTES ? afterTag().count() : -1;
    }

    /** Of a list of texts. */
    void forEachText(Consumer<byte[]> action) {
        ByteReader in = afterTag();
        for (int left = in.count(); left > 0; left--) {
            in.u8();
            action.accept(in.blob());
        }
    }

    /** Of a map or a list. */
    int size() {
        return afterTag().count();
    }

    /** Of a map. The values are as {@link #readRest} gives them. */
    void forEach(BiConsumer<byte[], @Nullable Object> action) {
        ByteReader in = afterTag();
        for (int left = in.count(); left > 0; left--) {
            byte[] key = in.blob();
            int start = in.position();
            ValueWalk.skip(in);
            action.accept(key, readRest(new ByteReader(bytes, start, in.position() - start)));
        }
    }

    private static boolean isShort(int tag) {
        return tag <= Values.DOUBLE;
    }

    private ByteReader reader() {
        return new ByteReader(bytes, from, to - from);
    }

    private ByteReader afterTag() {
        return new ByteReader(bytes, from + 1, to - from - 1);
    }
}
