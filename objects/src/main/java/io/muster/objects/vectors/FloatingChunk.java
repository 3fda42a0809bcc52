package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Exact sums of floating numbers, as floating-point expansions: an element's value is the exact sum of its place in
 * every layer. A number is added to the first layer, the rounding error of that to the second, and so on until no error
 * is left. Nothing is lost, so the order of additions cannot show once the value is rounded. Two layers are enough
 * while an element's terms and their sum span less than about 100 bits, and some 50 for the whole range of a double.
 *
 * <p>The first layer is the ordinary sum, which gives a zero its sign. Those below the second are {@link Layer}s, which
 * take room only for the elements that reach them.
 */
final class FloatingChunk extends Chunk {
    /** {@link #excess} counts in units of two to this power. */
    static final int EXCESS_EXPONENT = 1020;

    private static final double EXCESS_UNIT = Math.scalb(1.0, EXCESS_EXPONENT);
    private static final int USUAL_DEPTH = 2;

    private static final int HEAP_BYTES_WHEN_EMPTY = 96;
    private static final int HEAP_BYTES_PER_LAYER = 24;
    private static final Layer[] NO_LAYERS = {};
    private static final ThreadLocal<Decoding> DECODING = ThreadLocal.withInitial(Decoding::new);

    private final int length;

    // In a chunk that has just been decoded, these two are its thread's, and may be longer than it.
    private double[] first;
    private double @Nullable [] second;

    private Layer[] lower = NO_LAYERS;

    /** What would overflow the layers: a whole number of units, or else the sum of the infinities and NaNs. */
    private @Nullable Layer excess;

    /** False only if the first layer is finite and far from overflow. */
    private boolean mayHoldLarge;

    /** Known while all its terms have been dense operands. */
    private Range range = Range.UNKNOWN;

    /** Whether it was sent with every element, and so has paid for a whole layer of the sum that it is added to. */
    private boolean cameDense;

    private static final class Decoding {
        final double[] first = new double[LENGTH];
        final double[] second = new double[LENGTH];
    }

    private FloatingChunk(int length, double[] first) {
        this.length = length;
        this.first = first;
    }

    static FloatingChunk zeros(int length) {
        FloatingChunk chunk = new FloatingChunk(length, DECODING.get().first);
        Arrays.fill(chunk.first, 0, length, 0);
        return chunk;
    }

    static FloatingChunk decode(ElementRun elements, int from, int length) {
        FloatingChunk chunk = new FloatingChunk(length, DECODING.get().first);
        chunk.range = elements.rangeOf(from, length);
        chunk.mayHoldLarge = !ShortSum.isOrdinary(chunk.range.first());
        chunk.cameDense = true;
        LayerCodec.widen(elements, from, chunk.first, length);
        return chunk;
    }

    static FloatingChunk read(ByteReader in, int length) {
        int depth = readDepth(in);
        Decoding arrays = DECODING.get();
        FloatingChunk chunk = new FloatingChunk(length, arrays.first);
        chunk.cameDense = LayerCodec.isDense(in);
        chunk.mayHoldLarge = LayerCodec.read(in, arrays.first, length);
        if (depth >= USUAL_DEPTH) {
            LayerCodec.read(in, arrays.second, length);
            chunk.second = arrays.second;
        }
        if (depth > USUAL_DEPTH) {
            chunk.lower = new Layer[depth - USUAL_DEPTH];
            Arrays.setAll(chunk.lower, layer -> LayerCodec.readLower(in, length));
        }
        chunk.excess = in.bool() ? LayerCodec.readLower(in, length) : null;
        return chunk;
    }

    /** Returns the heap that its numbers take as lower layers. */
    static int skip(ByteReader in, int length) {
        int bytes = 0;
        for (int left = readDepth(in); left > 0; left--) {
            bytes += LayerCodec.skip(in, length);
        }
        return bytes + (in.bool() ? LayerCodec.skip(in, length) : 0);
    }

    /** Returns the heap that {@link #read} would take beyond the first layer. */
    static int skipToWeigh(ByteReader in, int length) {
        int depth = readDepth(in);
        int bytes = depth >= USUAL_DEPTH ? HEAP_BYTES_PER_LAYER + Double.BYTES * length : 0;
        for (int layer = 0; layer < depth; layer++) {
            int asLower = LayerCodec.skip(in, length);
            bytes += layer < USUAL_DEPTH ? 0 : asLower;
        }
        return bytes + (in.bool() ? LayerCodec.skip(in, length) : 0);
    }

    /** From what {@link #toCells} gave. */
    static FloatingChunk ofCells(double[] cells, int length, boolean hasExcess) {
        FloatingChunk chunk = new FloatingChunk(length, Arrays.copyOf(cells, length));
        int end = cells.length - (hasExcess ? length : 0);
        chunk.second = Arrays.copyOfRange(cells, length, 2 * length);
        for (int at = 2 * length; at < end; at += length) {
            chunk.addLayer(Layer.of(Arrays.copyOfRange(cells, at, at + length)));
        }
        chunk.excess = hasExcess ? Layer.of(Arrays.copyOfRange(cells, end, cells.length)) : null;
        for (double element : chunk.first) {
            chunk.mayHoldLarge |= !ShortSum.isOrdinary(element);
        }
        return chunk;
    }

    /** A sum's layers one after another, and then any excess. */
    double[] toCells() {
        double[] cells = Arrays.copyOf(first, length * (USUAL_DEPTH + lower.length + (hasExcess() ? 1 : 0)));
        System.arraycopy(second(), 0, cells, length, length);
        for (int layer = 0; layer < lower.length; layer++) {
            System.arraycopy(lower[layer].elements(), 0, cells, length * (USUAL_DEPTH + layer), length);
        }
        if (excess != null) {
            System.arraycopy(excess.elements(), 0, cells, cells.length - length, length);
        }
        return cells;
    }

    boolean hasExcess() {
        return excess != null;
    }

    @Override
    void writeExact(ByteWriter out, ElementType type) {
        out.u8(second == null ? 1 : USUAL_DEPTH + lower.length);
        boolean isDense = LayerCodec.writeFirst(out, first, type == ElementType.FLOAT32 && isPlain());
        if (second != null) {
            // So that a benchmark's round numbers cost what real data does, a second layer of zeros is not left out.
            LayerCodec.writeSecond(out, second, isDense && type == ElementType.FLOAT64);
        }
        for (Layer layer : lower) {
            LayerCodec.writeLower(out, layer, length);
        }
        out.bool(excess != null);
        if (excess != null) {
            LayerCodec.writeLower(out, excess, length);
        }
    }

    @Override
    void writeRounded(ByteWriter out, int width) {
        int at = out.reserve(length * width);
        LayerCodec.writeRounded(rounded(width), width, out.array(), at);
    }

    @Override
    Chunk lasting() {
        first = Arrays.copyOf(first, length);
        second = second == null ? null : Arrays.copyOf(second, length);
        return this;
    }

    @Override
    Chunk copy() {
        FloatingChunk copy = new FloatingChunk(length, first);
        copy.second = second;
        if (lower.length > 0) {
            copy.lower = new Layer[lower.length];
            Arrays.setAll(copy.lower, layer -> lower[layer].copy());
        }
        copy.excess = excess == null ? null : excess.copy();
        copy.mayHoldLarge = mayHoldLarge;
        copy.range = range;
        return copy.lasting();
    }

    @Override
    int bytes() {
        int bytes = HEAP_BYTES_WHEN_EMPTY + (second == null ? 1 : 2) * layerBytes();
        for (Layer layer : lower) {
            bytes += layer.bytes();
        }
        return bytes + (excess == null ? 0 : excess.bytes());
    }

    /** What the first layer takes, or the second. */
    int layerBytes() {
        return HEAP_BYTES_PER_LAYER + Double.BYTES * length;
    }

    /** Whether the first layer is all that there is. */
    boolean isPlain() {
        return second == null && excess == null;
    }

    /** Whether adding to an element would take another layer. */
    boolean wouldGrow(int place, double added) {
        if (second == null || (excess == null && (isLarge(added) || isLarge(first[place])))) {
            return true;
        }
        added = added == 0 ? 0 : errorOfSum(first[place], added);
        added = added == 0 ? 0 : errorOfSum(second[place], added);
        for (int layer = 0; layer < lower.length && added != 0; layer++) {
            added = errorOfSum(lower[layer].get(place), added);
        }
        return added != 0;
    }

    @Override
    void set(int place, ElementRun elements, int i) {
        first[place] = elements.doubleAt(i);
        mayHoldLarge |= !ShortSum.isOrdinary(first[place]);
    }

    @Override
    void add(int place, ElementRun elements, int i) {
        range = Range.UNKNOWN;
        double added = elements.doubleAt(i);
        double held = withoutExcess(place, first[place]);
        mayHoldLarge |= !ShortSum.isOrdinary(added);
        added = withoutExcess(place, added);
        first[place] = held + added;
        double error = errorOfSum(held, added);
        double[] errors = second();
        held = errors[place];
        errors[place] = held + error;
        addBelow(0, place, errorOfSum(held, error));
    }

    /** Adds to one element of a plain chunk, and rounds. */
    void addRounding(int place, ElementRun elements, int i) {
        range = Range.UNKNOWN;
        first[place] += elements.doubleAt(i);
        mayHoldLarge |= isLarge(first[place]) || elements.holdsLarge(i, 1);
    }

    /**
     * Adds zero to the elements that a sparse vector leaves out, which turns -0.0 into 0.0.
     *
     * @return whether no -0.0 is left
     */
    boolean addZeros(Operand sparse, int from) {
        boolean noneLeft = true;
        for (int place = 0, given = sparse.countBefore(from); place < length; place++) {
            if (given < sparse.count() && sparse.indexAt(given) == from + place) {
                given++;
                noneLeft &= Double.compare(first[place], -0.0) != 0;
            } else {
                first[place] += 0.0;
            }
        }
        return noneLeft;
    }

    @Override
    void merge(Merge merge, Chunk other, ElementType type) {
        FloatingChunk offered = (FloatingChunk) other;
        mayHoldLarge |= offered.mayHoldLarge;
        if (merge == Merge.SUM) {
            add(offered);
            return;
        }
        range = Range.UNKNOWN;
        if (!isPlain()) {
            first = rounded(type.width());
            second = null;
            lower = NO_LAYERS;
            excess = null;
            mayHoldLarge = true;
        }
        if (merge == Merge.MIN) {
            min(first, offered.first);
        } else {
            max(first, offered.first);
        }
    }

    /** The exact rounding error of {@code a + b}, by Knuth's TwoSum. It is never -0.0. */
    static double errorOfSum(double a, double b) {
        double sum = a + b;
        double partOfB = sum - a;
        return (a - (sum - partOfB)) + (b - partOfB);
    }

    /** Each of the offered layers is added to the one at its own depth, and the errors are carried down. */
    private void add(FloatingChunk offered) {
        range = offered.second == null && !mayHoldLarge ? range.plus(offered.range) : Range.UNKNOWN;
        if (range.isSecondExact()) {
            addToTwoLayers(first, second(), offered.first);
            return;
        }
        if (mayHoldLarge) {
            takeExcess(first);
            takeExcess(offered.first);
        }
        if (offered.excess != null) {
            Layer own = excess();
            for (int entry = 0; entry < offered.excess.count(); entry++) {
                own.add(offered.excess.placeAt(entry), offered.excess.valueAt(entry));
            }
        }
        addKeepingErrors(first, offered.first);
        addToSecond(offered.first, offered.cameDense);
        if (offered.second != null) {
            addToSecond(offered.second, false);
        }
        for (int top = 0; top < offered.lower.length; top++) {
            Layer layer = offered.lower[top];
            if (top == lower.length) {
                addLayer(layer);
            } else if (layer.isDense()) {
                addBelow(top, layer.elements(), true);
            } else {
                for (int entry = 0; entry < layer.count(); entry++) {
                    addBelow(top, layer.placeAt(entry), layer.valueAt(entry));
                }
            }
        }
    }

    private void addToSecond(double[] carried, boolean mayFillLayer) {
        if (second == null) {
            second = Arrays.copyOf(carried, length);
        } else {
            addKeepingErrors(second, carried);
            addBelow(0, carried, mayFillLayer);
        }
    }

    /** Many errors are added to a dense layer far faster, so the first thin one that they reach may be filled out. */
    private void addBelow(int top, double[] carried, boolean mayFillLayer) {
        for (int layer = top; Layer.nextNotZero(carried, 0, length) < length; layer++) {
            if (layer == lower.length) {
                addLayer(new Layer(length));
            }
            boolean wasDense = lower[layer].isDense();
            lower[layer].addKeepingErrors(carried, mayFillLayer);
            mayFillLayer &= wasDense;
        }
    }

    private void addBelow(int top, int place, double carried) {
        for (int layer = top; carried != 0; layer++) {
            if (layer == lower.length) {
                addLayer(new Layer(length));
            }
            carried = lower[layer].add(place, carried);
        }
    }

    private static void addToTwoLayers(double[] sums, double[] errors, double[] added) {
        for (int i = 0, end = Math.min(sums.length, Math.min(errors.length, added.length)); i < end; i++) {
            double a = sums[i];
            double b = added[i];
            sums[i] = a + b;
            errors[i] += errorOfSum(a, b);
        }
    }

    static void addKeepingErrors(double[] sums, double[] added) {
        for (int i = 0, end = Math.min(sums.length, added.length); i < end; i++) {
            double a = sums[i];
            double b = added[i];
            sums[i] = a + b;
            added[i] = errorOfSum(a, b);
        }
    }

    private static void min(double[] kept, double[] offered) {
        for (int i = 0, end = Math.min(kept.length, offered.length); i < end; i++) {
            kept[i] = Math.min(kept[i], offered[i]);
        }
    }

    private static void max(double[] kept, double[] offered) {
        for (int i = 0, end = Math.min(kept.length, offered.length); i < end; i++) {
            kept[i] = Math.max(kept[i], offered[i]);
        }
    }

    private void addLayer(Layer layer) {
        lower = Arrays.copyOf(lower, lower.length + 1);
        lower[lower.length - 1] = layer;
    }

    private double[] second() {
        if (second == null) {
            second = new double[length];
        }
        return second;
    }

    private static boolean isLarge(double value) {
        return !(Math.abs(value) < EXCESS_UNIT);
    }

    private void takeExcess(double[] layer) {
        for (int i = 0; i < length; i++) {
            layer[i] = withoutExcess(i, layer[i]);
        }
    }

    /** Moves what could overflow to the element's excess, and returns the rest. */
    private double withoutExcess(int place, double value) {
        if (!isLarge(value)) {
            return value;
        }
        boolean isFinite = Double.isFinite(value);
        double units = isFinite ? (double) (long) (value / EXCESS_UNIT) : value;
        excess().add(place, units);
        return isFinite ? value - units * EXCESS_UNIT : 0;
    }

    private Layer excess() {
        if (excess == null) {
            excess = new Layer(length);
        }
        return excess;
    }

    private double[] rounded(int width) {
        return isPlain() ? first : Rounding.round(first, second(), lower, excess, width);
    }

    private static int readDepth(ByteReader in) {
        int depth = in.u8();
        if (depth == 0) {
            throw new MalformedException("a sum has no layers");
        }
        return depth;
    }
}
