package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;

/**
 * A stretch of an accumulator's elements. It is short enough that several passes over it stay in the fastest cache,
 * and that no array is large in the collector's eyes.
 */
abstract sealed class Chunk permits IntegerChunk, FloatingChunk {
    static final int LENGTH = 1024;

    static int countOf(Layout layout) {
        return (layout.length() + LENGTH - 1) / LENGTH;
    }

    static int lengthOf(Layout layout, int index) {
        return Math.min(LENGTH, layout.length() - index * LENGTH);
    }

    // The results of these three may last only until this thread calls one of them again.

    static Chunk zeros(ElementType type, int length) {
        return type.isFloating() ? FloatingChunk.zeros(length) : new IntegerChunk(new long[length]);
    }

    static Chunk decode(ElementType type, ElementRun elements, int from, int length) {
        return type.isFloating()
                ? FloatingChunk.decode(elements, from, length)
                : IntegerChunk.decode(elements, from, length);
    }

    /** Reads what {@link #writeExact} wrote. */
    static Chunk read(ElementType type, ByteReader in, int length) {
        return type.isFloating() ? FloatingChunk.read(in, length) : IntegerChunk.read(in, length);
    }

    /** Steps over what {@link #writeExact} wrote, checking its form. Returns its part of {@link Term#layerBytes}. */
    static int skip(ElementType type, ByteReader in, int length) {
        if (type.isFloating()) {
            return FloatingChunk.skip(in, length);
        }
        IntegerChunk.skip(in, length);
        return 0;
    }

    /** For one that was just decoded, a chunk with its contents that may be kept. */
    abstract Chunk lasting();

    abstract Chunk copy();

    /** Sets one element of a chunk of zeros. */
    abstract void set(int place, ElementRun elements, int i);

    /** Adds to one element. */
    abstract void add(int place, ElementRun elements, int i);

    /** Merges a chunk of the same kind and length, whose contents may be destroyed. */
    abstract void merge(Merge merge, Chunk other, ElementType type);

    /** Writes the elements as a value holds them, each at this width. */
    abstract void writeRounded(ByteWriter out, int width);

    /** Writes all that it holds, so that what is read back goes on just as this chunk would. */
    abstract void writeExact(ByteWriter out, ElementType type);

    /** The heap that it takes. */
    abstract int bytes();
}
