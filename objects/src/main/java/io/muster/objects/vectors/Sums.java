package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedArray;

/** How one format of the log encodes what is merged. */
public interface Sums {
    Sums PACKED = new Sums() {};

    /** Reads a call's number or array where it lies, as if it were to be added. */
    default Addend readOperand(ByteReader in) {
        if (!Layout.describes(in.peek())) {
            throw Addend.cannotMerge(in.peek());
        }
        return Total.of(Merge.SUM, PackedArray.read(in));
    }

    /** Reads what the operands of a combined call add up to, where it lies. */
    default Addend readTotal(Merge merge, ByteReader in) {
        return Total.read(merge, in);
    }

    /** Writes a stored value for {@link #readTotal}, as the sum of operands whose magnitudes add up to this. */
    default void writeTotal(Object stored, long magnitude, boolean isOneOperand, ByteWriter out) {
        out.varint(isOneOperand ? 0 : magnitude);
        if (stored instanceof ShortSum sum) {
            sum.toAccumulator().writeTotal(out);
        } else if (stored instanceof Accumulator sum) {
            PackedAccumulator.of(sum.layout(), sum::chunksOf).writeTotal(out);
        } else {
            StoredValues.write(stored, out);
        }
    }

    /** Refuses a call whose arrays have too many elements in all. */
    default void checkElements(long count) {}
}
