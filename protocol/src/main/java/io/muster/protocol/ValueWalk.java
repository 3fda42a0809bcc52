package io.muster.protocol;

import java.util.function.ObjIntConsumer;

/** Steps over encoded values without decoding them. */
public final class ValueWalk {
    private ValueWalk() {}

    public static void skip(ByteReader in) {
        skip(in, (array, at) -> {});
    }

    /** Steps over one value, and shows each packed array in it, with the position at which it begins. */
    public static void skip(ByteReader in, ObjIntConsumer<PackedArray> onPacked) {
        skip(in, onPacked, 0);
    }

    /**
     * The least size that the values ahead would have if none were packed. A few packed bytes can stand for 64 MiB, so
     * this is what bounds the memory for decoding them. The reader stays where it is.
     */
    public static long unpackedSize(ByteReader values) {
        ByteReader in = values.duplicate();
        long[] size = {in.remaining()};
        try {
            while (in.hasMore()) {
                skip(in, (array, at) -> size[0] += Math.max(0, leastDenseSize(array.layout()) - array.size()));
            }
        } catch (MalformedException leftToTheDecoder) {
            // It stops at the same place.
        }
        return size[0];
    }

    private static long leastDenseSize(Layout layout) {
        return (long) layout.length()
                * (layout.type() == ElementType.INT64 ? 1 : layout.type().width());
    }

    private static void skip(ByteReader in, ObjIntConsumer<PackedArray> onPacked, int depth) {
        Values.checkDepth(depth);
        int tag = in.peek();
        int start = in.position();
        if (tag <= Values.DOUBLE || tag > Values.PACKED) {
            Values.read(in);
        } else if (tag == Values.PACKED) {
            onPacked.accept(PackedArray.read(in), start);
        } else if (Layout.describes(tag)) {
            PackedArray.read(in);
        } else if (tag == Values.TEXT || tag == Values.BYTES) {
            in.skip(1);
            in.skip(in.count());
        } else {
            in.skip(1);
            for (int left = in.count(); left > 0; left--) {
                in.skip(tag == Values.MAP ? in.count() : 0);
                skip(in, onPacked, depth + 1);
            }
        }
    }
}
