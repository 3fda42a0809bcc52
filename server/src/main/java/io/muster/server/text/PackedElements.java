package io.muster.server.text;

import io.muster.protocol.Block;
import io.muster.protocol.Layout;
import io.muster.protocol.NdArray;
import io.muster.protocol.PackedArray;
import java.util.function.IntFunction;

/** A packed array's elements, boxed. It unpacks one block at a time, so ask for them in order. */
public final class PackedElements implements IntFunction<Object> {
    private final PackedArray array;
    private final Block block = new Block();
    private final NdArray unpacked;
    private int unpackedIndex = -1;

    public PackedElements(PackedArray array) {
        this.array = array;
        Layout layout = array.layout();
        int length = Math.min(layout.length(), layout.blockLength());
        unpacked = NdArray.withLayout(
                Layout.of(layout.type(), length), layout.type().newArray(length));
    }

    @Override
    public Object apply(int place) {
        int blockLength = array.layout().blockLength();
        if (place / blockLength != unpackedIndex) {
            unpackedIndex = place / blockLength;
            array.block(unpackedIndex, block).unpackTo(unpacked.elements(), 0);
        }
        return ArrayText.elementAt(unpacked, place % blockLength);
    }

    public NumberListText asText() {
        return ArrayText.inPieces(array.layout(), this);
    }
}
