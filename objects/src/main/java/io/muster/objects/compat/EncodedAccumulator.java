package io.muster.objects.compat;

import io.muster.objects.vectors.Chunk;
import io.muster.objects.vectors.FloatingChunk;
import io.muster.objects.vectors.IntegerChunk;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.PackedAccumulator;
import io.muster.objects.vectors.Workbench;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import org.jspecify.annotations.Nullable;

/** An {@link OldAccumulator} in a total or a snapshot: a tag, a layout, and each chunk with all of its layers. */
final class EncodedAccumulator extends OldTerm {
    static final int TAG = 0x7F;

    private final byte[] bytes;

    /** Where each chunk starts, and the last one ends. */
    private final int[] offsets;

    private long layerBytes;

    EncodedAccumulator(ByteReader in) {
        super(PackedAccumulator.readHead(in));
        bytes = in.array();
        offsets = new int[Chunk.countOf(layout.length()) + 1];
        offsets[0] = in.position();
        for (int index = 0; index < offsets.length - 1; index++) {
            layerBytes += skipChunk(in, layout, index, 0);
            offsets[index + 1] = in.position();
        }
    }

    /** Checks its form, and returns the heap that its layers from this one on take as lower layers. */
    static int skipChunk(ByteReader in, Layout layout, int index, int firstCounted) {
        int length = Chunk.lengthOf(layout.length(), index);
        if (!layout.type().isFloating()) {
            in.skip(PackedLongs.readWidth(in) * length);
            return 0;
        }
        int bytes = 0;
        for (int layer = 0, depth = readDepth(in); layer < depth; layer++) {
            int asLower = LayerCodec.skip(in, length);
            bytes += layer < firstCounted ? 0 : asLower;
        }
        return bytes + (in.bool() ? LayerCodec.skip(in, length) : 0);
    }

    static void readChunk(ByteReader in, int length, Chunk into, @Nullable Merge merge) {
        if (!(into instanceof FloatingChunk sum)) {
            ((IntegerChunk) into).merge(merge, PackedLongs.readElements(in, length));
            return;
        }
        for (int layer = 0, depth = readDepth(in); layer < depth; layer++) {
            sum.merge(layer == 0 ? merge : Merge.SUM, layer, LayerCodec.read(in, length), Workbench.ofThread());
        }
        if (in.bool()) {
            sum.merge(Merge.SUM, FloatingChunk.EXCESS, LayerCodec.read(in, length), Workbench.ofThread());
        }
    }

    static void writeChunk(ByteWriter out, Chunk chunk, ElementType type) {
        if (!(chunk instanceof FloatingChunk sum)) {
            PackedLongs.writeElements(out, ((IntegerChunk) chunk).values());
            return;
        }
        out.u8(sum.depth());
        boolean isDense = LayerCodec.writeFirst(out, sum.layer(0), type == ElementType.FLOAT32 && sum.isPlain());
        for (int layer = 1; layer < sum.depth(); layer++) {
            LayerCodec.writeLower(out, sum.layer(layer), layer == 1 && isDense && type == ElementType.FLOAT64);
        }
        out.bool(sum.has(FloatingChunk.EXCESS));
        if (sum.has(FloatingChunk.EXCESS)) {
            LayerCodec.writeLower(out, sum.layer(FloatingChunk.EXCESS), false);
        }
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
    void mergeInto(Chunk chunk, int index, @Nullable Merge merge) {
        ByteReader in = new ByteReader(bytes, offsets[index], offsets[index + 1] - offsets[index]);
        readChunk(in, Chunk.lengthOf(layout.length(), index), chunk, merge);
    }

    private static int readDepth(ByteReader in) {
        int depth = in.u8();
        if (depth == 0) {
            throw new MalformedException("a sum has no layers");
        }
        return depth;
    }
}
