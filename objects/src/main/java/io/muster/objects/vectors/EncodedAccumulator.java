package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Layout;

/** What {@link Accumulator#writeTo} wrote: a tag, a layout, and each chunk with all of its layers. */
final class EncodedAccumulator extends Term {
    /** Where each chunk starts, and the last one ends. */
    private final int[] offsets;

    private final long layerBytes;

    private EncodedAccumulator(Layout layout, ByteReader in, int start, int[] offsets, long layerBytes) {
        super(layout, in.array(), start, in.position());
        this.offsets = offsets;
        this.layerBytes = layerBytes;
    }

    public static EncodedAccumulator read(ByteReader in) {
        int start = in.skip(1);
        Layout layout = Layout.read(in, in.u8());
        int[] offsets = new int[Chunk.countOf(layout) + 1];
        offsets[0] = in.position();
        long layerBytes = 0;
        for (int index = 0; index < offsets.length - 1; index++) {
            layerBytes += Chunk.skip(layout.type(), in, Chunk.lengthOf(layout, index));
            offsets[index + 1] = in.position();
        }
        return new EncodedAccumulator(layout, in, start, offsets, layerBytes);
    }

    @Override
    long magnitude() {
        return Long.MAX_VALUE;
    }

    @Override
    long layerBytes() {
        return layerBytes;
    }

    @Override
    Chunk chunk(int index) {
        ByteReader in = new ByteReader(bytes, offsets[index], offsets[index + 1] - offsets[index]);
        return Chunk.read(layout.type(), in, Chunk.lengthOf(layout, index));
    }
}
