package io.muster.objects.vectors;

import io.muster.protocol.Block;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Packer;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One block of an accumulator. It keeps its terms as they came until they take as much heap as its elements would, and
 * is then folded for good. So a sum of integers never takes more room than its terms did, and replicas that apply one
 * log hold it in one form.
 */
final class MergedBlock {
    static final int HEAP_BYTES_WHEN_EMPTY = 96;

    /** Lets even the shortest block keep a few terms. */
    private static final int LEAST_KEPT_BYTES = 512;

    /** Neighbouring blocks are due at so many different times, so that no small call has a whole array to fold. */
    private static final int STAGGER = 16;

    /** A byte of a term can be an element to add, which takes as long as copying so many. */
    private static final int WORK_PER_TERM_BYTE = 8;

    // What a saved record is. For a chunk, it is the number of whole layers.
    private static final int TERM = 0;
    private static final int PLAIN = 1;
    private static final int LAYERED = 2;

    private final ElementType type;
    private final int length;
    private final int mostKeptBytes;

    private List<Term> terms = List.of();
    private int termBytes;

    /** The sum of the terms' {@link Term#lowerLayerBytes}. */
    private int termLayerBytes;

    private @Nullable DenseBlock folded;

    /** At least the absolute value of every integer. It differs between replicas, so only the true one may refuse. */
    private long bound;

    /** Weak, so that it takes no room from the state. Only a block whose integers are near their type's limit has one. */
    private @Nullable WeakReference<TermIndex> termIndex;

    MergedBlock(Layout layout, int index, @Nullable DenseBlock folded, long bound) {
        this.folded = folded;
        this.bound = bound;
        type = layout.type();
        length = layout.lengthOfBlock(index);
        mostKeptBytes = !layout.isPacked()
                ? 0
                : LEAST_KEPT_BYTES + DenseBlock.layerBytes(length) + index % STAGGER * (length / 4);
    }

    long bytes() {
        return HEAP_BYTES_WHEN_EMPTY + (folded == null ? termBytes : folded.bytes());
    }

    long readWork() {
        return folded == null ? (long) WORK_PER_TERM_BYTE * termBytes : folded.bytes();
    }

    /** No more than {@link #bytes}, and the same on every replica. */
    long leastBytes() {
        return folded == null ? termBytes : (long) Long.BYTES * length;
    }

    /** The most heap that merging these adds. It is the same on every replica. */
    long roomFor(List<Term> more) {
        long weight = 0;
        long lower = 0;
        for (Term term : more) {
            weight += term.weight();
            lower += term.lowerLayerBytes();
        }
        return folded == null && !isDue(more) ? weight : roomToFold(lower);
    }

    /** The same for a block of another total. */
    long roomFor(Merge merge, MergedBlock other) {
        if (other.folded == null) {
            return roomFor(other.termsMergedBy(merge));
        }
        return roomToFold(merge == Merge.SUM && type.isFloating() ? other.bytes() : 0);
    }

    /** Merges terms whose integers add up to no more than the given bound. It keeps none of their bytes. */
    void merge(List<Term> more, long addedBound, Pages pages, Workbench bench) {
        raiseBound(addedBound);
        if (folded == null && isDue(more)) {
            fold(pages, bench);
        }
        takeIn(more, bench);
    }

    /** Merges a block of another total, which must then only be released. */
    void merge(Merge merge, MergedBlock other, Pages pages, Workbench bench) {
        merge(other.folded == null ? other.termsMergedBy(merge) : List.of(), other.bound, pages, bench);
        if (other.folded != null) {
            fold(pages, bench).merge(merge, other.folded, bench);
        }
    }

    /** Whether integers whose magnitudes add up to this can be added in any order, with no overflow on the way. */
    boolean hasRoomFor(long added) {
        if (bound > type.max() - added) {
            bound = magnitude();
        }
        return bound <= type.max() - added;
    }

    /** Whether a term with this bound can be added with no look at the elements that it meets. */
    boolean surelyFits(Term term, long added) {
        // Looking at every element is worth it only if the exact check would do so too.
        return term.isDense() ? hasRoomFor(added) : bound <= type.max() - added;
    }

    /** The first element at which adding a term with this bound would overflow, or -1. */
    int firstOverflow(Term term, long added) {
        if (surelyFits(term, added)) {
            return -1;
        }
        Block block = term.block();
        int[] places = block.places();
        long[] values = block.longs();
        long[] held = integersAt(places, block.count());
        for (int i = 0; i < held.length; i++) {
            long sum = held[i] + values[i];
            if (((held[i] ^ sum) & (values[i] ^ sum)) < 0 || sum < type.min() || sum > type.max()) {
                return places[i];
            }
        }
        return -1;
    }

    /** At the first so many of these places. */
    long[] integersAt(int[] places, int count) {
        long[] found = new long[count];
        try (Workbench bench = Workbench.ofThread()) {
            TermIndex index = termIndex(bench);
            if (index == null) {
                DenseBlock all = elements();
                Arrays.setAll(found, i -> all.integerAt(places[i]));
            } else {
                long[] all = bench.longs(length);
                index.sumAt(places, count, all, bench);
                Arrays.setAll(found, i -> all[places[i]]);
            }
        }
        return found;
    }

    private long magnitude() {
        try (Workbench bench = Workbench.ofThread()) {
            TermIndex index = termIndex(bench);
            long known = index == null ? -1 : index.magnitude();
            return known < 0 ? elements().magnitude() : known;
        }
    }

    /** Null unless it is a sum that is kept as terms. */
    private @Nullable TermIndex termIndex(Workbench bench) {
        if (folded != null) {
            return null;
        }
        TermIndex index = termIndex == null ? null : termIndex.get();
        if (index == null) {
            index = new TermIndex();
            termIndex = new WeakReference<>(index);
        }
        return index.catchUp(terms, bench) ? index : null;
    }

    /** They must only be read. */
    DenseBlock elements() {
        try (Workbench bench = Workbench.ofThread()) {
            return folded == null ? sumOfTerms(Pages.FRESH, bench) : folded;
        }
    }

    void writeRounded(Packer packer, Workbench bench) {
        try (BlockValue value = value(bench)) {
            value.writeRounded(packer);
        }
    }

    /** Writes the fewest terms that have its exact value, unless those are longer than the heap that its own take. */
    void writeTotal(ByteWriter out, Workbench bench) {
        if (isOneTerm()) {
            terms.get(0).writeTo(out);
        } else if (folded != null || mostValueBytes() <= termBytes) {
            writeValue(out, bench);
        } else {
            ByteWriter value = new ByteWriter(termBytes);
            writeValue(value, bench);
            if (value.size() <= termBytes || terms.isEmpty()) {
                out.raw(value.array(), 0, value.size());
            } else {
                termsMergedBy(null).forEach(term -> term.writeTo(out));
            }
        }
    }

    private void writeValue(ByteWriter out, Workbench bench) {
        try (BlockValue value = value(bench)) {
            value.writeTerms(out);
        }
    }

    /** The most that the elements of one layer take when they are packed at this width. */
    long mostPackedBytes(int mostWidth) {
        long given = folded == null ? 0 : length;
        for (Term term : terms) {
            given += term.count();
        }
        int width = type.isFloating() ? mostWidth : Math.min(mostWidth, PackedLongs.widthFor((bound << 1) | 1));
        return Term.mostBytes(given, width, length);
    }

    /** The same for all that {@link #writeTotal} writes. */
    long mostTotalBytes() {
        if (isOneTerm()) {
            return terms.get(0).size();
        }
        return folded == null ? Math.min(termBytes, mostValueBytes()) : mostValueBytes();
    }

    private long mostValueBytes() {
        boolean isLayered = folded == null ? termLayerBytes > 0 : folded.isLayered();
        return (isLayered ? 2 : 1) * mostPackedBytes(Long.BYTES)
                + (folded == null ? termLayerBytes : 2 * folded.lowerBytes());
    }

    /** It is saved a term or a chunk at a time. */
    int records() {
        return folded == null ? terms.size() : Chunk.countOf(length);
    }

    void save(ByteWriter out, int record, Workbench bench) {
        if (folded == null) {
            terms.get(record).writeTo(out.u8(TERM));
        } else {
            BlockValue.of(folded.only(record), bench)
                    .writeTerms(out.u8(folded.isLayered() ? LAYERED : PLAIN).u8(record));
        }
        out.u8(Term.END);
    }

    /** Reads what {@link #save} wrote. */
    void restore(ByteReader in, Workbench bench) {
        int form = in.upTo(LAYERED);
        if (form == TERM) {
            List<Term> saved = Term.readAll(in, type, length);
            takeIn(saved, bench);
            saved.forEach(term -> raiseBound(term.array().bound()));
        } else {
            int chunk = in.upTo(Chunk.countOf(length) - 1);
            List<Term> layers = Term.readAll(in, type, Chunk.lengthOf(length, chunk));
            fold(Pages.FRESH, bench).restore(chunk, layers, form == LAYERED, bench);
            bound = Long.MAX_VALUE;
        }
    }

    /** Steps over the same, and returns the heap that restoring it would take. */
    static long weigh(ByteReader in, ElementType type, int length) {
        int layers = in.upTo(LAYERED);
        int elements = layers == TERM ? length : Chunk.lengthOf(length, in.upTo(Chunk.countOf(length) - 1));
        long bytes = (long) layers * DenseBlock.layerBytes(elements);
        for (Term term : Term.readAll(in, type, elements)) {
            bytes += layers == TERM
                    ? HEAP_BYTES_WHEN_EMPTY + term.weight()
                    : term.layer() > 1 ? term.lowerLayerBytes() : 0;
        }
        return bytes;
    }

    /** The block as it is now, which must only be read. */
    MergedBlock snapshot(Layout layout, int index) {
        MergedBlock snapshot = new MergedBlock(layout, index, folded == null ? null : folded.snapshot(), bound);
        snapshot.terms = List.copyOf(terms);
        snapshot.termBytes = termBytes;
        return snapshot;
    }

    void release(Pages pages) {
        if (folded != null) {
            folded.release(pages);
        }
    }

    private void raiseBound(long added) {
        if (added != 0) {
            bound += Math.min(added, Long.MAX_VALUE - bound);
        }
    }

    private boolean isOneTerm() {
        return terms.size() == 1 && terms.get(0).merge() == null;
    }

    private boolean isDue(List<Term> more) {
        long weight = termBytes;
        for (Term term : more) {
            weight += term.size() < Long.BYTES * length ? term.weight() : mostKeptBytes;
        }
        return weight >= mostKeptBytes;
    }

    private long roomToFold(long addedLowerBytes) {
        long lower = addedLowerBytes + termLayerBytes;
        int newLayers = (folded == null ? 1 : 0) + (lower > 0 && (folded == null || !folded.isLayered()) ? 1 : 0);
        return Math.max(0, (long) newLayers * DenseBlock.layerBytes(length) + lower - termBytes);
    }

    private DenseBlock fold(Pages pages, Workbench bench) {
        if (folded == null) {
            folded = sumOfTerms(pages, bench);
            terms = List.of();
            termBytes = termLayerBytes = 0;
        }
        return folded;
    }

    private DenseBlock sumOfTerms(Pages pages, Workbench bench) {
        DenseBlock sum = new DenseBlock(type, length, pages);
        terms.forEach(term -> sum.merge(term, bench));
        return sum;
    }

    private void takeIn(List<Term> more, Workbench bench) {
        for (Term term : more) {
            if (folded != null) {
                folded.merge(term, bench);
            } else if (term.count() > 0 || terms.isEmpty() || !term.equals(terms.get(terms.size() - 1))) {
                Term kept = term.copy();
                terms = terms.isEmpty() ? new ArrayList<>(2) : terms;
                terms.add(kept);
                termBytes += kept.weight();
                termLayerBytes += kept.lowerLayerBytes();
            }
        }
    }

    /** If its first term is not marked so, zeros came before it. */
    private List<Term> termsMergedBy(@Nullable Merge merge) {
        List<Term> all = new ArrayList<>();
        if (terms.isEmpty() || terms.get(0).merge() != null) {
            all.add(Term.zeros(merge));
        }
        terms.forEach(term -> all.add(term.mergedBy(merge)));
        return all;
    }

    private BlockValue value(Workbench bench) {
        return folded == null ? BlockValue.of(terms, type, length, bench) : BlockValue.of(folded, bench);
    }
}
