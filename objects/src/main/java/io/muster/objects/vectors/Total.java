package io.muster.objects.vectors;

import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Operands on their way to one accumulator, merged with each other as they meet. A lone operand, or a few sparse ones,
 * stay as they came, in bytes that must not change before {@link #retain}. One thread owns it at a time.
 */
public final class Total {
    /** Terms are kept as they came until they take this much for each element of the dense form. */
    private static final int KEPT_BYTES_PER_ELEMENT = 2;

    /** The dense form of a longer array would be too much for a node to hold on its way. */
    private static final int LONGEST_MERGED = 2 << 20;

    private static final int HEAP_BYTES_PER_TERM = 128;

    private final Merge merge;
    private final Layout layout;
    private final List<Term> terms = new ArrayList<>(1);
    private int retainedTerms;
    private long termBytes;
    private @Nullable Accumulator merged;

    /** For a sum of integers, the sum of the operands' magnitudes: no order of them gets further from the start. */
    private long magnitude;

    public Total(Merge merge, Operand operand) {
        this(merge, operand, operand.magnitude());
    }

    private Total(Merge merge, Term first, long magnitude) {
        this.merge = merge;
        this.magnitude = magnitude;
        layout = first.layout;
        keep(first);
    }

    /** Reads what {@link #writeTo} wrote, where it lies. */
    public static Total read(Merge merge, ByteReader in) {
        long magnitude = in.varint();
        int count = in.count();
        Total total = new Total(merge, Term.read(in), magnitude);
        for (int i = 1; i < count; i++) {
            total.keep(Term.read(in));
            if (!total.terms.get(i).layout.equals(total.layout)) {
                throw new MalformedException("the terms of a total differ in their layouts");
            }
        }
        return total;
    }

    public void writeTo(ByteWriter out) {
        out.varint(magnitude).varint(merged == null ? terms.size() : 1);
        if (merged == null) {
            terms.forEach(term -> term.writeTo(out));
        } else {
            merged.writeTo(out);
        }
    }

    public Layout layout() {
        return layout;
    }

    /** The heap that it takes or points to, which is about the most that {@link #writeTo} writes. */
    public long bytes() {
        return merged == null ? termBytes + (long) HEAP_BYTES_PER_TERM * terms.size() : merged.bytes();
    }

    public boolean canAbsorb(Total other) {
        return merge == other.merge
                && layout.equals(other.layout)
                && (layout.length() <= LONGEST_MERGED
                        || termBytes + other.termBytes < (long) KEPT_BYTES_PER_ELEMENT * LONGEST_MERGED)
                && (merge != Merge.SUM || magnitude <= Accumulator.mostOf(layout.type()) - other.magnitude);
    }

    /** As {@code Partial.growthOnAbsorbing}. Sparse terms become dense in one step. */
    public long growthOnAbsorbing(Total other) {
        long dense = isFloatingSum() ? 2 * layerBytes() : layerBytes();
        return mergesWith(other) ? Math.max(0, dense - bytes() - other.bytes()) : 0;
    }

    private boolean mergesWith(Total other) {
        return merged != null
                || other.merged != null
                || termBytes + other.termBytes >= (long) KEPT_BYTES_PER_ELEMENT * layout.length();
    }

    /** Takes the operands of a total that it {@link #canAbsorb}, which must not be used again. */
    public void absorb(Total other) {
        magnitude = merge == Merge.SUM ? magnitude + other.magnitude : Math.max(magnitude, other.magnitude);
        if (merged != null) {
            other.mergeInto(merged);
        } else {
            boolean merges = mergesWith(other);
            other.terms.forEach(this::keep);
            if (merges) {
                merged = other.merged == null ? toAccumulator() : mergeTermsInto(other.merged, 0);
                terms.clear();
            }
        }
    }

    /** Copies the bytes that it still points to. */
    public void retain() {
        for (; retainedTerms < terms.size(); retainedTerms++) {
            terms.set(retainedTerms, terms.get(retainedTerms).copy());
        }
    }

    /** What the operands give when there is nothing to merge them into. The total must not be used again. */
    public Accumulator toAccumulator() {
        return merged != null ? merged : mergeTermsInto(Accumulator.of(terms.get(0)), 1);
    }

    /** An equal total whose overflow is checked exactly. This one must not be used again. */
    public Total asOneOperand() {
        if (merge != Merge.SUM || layout.type().isFloating() || loneOperand() != null) {
            return this;
        }
        byte[] result = toAccumulator().encodeResult();
        return new Total(merge, Operand.read(new ByteReader(result, 1, result.length - 1)));
    }

    /** About the length of the result that will hold it. */
    public long resultBytes() {
        return (long) layout.type().width() * layout.length();
    }

    /** About the heap that {@link #toAccumulator} takes beyond eight bytes an element. */
    public long roomToStart() {
        return isFloatingSum() && loneOperand() == null ? layerBytes() + lowerLayerBytes() : 0;
    }

    /**
     * The heap that {@link #mergeInto} may add: any second layers, and every number given, since each may end in a lower
     * layer of its own. Dense numbers that scatter over many thin layers can take twice this, as their place in the log
     * allows. It is the same on every replica.
     */
    long roomToMergeInto(Accumulator accumulator) {
        if (!isFloatingSum()) {
            return 0;
        }
        long second = merged == null ? 0 : layerBytes();
        for (Term term : terms) {
            second += accumulator.secondLayerBytes(term);
        }
        return Math.min(second, layerBytes() + (long) Layer.HEAP_BYTES_WHEN_EMPTY * Chunk.countOf(layout))
                + lowerLayerBytes();
    }

    /** Refuses unless the operands can be merged in any order, with no overflow on the way. */
    public void checkOverflow(Accumulator accumulator, Object key) {
        if (merge != Merge.SUM || layout.type().isFloating()) {
            return;
        }
        Operand lone = loneOperand();
        int place = lone == null ? -1 : accumulator.firstOverflow(lone);
        if (place >= 0) {
            String where = layout.isScalar() ? "" : "element " + place + " of ";
            int bits = Byte.SIZE * layout.type().width();
            throw new Refusal(
                    Status.OVERFLOW, "the sum at " + where + "key '" + key + "' does not fit " + bits + " bits");
        } else if (lone == null && !accumulator.hasRoomFor(magnitude)) {
            throw new Refusal(Status.OVERFLOW, "in some order, these merges into key '" + key + "' might overflow");
        }
    }

    /** Merges into an accumulator of the same layout, after {@link #checkOverflow}. The total must not be used again. */
    public void mergeInto(Accumulator accumulator) {
        if (merged != null) {
            accumulator.merge(merge, merged);
        } else {
            mergeTermsInto(accumulator, 0);
        }
    }

    /** The terms that it has not merged with each other, as they came. */
    public List<Term> terms() {
        return Collections.unmodifiableList(terms);
    }

    public boolean isFloatingSum() {
        return merge == Merge.SUM && layout.type().isFloating();
    }

    public long layerBytes() {
        return (long) Double.BYTES * layout.length();
    }

    private long lowerLayerBytes() {
        long bytes = merged == null ? 0 : merged.bytes();
        for (Term term : terms) {
            bytes += term.layerBytes();
        }
        return bytes;
    }

    private @Nullable Operand loneOperand() {
        return terms.size() == 1 && terms.get(0) instanceof Operand operand ? operand : null;
    }

    private Accumulator mergeTermsInto(Accumulator accumulator, int first) {
        for (int i = first; i < terms.size(); i++) {
            Term term = terms.get(i);
            accumulator.merge(merge, term, Math.min(magnitude, term.magnitude()));
        }
        return accumulator;
    }

    private void keep(Term term) {
        terms.add(term);
        termBytes += term.size();
    }
}
