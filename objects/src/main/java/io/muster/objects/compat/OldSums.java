package io.muster.objects.compat;

import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.ShortSum;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;

/** What entries before version 5 merge. They differ in how floating sums are made and reserved. Nothing here may change. */
enum OldSums implements Sums {
    /** It rounded after each term. */
    VERSION_1,
    KEYS_OF_VERSION_2,
    ROUNDS_OF_VERSION_2,
    /** And version 4. */
    VERSION_3;

    private static final long MOST_ELEMENTS = 32 << 20;

    @Override
    public Addend readOperand(ByteReader in) {
        OldOperand operand = OldOperand.read(in);
        return new OldTotal(this, Merge.SUM, operand.magnitude(), List.of(operand));
    }

    @Override
    public Addend readTotal(Merge merge, ByteReader in) {
        long magnitude = in.varint();
        int count = in.count();
        List<OldTerm> terms = new ArrayList<>(1);
        do {
            OldTerm term = OldAccumulator.begins(in) ? new EncodedAccumulator(in) : OldOperand.read(in);
            terms.add(term);
            if (!term.layout.equals(terms.get(0).layout)) {
                throw new MalformedException("the terms of a total differ in their layouts");
            }
        } while (terms.size() < count);
        return new OldTotal(this, merge, magnitude, terms);
    }

    @Override
    public void writeTotal(Object stored, long magnitude, boolean isOneOperand, ByteWriter out) {
        out.varint(magnitude).varint(1);
        Accumulator sum = OldAccumulator.open(stored);
        if (stored instanceof ShortSum || !(isOneOperand || sum.layout().type().isFloating())) {
            sum.writePiece(out, 0, Integer.MAX_VALUE);
        } else {
            StoredValues.write(stored, out);
        }
    }

    @Override
    public void checkElements(long count) {
        if (count > MOST_ELEMENTS) {
            throw new Refusal(Status.TOO_LARGE, "one merge-all may hold vectors of 256 MiB at most, counted as dense");
        }
    }
}
