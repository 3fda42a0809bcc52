package io.muster.objects.vectors;

import io.muster.protocol.Block;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.Packer;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a block's terms amount to, for as long as it takes to write that. If they give few elements, only those are added
 * up, so the work follows their bytes and not their shape.
 */
final class BlockValue implements AutoCloseable {
    /** Finding a given element's rank costs as much as passing over so many zeros. */
    private static final int ZEROS_PER_RANK = 16;

    private final int length;
    private final DenseBlock elements;

    /** Where the elements belong in the block, or null if they are all of it. */
    private final int @Nullable [] places;

    private final boolean isTemporary;
    private final Workbench bench;

    private BlockValue(int length, DenseBlock elements, int @Nullable [] places, boolean isTemporary, Workbench bench) {
        this.length = length;
        this.elements = elements;
        this.places = places;
        this.isTemporary = isTemporary;
        this.bench = bench;
    }

    static BlockValue of(DenseBlock folded, Workbench bench) {
        return new BlockValue(folded.length, folded, null, false, bench);
    }

    static BlockValue of(List<Term> terms, ElementType type, int length, Workbench bench) {
        long given = 0;
        for (Term term : terms) {
            given += term.count();
        }
        if (given * ZEROS_PER_RANK >= length) {
            DenseBlock all = new DenseBlock(type, length, bench.pages);
            terms.forEach(term -> all.merge(term, bench));
            return new BlockValue(length, all, null, true, bench);
        }
        long[] marks = new long[(length + Long.SIZE - 1) / Long.SIZE];
        for (Term term : terms) {
            int[] places = bench.decode(term).places();
            for (int i = 0; i < term.count(); i++) {
                marks[places[i] >> 6] |= 1L << places[i];
            }
        }
        int[] marksBefore = new int[marks.length];
        int[] union = new int[(int) given];
        int count = 0;
        for (int word = 0; word < marks.length; word++) {
            marksBefore[word] = count;
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                union[count++] = Long.SIZE * word + Long.numberOfTrailingZeros(bits);
            }
        }
        DenseBlock few = new DenseBlock(type, count, bench.pages);
        for (Term term : terms) {
            Block block = bench.decode(term);
            int[] ranks = block.places();
            for (int i = 0; i < term.count(); i++) {
                ranks[i] = marksBefore[ranks[i] >> 6] + Long.bitCount(marks[ranks[i] >> 6] & ((1L << ranks[i]) - 1));
            }
            few.merge(term, block, ranks, bench);
        }
        return new BlockValue(length, few, union, true, bench);
    }

    void writeRounded(Packer packer) {
        pack(packer, elements.rounded(bench));
    }

    /** Writes it without loss, as terms. The bytes depend only on the layers' elements, and not on how they are held. */
    void writeTerms(ByteWriter out) {
        ElementType type = elements.type;
        if (!elements.isLayered()) {
            // A sum of integers may have outgrown its type on the way.
            writeRounded(begin(out, 0, type.isFloating() ? type : ElementType.INT64));
            return;
        }
        int start = out.size();
        pack(begin(out, 0, ElementType.FLOAT64), gather(0));
        // So that a benchmark's round numbers cost what real data does, a second layer of zeros is not left out.
        boolean isDense = places == null && type == ElementType.FLOAT64 && out.size() - start > Double.BYTES * length;
        if (isDense ? !writeSecondAsFloats(out) : !isAllZero(1)) {
            pack(begin(out, 1, ElementType.FLOAT64), gather(1));
        } else if (type == ElementType.FLOAT32) {
            begin(out, 1, type).addEmpty(); // It says that the first layer has yet to be rounded.
        }
        for (int layer = 2; elements.lowerBytes() > 0 && layer <= FloatingChunk.EXCESS; layer++) {
            if (!isAllZero(layer)) {
                pack(begin(out, layer, ElementType.FLOAT64), gather(layer));
            }
        }
    }

    @Override
    public void close() {
        if (isTemporary) {
            elements.release(bench.pages);
        }
    }

    /**
     * A rounding error seldom has more than 24 significant bits, so it goes as a float, and any others in a term of their
     * own. Returns false, having written nothing, if those are too many.
     */
    private boolean writeSecondAsFloats(ByteWriter out) {
        int start = out.size();
        int at = Layout.of(ElementType.FLOAT32, length)
                .writeTo(Term.begin(out, Merge.SUM, 1))
                .reserve(Float.BYTES * length);
        FloatBuffer floats =
                LittleEndian.view(out.array(), at, Float.BYTES * length).asFloatBuffer();
        double[] lost = bench.doublePage;
        double[] others = bench.doubles(length);
        int[] otherPlaces = {};
        int count = 0;
        for (int from = 0; from < length; from += Chunk.LENGTH) {
            double[] errors = chunkAt(from).layer(1);
            int some = Math.min(Chunk.LENGTH, length - from);
            narrow(errors, bench.floatPage, some);
            subtract(errors, bench.floatPage, lost, some);
            for (int i = 0; (i = Layer.nextNotZero(lost, i, some)) < some; i++) {
                otherPlaces = count < otherPlaces.length ? otherPlaces : Arrays.copyOf(otherPlaces, 2 * count + 16);
                otherPlaces[count] = from + i;
                others[count++] = errors[i];
                bench.floatPage[i] = 0;
            }
            if (3 * count > from + some) {
                out.truncate(start);
                return false;
            }
            floats.put(bench.floatPage, 0, some);
        }
        if (count > 0) {
            begin(out, 1, ElementType.FLOAT64).addSparse(otherPlaces, others, 0, count);
        }
        return true;
    }

    private boolean isAllZero(int layer) {
        for (Chunk chunk : elements.chunks()) {
            if (!((FloatingChunk) chunk).isAllZero(layer)) {
                return false;
            }
        }
        return true;
    }

    private double[] gather(int layer) {
        double[] all = bench.doubles(elements.length);
        for (int from = 0; from < elements.length; from += Chunk.LENGTH) {
            System.arraycopy(chunkAt(from).layer(layer), 0, all, from, Math.min(Chunk.LENGTH, elements.length - from));
        }
        return all;
    }

    private FloatingChunk chunkAt(int place) {
        return (FloatingChunk) elements.chunks().get(place / Chunk.LENGTH);
    }

    private Packer begin(ByteWriter out, int layer, ElementType type) {
        return new Packer(Term.begin(out, layer == 0 ? null : Merge.SUM, layer), Term.layoutOf(type, length));
    }

    private void pack(Packer packer, Object values) {
        if (places == null) {
            packer.add(values, 0);
        } else {
            packer.addSparse(places, values, 0, elements.length);
        }
    }

    private static void narrow(double[] doubles, float[] floats, int length) {
        for (int i = 0, end = Math.min(length, Math.min(doubles.length, floats.length)); i < end; i++) {
            floats[i] = (float) doubles[i];
        }
    }

    private static void subtract(double[] doubles, float[] floats, double[] differences, int length) {
        int end = Math.min(Math.min(length, differences.length), Math.min(doubles.length, floats.length));
        for (int i = 0; i < end; i++) {
            differences[i] = doubles[i] - floats[i];
        }
    }
}
