package io.muster.objects.vectors;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One of a chunk's lower layers. Few elements reach those, so it lists the ones that have until half of them do, or a dense term brings many at once. A term
 * ends in the first layer that has nothing at its place, so a sum grows by one entry at most for each number added.
 */
public final class Layer {
    private static final int HEAP_BYTES_WHEN_EMPTY = 80;

    /** A place and a value, with room for the lists to grow by half. */
    private static final int HEAP_BYTES_PER_ENTRY = 16;

    /** More terms than this are added faster by a pass over the whole layer. */
    private static final int FEW = 24;

    static final double[] ZEROS = new double[Pages.LENGTH];

    private final int length;

    /** Where the values belong, rising; null once there is a value for every place. */
    private short @Nullable [] places;

    private double[] values;
    private int count;

    /** All zeros. */
    Layer(int length) {
        this.length = length;
        places = new short[1];
        values = new double[1];
    }

    /** The exact rounding error of {@code a + b}, by Knuth's TwoSum. It is never -0.0. */
    public static double errorOfSum(double a, double b) {
        double sum = a + b;
        double partOfB = sum - a;
        return (a - (sum - partOfB)) + (b - partOfB);
    }

    static void addKeepingErrors(double[] sums, double[] added) {
        for (int i = 0, end = Math.min(sums.length, added.length); i < end; i++) {
            double a = sums[i];
            double b = added[i];
            sums[i] = a + b;
            added[i] = errorOfSum(a, b);
        }
    }

    /** The heap of so many layers with so many elements in all. */
    public static int bytesOf(int layers, int elements, boolean areDense) {
        return HEAP_BYTES_WHEN_EMPTY * layers + (areDense ? Double.BYTES : HEAP_BYTES_PER_ENTRY) * elements;
    }

    /** The first place from the given one that is not zero, or {@code length}. */
    static int nextNotZero(double[] elements, int from, int length) {
        int ahead = Arrays.mismatch(elements, from, length, ZEROS, from, length);
        return ahead < 0 ? length : from + ahead;
    }

    boolean isDense() {
        return places == null;
    }

    double get(int place) {
        int entry = find(place);
        return entry < 0 ? 0 : values[entry];
    }

    /** Returns the rounding error. */
    double add(int place, double added) {
        int entry = find(place);
        if (entry < 0) {
            insert(~entry, place, added);
            return 0;
        }
        double held = values[entry];
        values[entry] = held + added;
        return errorOfSum(held, added);
    }

    /** Adds to every element, and leaves the rounding errors in place of what was added. */
    void addKeepingErrors(double[] added, boolean mayFill) {
        if (!isDense() && areFew(added)) {
            for (int place = 0; (place = nextNotZero(added, place, length)) < length; place++) {
                added[place] = add(place, added[place]);
            }
            return;
        }
        double[] elements = elements();
        addKeepingErrors(elements, added);
        if (mayFill || isDense()) {
            fill(elements);
        } else {
            become(elements);
        }
    }

    /** Adds the absolute value of each element to its bound. */
    void addMagnitudesTo(double[] bounds) {
        double[] held = values;
        if (places == null) {
            for (int i = 0, end = Math.min(bounds.length, held.length); i < end; i++) {
                bounds[i] += Math.abs(held[i]);
            }
        } else {
            for (int entry = 0; entry < count; entry++) {
                bounds[places[entry]] += Math.abs(held[entry]);
            }
        }
    }

    /** Every element. It is the layer's own array if that is dense. */
    double[] elements() {
        if (places == null) {
            return values;
        }
        double[] elements = new double[length];
        for (int entry = 0; entry < count; entry++) {
            elements[places[entry]] = values[entry];
        }
        return elements;
    }

    Layer copy() {
        Layer copy = new Layer(length);
        copy.places = places == null ? null : Arrays.copyOf(places, count);
        copy.values = Arrays.copyOf(values, count);
        copy.count = count;
        return copy;
    }

    int bytes() {
        return bytesOf(1, count, isDense());
    }

    private boolean areFew(double[] terms) {
        int seen = 0;
        for (int place = 0; seen <= FEW && (place = nextNotZero(terms, place, length)) < length; place++) {
            seen++;
        }
        return seen <= FEW;
    }

    private int find(int place) {
        return places == null ? place : Arrays.binarySearch(places, 0, count, (short) place);
    }

    private void insert(int entry, int place, double value) {
        short[] listed = places;
        if (listed == null || 2 * count >= length) {
            fill(elements());
            values[place] = value;
            return;
        }
        if (count == listed.length) {
            listed = Arrays.copyOf(listed, count + count / 2 + 1);
            places = listed;
            values = Arrays.copyOf(values, listed.length);
        }
        System.arraycopy(listed, entry, listed, entry + 1, count - entry);
        System.arraycopy(values, entry, values, entry + 1, count - entry);
        listed[entry] = (short) place;
        values[entry] = value;
        count++;
    }

    private void fill(double[] elements) {
        places = null;
        values = elements;
        count = length;
    }

    private void become(double[] elements) {
        int notZero = 0;
        for (double element : elements) {
            notZero += element != 0 ? 1 : 0;
        }
        if (2 * notZero > length) {
            fill(elements);
            return;
        }
        short[] listed = new short[notZero];
        places = listed;
        values = new double[notZero];
        count = 0;
        for (int place = 0; count < notZero; place++) {
            listed[count] = (short) place;
            values[count] = elements[place];
            count += elements[place] != 0 ? 1 : 0;
        }
    }
}
