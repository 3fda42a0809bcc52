package io.muster.objects.compat;

import io.muster.protocol.Block;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CrcPair;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedArray;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.ValueWalk;

/** Spells values as the clients before release 0.5.0 did, which packed no arrays, so that their fingerprints can be matched. */
public final class OldArrays {
    private final Sink sink;
    private final Block block = new Block();
    private final ByteWriter out = new ByteWriter();
    private long[] elements = {};
    private int copiedUpTo;

    /** Takes the bytes a part at a time, since together they may not fit the heap. */
    @FunctionalInterface
    public interface Sink {
        void accept(byte[] bytes, int offset, int length);
    }

    private OldArrays(Sink sink, int start) {
        this.sink = sink;
        copiedUpTo = start;
    }

    /** Returns false if these values have no other spelling that an old client could have sent. */
    public static boolean spell(byte[] bytes, int start, int end, Sink sink) {
        ByteReader in = new ByteReader(bytes, start, end - start);
        if (ValueWalk.unpackedSize(in) > Limits.MAX_PAYLOAD_BYTES) {
            return false;
        }
        OldArrays old = new OldArrays(sink, start);
        try {
            while (in.hasMore()) {
                ValueWalk.skip(in, (array, at) -> old.replace(bytes, at, array));
            }
        } catch (MalformedException e) {
            return false;
        }
        if (old.copiedUpTo > start) {
            sink.accept(bytes, old.copiedUpTo, end - old.copiedUpTo);
        }
        return old.copiedUpTo > start;
    }

    /** What an allreduce knew these bytes by, in which values follow a head. It is 0 if they had no other spelling. */
    public static long checksumOf(ByteReader in, int headBytes) {
        CrcPair sum = new CrcPair();
        sum.add(in.array(), in.position(), headBytes);
        return spell(in.array(), in.position() + headBytes, in.position() + in.remaining(), sum::add) ? sum.value() : 0;
    }

    private void replace(byte[] bytes, int at, PackedArray array) {
        sink.accept(bytes, copiedUpTo, at - copiedUpTo);
        copiedUpTo = at + array.size();
        Layout layout = array.layout();
        layout.writeTo(out);
        int width = layout.type().width();
        if (layout.type() == ElementType.INT64) {
            width = 1;
            for (int i = 0; i < layout.blockCount(); i++) {
                width = Math.max(width, PackedLongs.widthOf(bitsOf(array, i)));
            }
            out.u8(width);
        }
        for (int i = 0; i < layout.blockCount(); i++) {
            PackedLongs.pack(out, bitsOf(array, i), width);
            sink.accept(out.array(), 0, out.size());
            out.truncate(0);
        }
    }

    private long[] bitsOf(PackedArray array, int index) {
        if (array.block(index, block).length() != elements.length) {
            elements = new long[block.length()];
        }
        block.unpackTo(elements, 0);
        return elements;
    }
}
