package io.muster.protocol;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The type and shape of a number or an array: all that its encoding says before the elements. Immutable. */
public final class Layout {
    /** Shorter arrays are written whole, which is quicker for so few. */
    static final int LEAST_PACKED_LENGTH = 64;

    private static final int FULL_BLOCK_BITS = 16;
    private static final int MAX_BLOCKS = 4096;
    private static final Layout LONG = new Layout(Values.LONG, ElementType.INT64, 1, null, FULL_BLOCK_BITS);
    private static final Layout DOUBLE = new Layout(Values.DOUBLE, ElementType.FLOAT64, 1, null, FULL_BLOCK_BITS);

    private final int tag;
    private final ElementType type;
    private final int length;

    /** Null where the tag tells it. */
    private final int @Nullable [] shape;

    private final int blockBits;

    private Layout(int tag, ElementType type, int length, int @Nullable [] shape, int blockBits) {
        this.blockBits = blockBits;
        this.tag = tag;
        this.type = type;
        this.length = length;
        this.shape = shape;
    }

    /** Throws {@link IllegalArgumentException} for a shape that is past the limits. */
    public static Layout of(ElementType type, int... shape) {
        if (shape.length > Limits.MAX_DIMENSIONS) {
            throw new IllegalArgumentException(
                    "an array has at most " + Limits.MAX_DIMENSIONS + " dimensions, not " + shape.length);
        }
        int length = 1;
        long extent = 1;
        int most = type.maxLength();
        for (int size : shape) {
            // The other dimensions of an empty array are limited too, since a client may multiply them.
            extent *= Math.max(size, 1);
            if (size < 0 || extent > most) {
                throw new IllegalArgumentException("an array of " + type + " has from 0 to " + most
                        + " elements, so it cannot have the shape " + Arrays.toString(shape));
            }
            length *= size;
        }
        return shape.length == 1 && type.width() == Long.BYTES
                ? vector(type, length)
                : new Layout(Values.ARRAY, type, length, shape.clone(), FULL_BLOCK_BITS);
    }

    /** Whether values with this tag have a layout. */
    public static boolean describes(int tag) {
        return tag == Values.LONG || tag == Values.DOUBLE || tag == Values.PACKED || isDenseArray(tag) || isSparse(tag);
    }

    public static boolean isDenseArray(int tag) {
        return tag == Values.LONGS || tag == Values.DOUBLES || tag == Values.ARRAY;
    }

    public static boolean isSparse(int tag) {
        return tag == Values.SPARSE_LONGS || tag == Values.SPARSE_DOUBLES;
    }

    /** Reads what follows a tag. A sparse vector has the layout of its dense form. */
    public static Layout read(ByteReader in, int tag) {
        return switch (tag) {
            case Values.LONG -> LONG;
            case Values.DOUBLE -> DOUBLE;
            case Values.LONGS, Values.SPARSE_LONGS -> vector(ElementType.INT64, in.upTo(Limits.MAX_VECTOR_LENGTH));
            case Values.DOUBLES, Values.SPARSE_DOUBLES ->
                vector(ElementType.FLOAT64, in.upTo(Limits.MAX_VECTOR_LENGTH));
            case Values.ARRAY, Values.PACKED -> readArray(in);
            default -> throw new MalformedException("the tag " + tag + " is not that of a number or an array");
        };
    }

    /** Writes the tag, and what {@link #read} reads. */
    public ByteWriter writeTo(ByteWriter out) {
        out.u8(tag);
        if (shape == null) {
            return isScalar() ? out : out.varint(length);
        }
        return writeTypeAndShape(out);
    }

    ByteWriter writeTypeAndShape(ByteWriter out) {
        out.u8((FULL_BLOCK_BITS - blockBits) << 4 | type.code());
        if (shape == null) {
            return out.u8(1).varint(length);
        }
        out.u8(shape.length);
        for (int size : shape) {
            out.varint(size);
        }
        return out;
    }

    /** Whether such a value is written in blocks. */
    public boolean isPacked() {
        return length >= LEAST_PACKED_LENGTH || hasShortBlocks();
    }

    boolean hasShortBlocks() {
        return blockBits != FULL_BLOCK_BITS;
    }

    /** The elements of each block but the last: a power of two. */
    public int blockLength() {
        return 1 << blockBits;
    }

    public int blockCount() {
        return (length + blockLength() - 1) >> blockBits;
    }

    public int lengthOfBlock(int block) {
        return Math.min(blockLength(), length - (Objects.checkIndex(block, blockCount()) << blockBits));
    }

    /** A different layout, with shorter blocks, so that tests reach many blocks with few bytes. */
    public Layout inBlocksOf(int blockLength) {
        int bits = Integer.numberOfTrailingZeros(blockLength);
        if (blockLength != 1 << bits || bits < 1 || bits > FULL_BLOCK_BITS || length > MAX_BLOCKS << bits) {
            throw new IllegalArgumentException(this + " cannot have blocks of " + blockLength);
        }
        return bits == FULL_BLOCK_BITS ? of(type, shape()) : new Layout(Values.ARRAY, type, length, shape(), bits);
    }

    public int tag() {
        return tag;
    }

    public ElementType type() {
        return type;
    }

    /** The number of elements. */
    public int length() {
        return length;
    }

    /** Whether it is a long or a double, which is not the same as an array of one. */
    public boolean isScalar() {
        return tag == Values.LONG || tag == Values.DOUBLE;
    }

    public int[] shape() {
        return shape != null ? shape.clone() : isScalar() ? new int[0] : new int[] {length};
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Layout that
                && tag == that.tag
                && type == that.type
                && length == that.length
                && blockBits == that.blockBits
                && Arrays.equals(shape, that.shape);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * length + type.code()) + Arrays.hashCode(shape);
    }

    /** For error messages. */
    @Override
    public String toString() {
        return switch (tag) {
            case Values.LONG -> "an integer";
            case Values.DOUBLE -> "a double";
            case Values.LONGS -> "a vector of " + length + " longs";
            case Values.DOUBLES -> "a vector of " + length + " doubles";
            default ->
                "an array of " + type + " with the shape " + Arrays.toString(shape)
                        + (blockBits == FULL_BLOCK_BITS ? "" : " in blocks of " + blockLength());
        };
    }

    private static Layout vector(ElementType type, int length) {
        return new Layout(
                type == ElementType.INT64 ? Values.LONGS : Values.DOUBLES, type, length, null, FULL_BLOCK_BITS);
    }

    private static Layout readArray(ByteReader in) {
        int halvingsAndType = in.u8();
        ElementType type = ElementType.of(halvingsAndType & 0xF);
        int halvings = halvingsAndType >> 4;
        int[] shape = new int[in.u8()];
        Arrays.setAll(shape, dimension -> in.natural());
        try {
            Layout layout = of(type, shape);
            return halvings == 0 ? layout : layout.inBlocksOf(layout.blockLength() >> halvings);
        } catch (IllegalArgumentException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }
}
