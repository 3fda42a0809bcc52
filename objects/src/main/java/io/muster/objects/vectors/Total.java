package io.muster.objects.vectors;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.Block;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedArray;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One operand, or what several add up to, checked and read where it lies. Immutable. */
public final class Total implements Addend {
    private static final int HEAP_BYTES_PER_EMPTY_BLOCK = 12;

    private final Merge merge;
    private final Layout layout;

    /**
     * For a sum of several operands' integers, the sum of their magnitudes: no order of them gets further from the start.
     * Otherwise 0.
     */
    private final long magnitude;

    private final @Nullable PackedArray operand;

    /** Unless there is an operand, each block's terms. */
    private final List<List<Term>> blocks;

    private final int size;

    private Total(
            Merge merge,
            Layout layout,
            long magnitude,
            @Nullable PackedArray operand,
            List<List<Term>> blocks,
            int size) {
        this.merge = merge;
        this.layout = layout;
        this.magnitude = magnitude;
        this.operand = operand;
        this.blocks = blocks;
        this.size = size;
    }

    public static Total of(Merge merge, PackedArray operand) {
        return of(merge, 0, operand);
    }

    private static Total of(Merge merge, long magnitude, PackedArray operand) {
        return new Total(merge, operand.layout(), magnitude, operand, List.of(), operand.size());
    }

    /** Reads what {@link RunningTotal#writeTo} wrote. */
    public static Total read(Merge merge, ByteReader in) {
        long magnitude = in.varint();
        if (magnitude < 0) {
            throw new MalformedException("a total's magnitude is negative");
        } else if (in.peek() != PackedAccumulator.TAG) {
            return of(merge, magnitude, PackedArray.read(in));
        }
        int start = in.position();
        Layout layout = PackedAccumulator.readHead(in);
        List<List<Term>> blocks = new ArrayList<>(1);
        for (int index = 0; index < layout.blockCount(); index++) {
            List<Term> terms = Term.readAll(in, layout.type(), layout.lengthOfBlock(index));
            for (int i = 0; i < terms.size(); i++) {
                if (terms.get(i).merge() != (i == 0 ? null : merge)) {
                    throw new MalformedException("the terms of a total's block must all be merged as it is");
                }
            }
            blocks.add(terms.isEmpty() ? List.of() : terms);
        }
        return new Total(merge, layout, magnitude, null, blocks, in.position() - start);
    }

    @Override
    public Total mergedBy(Merge other) {
        return other == merge ? this : new Total(other, layout, magnitude, operand, blocks, size);
    }

    @Override
    public Layout layout() {
        return layout;
    }

    @Override
    public boolean isExtremeOfZeros() {
        return merge != Merge.SUM
                && layout.blockCount() == 1
                && termsOf(0, merge).get(0).count() == 0;
    }

    /** A value that came unpacked is folded, since an old log may have left it so on another replica. */
    @Override
    public long bytesToOpen(@Nullable Object stored) {
        if (StoredValues.isShort(layout) || (stored != null && !StoredValues.omitsZeros(stored))) {
            return (long) Long.BYTES * layout.length() - (stored == null ? 0 : StoredValues.weight(stored));
        }
        return stored == null ? 0 : PackedAccumulator.frameBytes(layout);
    }

    @Override
    public PackedAccumulator open(Object stored) {
        if (stored instanceof PackedAccumulator inPlace) {
            return inPlace;
        } else if (stored instanceof Accumulator old) {
            return PackedAccumulator.of(layout, old::chunksOf);
        } else if (stored instanceof ShortSum sum) {
            return sum.toAccumulator();
        } else if (stored instanceof long[] longs) {
            return PackedAccumulator.of(layout, only -> List.of(new IntegerChunk(longs.clone())));
        }
        PackedArray value = PackedArray.read(CommonResults.valueOf(StoredValues.result(stored)));
        if (StoredValues.omitsZeros(stored)) {
            return of(merge, value).toAccumulator();
        }
        try (Workbench bench = Workbench.ofThread()) {
            return PackedAccumulator.of(layout, index -> {
                DenseBlock block = new DenseBlock(layout.type(), layout.lengthOfBlock(index), Pages.FRESH);
                block.merge(Term.of(null, 0, value, index), bench);
                return block.chunks();
            });
        }
    }

    @Override
    public long roomToStart() {
        PackedAccumulator empty = new PackedAccumulator(layout, Pages.FRESH);
        return StoredValues.isShort(layout) ? shortRoom() : empty.bytes() + roomIn(empty, null);
    }

    @Override
    public long roomToMerge(Accumulator opened) {
        return StoredValues.isShort(layout) ? shortRoom() : roomIn((PackedAccumulator) opened, merge);
    }

    @Override
    public void checkOverflow(@Nullable Accumulator opened, Object key, boolean asOne) {
        if (merge != Merge.SUM || layout.type().isFloating()) {
            return;
        }
        PackedAccumulator sum =
                opened == null ? new PackedAccumulator(layout, Pages.FRESH) : (PackedAccumulator) opened;
        long bound = bound();
        for (int index = 0; index < layout.blockCount(); index++) {
            if (magnitude > 0 && !asOne) {
                if (!sum.blockAt(index).hasRoomFor(magnitude)) {
                    throw Addend.overflowInSomeOrder(key);
                }
            } else if (!isEmpty(index)) {
                int place = sum.blockAt(index).firstOverflow(sumOfIntegers(index), bound);
                if (place >= 0) {
                    throw Addend.overflowAt(index * layout.blockLength() + place, layout, key);
                }
            }
        }
    }

    @Override
    public Carries carriesAfter(Carries before, Accumulator opened) {
        Carries carries = before;
        long bound = bound();
        for (int index = 0; index < layout.blockCount(); index++) {
            MergedBlock held = isEmpty(index) ? null : ((PackedAccumulator) opened).blockAt(index);
            if (held != null && !held.surelyFits(termsOf(index, merge).get(0), bound)) {
                Block added = sumOfIntegers(index).block();
                int[] places = added.places();
                carries = carries.afterAdding(
                        layout.type(),
                        index * layout.blockLength(),
                        places,
                        held.integersAt(places, added.count()),
                        added.longs());
            }
        }
        return carries;
    }

    @Override
    public PackedAccumulator toAccumulator() {
        return toAccumulator(Pages.FRESH);
    }

    @Override
    public void mergeInto(Accumulator opened) {
        mergeInto((PackedAccumulator) opened, merge);
    }

    @Override
    public SumForecast forecast() {
        long[] foldingLeft = {2L * DenseBlock.layerBytes(layout.length())};
        return (addend, stored) -> {
            Total next = (Total) addend;
            // The value may be removed, or be folded by other merges, before these are made.
            long own = Math.max(next.roomToStart(), next.lowerLayerBytes());
            long held = stored == null || next.lowerLayerBytes() == 0 ? 0 : next.roomToMerge(next.open(stored));
            long folding = Math.min(foldingLeft[0], Math.max(0, held - own));
            foldingLeft[0] -= folding;
            return own + folding;
        };
    }

    Merge merge() {
        return merge;
    }

    /** Its encoded bytes. */
    int size() {
        return size;
    }

    /** About the heap that it takes, as it is or as kept terms, beside what one block always needs. */
    long heapBytes() {
        long bytes = size;
        for (int index = 1; index < layout.blockCount(); index++) {
            bytes += isEmpty(index) ? HEAP_BYTES_PER_EMPTY_BLOCK : PackedAccumulator.HEAP_BYTES_PER_BLOCK;
        }
        return bytes;
    }

    /** At least the absolute value of each of its integers, and of each sum of some of its operands. */
    long bound() {
        if (magnitude > 0 || layout.type().isFloating()) {
            return magnitude;
        }
        long most = operand == null ? 0 : operand.bound();
        for (List<Term> terms : blocks) {
            for (Term term : terms) {
                most = Math.max(most, term.array().bound());
            }
        }
        return most;
    }

    boolean isValue() {
        return operand != null;
    }

    /** For one that {@link #isValue}, the same in bytes of its own. */
    Total copy() {
        return of(merge, magnitude, Objects.requireNonNull(operand).copy());
    }

    void writeTo(ByteWriter out) {
        out.varint(magnitude);
        if (operand != null) {
            operand.writeTo(out);
            return;
        }
        layout.writeTo(out.u8(PackedAccumulator.TAG));
        for (List<Term> terms : blocks) {
            terms.forEach(term -> term.array().writeTo(Term.begin(out, term.merge(), term.layer())));
            out.u8(Term.END);
        }
    }

    PackedAccumulator toAccumulator(Pages pages) {
        PackedAccumulator sum = new PackedAccumulator(layout, pages);
        mergeInto(sum, null);
        return sum;
    }

    /** The most that the lower layers of any sum gain by it. */
    long lowerLayerBytes() {
        if (merge != Merge.SUM || !layout.type().isFloating()) {
            return 0;
        }
        long bytes = 0;
        for (int index = 0; index < layout.blockCount(); index++) {
            for (Term term : termsOf(index, merge)) {
                bytes += term.lowerLayerBytes();
            }
        }
        return bytes;
    }

    /** A short sum is stored with whole layers, and gains at most one for each term. */
    private long shortRoom() {
        int terms = blocks.isEmpty() ? 1 : blocks.get(0).size();
        return merge == Merge.SUM && layout.type().isFloating() ? (long) Double.BYTES * layout.length() * terms : 0;
    }

    private long roomIn(PackedAccumulator sum, @Nullable Merge by) {
        long room = 0;
        for (int index = 0; index < layout.blockCount(); index++) {
            if (!isEmpty(index) || sum.feelsZeros(index, by)) {
                room += sum.roomFor(index, termsOf(index, by));
            }
        }
        return room;
    }

    private void mergeInto(PackedAccumulator sum, @Nullable Merge by) {
        long bound = bound();
        try (Workbench bench = Workbench.ofThread()) {
            for (int index = 0; index < layout.blockCount(); index++) {
                if (!isEmpty(index) || sum.feelsZeros(index, by)) {
                    sum.merge(index, termsOf(index, by), bound, bench);
                }
            }
        }
    }

    private boolean isEmpty(int index) {
        return operand == null ? blocks.get(index).isEmpty() : operand.isEmpty(index);
    }

    private Term sumOfIntegers(int index) {
        List<Term> terms = termsOf(index, merge);
        if (terms.size() == 1) {
            return terms.get(0);
        }
        int length = layout.lengthOfBlock(index);
        try (Workbench bench = Workbench.ofThread();
                BlockValue sum = BlockValue.of(terms, layout.type(), length, bench)) {
            return Term.packedBy(ElementType.INT64, length, sum::writeRounded);
        }
    }

    private List<Term> termsOf(int index, @Nullable Merge by) {
        if (isEmpty(index)) {
            return List.of(Term.zeros(by));
        } else if (operand != null) {
            return List.of(Term.of(by, 0, operand, index));
        }
        List<Term> terms = new ArrayList<>(blocks.get(index));
        terms.set(0, terms.get(0).mergedBy(by));
        return terms;
    }
}
