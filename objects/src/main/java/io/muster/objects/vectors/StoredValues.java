package io.muster.objects.vectors;

import io.muster.objects.values.ChunkedResult;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/**
 * The forms that a stored value takes, which are bare arrays where a wrapper would cost a tenth of a small map:
 *
 * <ul>
 *   <li>byte[] or {@link ChunkedResult}: any value, as the unchanging canonical result that {@code get} returns;
 *   <li>{@link Count} or long[]: a long, or a short vector of them, that has been merged into;
 *   <li>{@link ShortSum}: a floating sum of a few elements, with what its rounding would lose;
 *   <li>{@link Accumulator}: a longer array that has been merged into.
 * </ul>
 *
 * Replicas may hold a value of 64-bit elements in different forms, but nothing that a caller or another replica can
 * see depends on that.
 */
public final class StoredValues {
    private static final int LONGEST_WHOLE_RESULT = 2 * ChunkedResult.CHUNK_BYTES + 1024;
    private static final int DOUBLE_RESULT_BYTES = 2 + Double.BYTES;

    private StoredValues() {}

    /** The form in which to keep a canonical result. */
    public static Object of(byte[] result) {
        return result.length > LONGEST_WHOLE_RESULT ? new ChunkedResult(result) : result;
    }

    /** Whether such a value is stored without its accumulator. */
    public static boolean isShort(Layout layout) {
        return !layout.isPacked();
    }

    /** The form in which to keep what was merged. */
    public static Object of(Accumulator merged) {
        Layout layout = merged.layout();
        if (!isShort(layout)) {
            return merged;
        }
        Chunk only = layout.length() == 0
                ? new IntegerChunk(new long[0])
                : merged.chunksOf(0).get(0);
        if (layout.tag() == Values.LONGS) {
            return ((IntegerChunk) only).values();
        }
        return only instanceof FloatingChunk sum && !sum.isPlain() ? ShortSum.of(layout, sum) : merged.encodeResult();
    }

    /** Whether it is a packed array or a sparse vector that has not been merged into. */
    static boolean omitsZeros(Object value) {
        return (value instanceof byte[] || value instanceof ChunkedResult)
                && (tagOf(value) == Values.PACKED || Layout.isSparse(tagOf(value)));
    }

    /** The value as it is now, whatever is merged into it later. */
    public static Object snapshot(Object value) {
        if (value instanceof Accumulator accumulator) {
            return accumulator.snapshot();
        } else if (value instanceof Count count) {
            return count.result();
        }
        return value instanceof long[] longs ? longs.clone() : value instanceof ShortSum sum ? sum.copy() : value;
    }

    /** The readers of a large value get the same array. */
    public static byte[] result(@Nullable Object value) {
        if (value == null) {
            return CommonResults.NULL;
        } else if (value instanceof byte[] result) {
            return result;
        } else if (value instanceof long[] longs) {
            ByteWriter out = CommonResults.begin(2 * longs.length + 16);
            write(longs, out);
            return out.toArray();
        } else if (value instanceof ChunkedResult chunked) {
            return chunked.whole();
        } else if (value instanceof Count count) {
            return count.result();
        }
        return value instanceof Accumulator accumulator
                ? accumulator.result()
                : ((ShortSum) value).toAccumulator().encodeResult();
    }

    /** Writes the canonical encoding. */
    public static void write(Object value, ByteWriter out) {
        if (value instanceof long[] longs) {
            PackedLongs.write(out.u8(Values.LONGS), longs);
        } else if (value instanceof ChunkedResult chunked) {
            chunked.copyValue(out);
        } else if (value instanceof ShortSum sum) {
            sum.writeRounded(out);
        } else {
            CommonResults.copyValue(result(value), out);
        }
    }

    /** For an accumulator or a result: whether {@link #save} may need several pieces. */
    public static boolean isSavedInPieces(Object value) {
        return value instanceof Accumulator || resultLength(value) > ChunkedResult.LONGEST_SAVED_WHOLE;
    }

    public static Object toSave(Object value) {
        return value instanceof Accumulator sum && sum.isSavedAsResult() ? of(sum.result()) : value;
    }

    /**
     * Writes a piece of what {@link #toSave} gave, stopping soon after the writer has {@code full} bytes if it can.
     *
     * @param from 0 for the first piece, and then what the call before returned
     * @return 0 after the last piece
     */
    public static int save(Object value, ByteWriter out, int from, int full) {
        if (value instanceof Accumulator sum) {
            return sum.writePiece(out, from, full);
        } else if (value instanceof ChunkedResult chunked && chunked.pieces() > 1) {
            return chunked.writePiece(out, from);
        } else if (value instanceof byte[] result && isSavedInPieces(result)) {
            return ChunkedResult.writePiece(result, out, from);
        } else if (value instanceof ShortSum sum) {
            sum.save(out);
        } else {
            write(value, out);
        }
        return 0;
    }

    /** Reads the first piece that {@link #save} wrote of anything but an accumulator. It is all of the reader's bytes. */
    public static Object restore(ByteReader piece) {
        if (piece.peek() == ShortSum.TAG) {
            return ShortSum.restore(piece);
        } else if (piece.peek() == ChunkedResult.TAG) {
            return ChunkedResult.readFirstPiece(piece);
        }
        return of(CommonResults.begin(piece.remaining()).raw(piece).array());
    }

    /** The same for a map. A snapshot does not say whether a long had been merged into, so it takes the smaller form. */
    public static Object restoreMergeable(ByteReader piece) {
        if (piece.peek() == Values.LONG) {
            ByteReader in = piece.duplicate();
            in.skip(1);
            Count count = new Count(in.signed());
            if (count.resultLength() == 1 + piece.remaining()) {
                return count;
            }
        }
        return restore(piece);
    }

    /** The tag of a value that has no layout. */
    public static int tagOf(Object value) {
        return head(value).peek();
    }

    /** Null unless it is a number, an array or a sparse vector. */
    public static @Nullable Layout layoutOf(Object value) {
        if (value instanceof Accumulator accumulator) {
            return accumulator.layout();
        } else if (value instanceof long[] longs) {
            return Layout.of(ElementType.INT64, longs.length);
        } else if (value instanceof ShortSum sum) {
            return sum.layout();
        }
        ByteReader in = head(value);
        int tag = in.u8();
        return Layout.describes(tag) ? Layout.read(in, tag) : null;
    }

    /**
     * What the value counts toward a map's limit: eight bytes an element for an array of 64-bit elements that is not
     * in blocks, or one that has been merged into. It is the same on every replica.
     */
    public static long weight(Object value) {
        int length = wideLength(value);
        return length < 0 ? resultLength(value) : (long) Long.BYTES * length;
    }

    /** No more than the size of its encoding. */
    public static long leastEncodedBytes(Object value) {
        int length = value instanceof Accumulator sum ? sum.leastResultBytes() : wideLength(value);
        return length < 0 ? resultLength(value) - 1 : length;
    }

    public static long heapBytes(Object value) {
        if (value instanceof byte[] result) {
            return Footprint.ofArray(result.length);
        } else if (value instanceof long[] longs) {
            return Footprint.ofArray((long) Long.BYTES * longs.length);
        } else if (value instanceof ShortSum sum) {
            return sum.bytes();
        } else if (value instanceof Count) {
            return Count.HEAP_BYTES;
        }
        return value instanceof Accumulator accumulator ? accumulator.bytes() : ((ChunkedResult) value).heapBytes();
    }

    /**
     * The heap to count for a map's value, which is no more once it is loaded. Narrow longs that are not in blocks count in
     * full, since a merge widens them without reserving room. A vector of longs never counts for more than as a long[],
     * though its result can take eight bytes more. It cannot be loaded as one, since {@code DroppedMerges} goes by the form.
     */
    public static long mergeableHeapBytes(Object value) {
        if (value instanceof Accumulator) {
            return heapBytes(value);
        }
        long weight = weight(value);
        long bytes = Math.max(heapBytes(value), weight);
        boolean isLongs = value instanceof byte[] result && result[1] == Values.LONGS;
        return isLongs ? Math.min(bytes, Footprint.ofArray(weight)) : bytes;
    }

    /** The length of the result that holds a value, unless that is an array which has been merged into. */
    public static int resultLength(Object value) {
        if (value instanceof ShortSum) {
            return DOUBLE_RESULT_BYTES;
        } else if (value instanceof Count count) {
            return count.resultLength();
        }
        return value instanceof byte[] result ? result.length : ((ChunkedResult) value).length();
    }

    /** The number of elements that weigh eight bytes each, or -1 for a value that weighs what its result does. */
    private static int wideLength(Object value) {
        if (value instanceof long[] longs) {
            return longs.length;
        } else if (value instanceof Accumulator accumulator) {
            return accumulator.layout().length();
        } else if (value instanceof ShortSum sum) {
            return sum.layout().isScalar() ? -1 : sum.layout().length();
        } else if (value instanceof Count) {
            return -1;
        }
        ByteReader in = head(value);
        int tag = in.u8();
        if (!Layout.isDenseArray(tag)) {
            return -1;
        }
        Layout layout = Layout.read(in, tag);
        return layout.type().width() == Long.BYTES ? layout.length() : -1;
    }

    /** Reads an encoded value from its tag. */
    private static ByteReader head(Object value) {
        return value instanceof ChunkedResult chunked ? chunked.head() : CommonResults.valueOf(result(value));
    }
}
