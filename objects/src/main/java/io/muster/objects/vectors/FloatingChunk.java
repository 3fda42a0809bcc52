package io.muster.objects.vectors;

import static io.muster.objects.vectors.Layer.errorOfSum;

import io.muster.protocol.Block;
import io.muster.protocol.ElementType;
import io.muster.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Exact sums of floating numbers, as floating-point expansions: an element's value is the exact sum of its place in
 * every layer. A number is added to the first layer, the rounding error of that to the second, and so on until no error
 * is left. Nothing is lost, so the order of additions cannot show once the value is rounded. Two layers are enough
 * while an element's terms and their sum span less than about 100 bits, and some 50 for the whole range of a double.
 *
 * <p>The first layer, number 0, is the ordinary sum, which gives a zero its sign. Those below the second are {@link
 * Layer}s, which take room only for the elements that reach them. Replicas compare the layers, also those that an old log
 * has made, so how a number passes down through them must never change.
 */
public final class FloatingChunk extends Chunk {
    /** The number of the layer that holds what would overflow the others. */
    public static final int EXCESS = 255;

    private static final double EXCESS_UNIT = Math.scalb(1.0, Rounding.EXCESS_EXPONENT);
    private static final int USUAL_DEPTH = 2;
    private static final Layer[] NO_LAYERS = {};

    /** Smaller numbers can be added 2^59 times before they come near to overflow. */
    private static final double LEAST_LARGE = 0x1p961;

    /** Covers the rounding of the bounds themselves. */
    private static final double MARGIN = 1 + 0x1p-40;

    private final ElementType type;
    private final Pages pages;
    private final double[] first;
    private double @Nullable [] second;
    private Layer[] lower = NO_LAYERS;

    /** A whole number of units, or else the sum of the infinities and NaNs. */
    private @Nullable Layer excess;

    /** False only if there is no excess, and the first layer is finite and far from overflow. */
    private boolean mayHoldLarge;

    // Bounds that can prove that the second layer takes the next errors exactly, which saves half of the work. They are
    // not
    // saved, since the layers come out the same without them. Every sum and error is a multiple of the unit, unless
    // that is 0.
    private double unit = Double.POSITIVE_INFINITY;
    private double mostInFirst;
    private double mostInSecond;

    FloatingChunk(ElementType type, int length, Pages pages) {
        this.type = type;
        this.pages = pages;
        first = pages.takeDoubles(length);
    }

    static boolean isOrdinary(double value) {
        return Math.abs(value) < LEAST_LARGE;
    }

    /** Whether a sum keeps some of it as excess. */
    public static boolean isLarge(double value) {
        return !(Math.abs(value) < EXCESS_UNIT);
    }

    /** How many layers it has beside the excess. */
    public int depth() {
        return second == null ? 1 : USUAL_DEPTH + lower.length;
    }

    public boolean has(int layer) {
        return layer == EXCESS ? excess != null : layer < depth();
    }

    /** Whether the first layer is all that there is. */
    public boolean isPlain() {
        return second == null && excess == null;
    }

    /** At least its length of elements, which must only be read. Which NaN a sum yields differs between machines, so it gives one. */
    public double[] layer(int layer) {
        if (!has(layer)) {
            return Layer.ZEROS;
        }
        return withOneNaN(
                layer == 0 ? first : layer == 1 ? second() : lower(layer).elements());
    }

    public double at(int layer, int place) {
        return layer == 0
                ? first[place]
                : layer == 1 ? second()[place] : lower(layer).get(place);
    }

    /**
     * Merges a number into each element, and may destroy them.
     *
     * @param merge null for a new chunk's first
     * @param layer where a sum takes them in
     */
    public void merge(@Nullable Merge merge, int layer, double[] given, Workbench bench) {
        merge(merge, layer, given, Range.of(given, layer == 0 ? first.length : 0), bench);
    }

    private void merge(@Nullable Merge merge, int layer, double[] given, Range range, Workbench bench) {
        changedBy(merge);
        mayHoldLarge |= layer == 0 && !isOrdinary(range.most());
        unit = layer < USUAL_DEPTH && !mayHoldLarge ? Math.min(unit, range.unit()) : 0;
        mostInFirst = (mostInFirst + (layer == 0 ? range.most() : 0)) * MARGIN;
        mostInSecond = (mostInSecond + (layer == 0 ? Math.ulp(mostInFirst) : range.most())) * MARGIN;
        if (merge == null) {
            System.arraycopy(given, 0, first, 0, first.length);
        } else if (merge == Merge.SUM && mostInSecond < unit * 0x1p52) {
            if (layer == 0) {
                addWithinBounds(first, second(), given);
            } else {
                addPlainly(second(), given);
            }
        } else if (merge == Merge.SUM) {
            add(layer, given);
        } else {
            unit = 0;
            roundInPlace(bench);
            if (merge == Merge.MIN) {
                min(first, given);
            } else {
                max(first, given);
            }
        }
    }

    /** Sets one element of a plain chunk. */
    public void set(int place, double value) {
        changedBy(null);
        mayHoldLarge |= !isOrdinary(value);
        unit = 0;
        first[place] = value;
    }

    /** Adds to one element of a layer. */
    public void add(int layer, int place, double added) {
        changedBy(Merge.SUM);
        unit = 0;
        double[] errors = second();
        if (layer == 0) {
            double held = first[place];
            if (mayHoldLarge || !isOrdinary(added)) {
                mayHoldLarge = true;
                held = withoutExcess(place, held);
                added = withoutExcess(place, added);
            }
            first[place] = held + added;
            added = errorOfSum(held, added);
        }
        if (layer < USUAL_DEPTH) {
            double held = errors[place];
            errors[place] = held + added;
            added = errorOfSum(held, added);
        }
        for (int below = Math.max(layer, USUAL_DEPTH); added != 0 && below <= EXCESS; below++) {
            added = lower(below).add(place, added);
        }
    }

    /** Adds zero to all elements but those at these places, which turns -0.0 into 0.0. */
    public void addZeros(int[] places, int from, int to, Workbench bench) {
        if (isSettled(Merge.SUM)) {
            return;
        }
        double[] zeros = bench.otherDoublePage;
        Arrays.fill(zeros, 0, first.length, 0);
        boolean noneLeft = true;
        for (int i = from; i < to; i++) {
            zeros[places[i] & PLACE_MASK] = -0.0;
            noneLeft &= Double.doubleToRawLongBits(first[places[i] & PLACE_MASK]) != Long.MIN_VALUE;
        }
        addPlainly(first, zeros);
        if (noneLeft) {
            settle(Merge.SUM);
        }
    }

    @Override
    public Chunk copy() {
        FloatingChunk copy = new FloatingChunk(type, first.length, Pages.FRESH);
        System.arraycopy(first, 0, copy.first, 0, first.length);
        copy.second = second == null ? null : second.clone();
        copy.lower = lower.length == 0
                ? NO_LAYERS
                : Arrays.stream(lower).map(Layer::copy).toArray(Layer[]::new);
        copy.excess = excess == null ? null : excess.copy();
        copy.mayHoldLarge = mayHoldLarge;
        copy.unit = unit;
        copy.mostInFirst = mostInFirst;
        copy.mostInSecond = mostInSecond;
        return copy;
    }

    @Override
    public int lowerBytes() {
        int bytes = excess == null ? 0 : excess.bytes();
        for (Layer layer : lower) {
            bytes += layer.bytes();
        }
        return bytes;
    }

    /** The value in at least its length of elements, which must only be read, and last until the bench is used again. */
    public double[] rounded(Workbench bench) {
        return withOneNaN(
                isPlain()
                        ? first
                        : Rounding.round(first, second(), lower, excess, type.width(), bench.otherDoublePage));
    }

    boolean isAllZero(int layer) {
        return !has(layer) || Layer.nextNotZero(layer(layer), 0, first.length) == first.length;
    }

    @Override
    void merge(Term term, Block dense, int from, Workbench bench) {
        noteType(term);
        byte[] bytes = dense.bytes();
        int at = dense.valuesAt() + from * dense.width();
        ByteBuffer elements = LittleEndian.view(bytes, at, first.length * dense.width());
        Range range;
        if (dense.width() == Float.BYTES) {
            range = Range.ofFloats(bytes, at, first.length);
            elements.asFloatBuffer().get(bench.floatPage, 0, first.length);
            widen(bench.floatPage, bench.doublePage, first.length);
        } else {
            range = Range.ofDoubles(bytes, at, first.length);
            elements.asDoubleBuffer().get(bench.doublePage, 0, first.length);
        }
        merge(term.merge(), term.layer(), bench.doublePage, range, bench);
    }

    @Override
    void merge(Merge merge, Chunk other, Workbench bench) {
        FloatingChunk offered = (FloatingChunk) other;
        for (int layer = 0; layer < offered.depth(); layer++) {
            merge(merge, layer, offered.layer(layer), bench);
        }
        if (offered.has(EXCESS)) {
            merge(merge, EXCESS, offered.layer(EXCESS), bench);
        }
    }

    @Override
    void add(Term term, int[] places, Object given, int from, int to, Workbench bench) {
        double[] values = (double[]) given;
        int layer = term.layer();
        if (term.merge() == null) {
            noteType(term);
            for (int i = from; i < to; i++) {
                set(places[i] & PLACE_MASK, values[i]);
            }
            return;
        }
        if (layer == 0) {
            addZeros(places, from, to, bench);
        }
        for (int i = from; i < to; i++) {
            add(layer, places[i] & PLACE_MASK, values[i]);
        }
    }

    @Override
    void keepExtremes(Merge merge, int[] places, Object given, int from, int to, Workbench bench) {
        double[] values = (double[]) given;
        Arrays.fill(bench.doublePage, 0, first.length, 0);
        for (int i = from; i < to; i++) {
            bench.doublePage[places[i] & PLACE_MASK] = values[i];
        }
        merge(merge, 0, bench.doublePage, bench);
    }

    @Override
    void roundTo(Object elements, int at, Workbench bench) {
        System.arraycopy(rounded(bench), 0, elements, at, first.length);
    }

    @Override
    void release(Pages to) {
        to.giveBack(first);
        if (second != null) {
            to.giveBack(second);
        }
    }

    private void add(int layer, double[] added) {
        double[] errors = second();
        if (layer == EXCESS) {
            Layer units = lower(EXCESS);
            for (int place = 0; (place = Layer.nextNotZero(added, place, first.length)) < first.length; place++) {
                units.add(place, added[place]);
            }
            return;
        }
        if (layer == 0 && mayHoldLarge) {
            takeExcess(first);
            takeExcess(added);
        }
        switch (layer) {
            case 0 -> addToTwoLayers(first, errors, added);
            case 1 -> Layer.addKeepingErrors(errors, added);
            default -> lower(layer);
        }
        // Many errors are added to a dense layer far faster, and a dense term has paid for filling out one.
        boolean mayFill = layer == 0;
        for (int below = Math.max(layer, USUAL_DEPTH);
                Layer.nextNotZero(added, 0, first.length) < first.length;
                below++) {
            boolean wasDense = lower(below).isDense();
            lower(below).addKeepingErrors(added, mayFill);
            mayFill &= wasDense;
        }
    }

    /** A sum of floats that comes as doubles has yet to be rounded, even if it has no errors. */
    private void noteType(Term term) {
        if (term.array().layout().type().width() > type.width()) {
            second();
        }
    }

    private void roundInPlace(Workbench bench) {
        if (!isPlain()) {
            roundTo(first, 0, bench);
            second = null;
            lower = NO_LAYERS;
            excess = null;
            mayHoldLarge |= !isOrdinary(Range.of(first, first.length).most());
        }
    }

    private double[] second() {
        if (second == null) {
            second = pages.takeDoubles(first.length);
        }
        return second;
    }

    /** The excess or a layer below the second, which is made if need be. */
    private Layer lower(int layer) {
        if (layer == EXCESS) {
            mayHoldLarge = true;
            excess = excess == null ? new Layer(first.length) : excess;
            return excess;
        }
        while (USUAL_DEPTH + lower.length <= layer) {
            lower = Arrays.copyOf(lower, lower.length + 1);
            lower[lower.length - 1] = new Layer(first.length);
        }
        return lower[layer - USUAL_DEPTH];
    }

    private void takeExcess(double[] layer) {
        for (int i = 0; i < first.length; i++) {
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
        lower(EXCESS).add(place, units);
        return isFinite ? value - units * EXCESS_UNIT : 0;
    }

    private double[] withOneNaN(double[] elements) {
        return mayHoldLarge
                ? Arrays.stream(elements)
                        .map(value -> Double.isNaN(value) ? Double.NaN : value)
                        .toArray()
                : elements;
    }

    private static void addWithinBounds(double[] sums, double[] errors, double[] added) {
        for (int i = 0, end = Math.min(sums.length, Math.min(errors.length, added.length)); i < end; i++) {
            double a = sums[i];
            double b = added[i];
            sums[i] = a + b;
            errors[i] += errorOfSum(a, b);
        }
    }

    /** Leaves what the two layers cannot hold in place of what was added. */
    private static void addToTwoLayers(double[] sums, double[] errors, double[] added) {
        for (int i = 0, end = Math.min(sums.length, Math.min(errors.length, added.length)); i < end; i++) {
            double a = sums[i];
            double b = added[i];
            double held = errors[i];
            double error = errorOfSum(a, b);
            sums[i] = a + b;
            errors[i] = held + error;
            added[i] = errorOfSum(held, error);
        }
    }

    private static void addPlainly(double[] sums, double[] added) {
        for (int i = 0, end = Math.min(sums.length, added.length); i < end; i++) {
            sums[i] += added[i];
        }
    }

    private static void widen(float[] floats, double[] doubles, int length) {
        for (int i = 0, end = Math.min(length, Math.min(floats.length, doubles.length)); i < end; i++) {
            doubles[i] = floats[i];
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
}
