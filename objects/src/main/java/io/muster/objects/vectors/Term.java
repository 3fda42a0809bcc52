package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import java.util.Arrays;

/** What can be merged into an {@link Accumulator}: encoded elements, read where they lie. */
public abstract sealed class Term permits Operand, EncodedAccumulator {
    final Layout layout;
    final byte[] bytes;

    /** Where the whole encoding starts and ends in the bytes. */
    private final int start;

    private final int end;

    Term(Layout layout, byte[] bytes, int start, int end) {
        this.layout = layout;
        this.bytes = bytes;
        this.start = start;
        this.end = end;
    }

    /** Reads a number, an array, or what {@link Accumulator#writeTo} wrote. */
    public static Term read(ByteReader in) {
        return in.peek() == Accumulator.TAG ? EncodedAccumulator.read(in) : Operand.read(in);
    }

    public final Layout layout() {
        return layout;
    }

    final int size() {
        return end - start;
    }

    final void writeTo(ByteWriter out) {
        out.raw(bytes, start, size());
    }

    /** The same term in bytes of its own. */
    final Term copy() {
        return read(new ByteReader(Arrays.copyOfRange(bytes, start, end)));
    }

    /** For integers, at least the absolute value of every element; {@link Long#MAX_VALUE} stands for any more. */
    abstract long magnitude();

    /** For floating numbers, the heap that they take if they all end in a sum's lower layers. */
    abstract long layerBytes();

    /** Decodes a chunk's worth of the dense form. The result may last only until this thread decodes another. */
    abstract Chunk chunk(int index);
}
