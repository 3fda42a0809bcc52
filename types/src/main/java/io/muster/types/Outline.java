package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a field holds, with its fractions set apart. Rounding may move their last digits for ever, as when a vector is
 * divided by its length again and again. Everything else is compared exactly, by a hash.
 */
final class Outline {
    private static final double DOUBLE_ROUNDING = 1e-11;
    private static final double FLOAT_ROUNDING = 1e-4;
    private static final double SMALL_STEP = 1e-3;
    private static final double COLLAPSE = 0.1;

    /** The fractions in one container. Each holds the error of their sum, even if it should be zero. */
    private record Neighbours(double largest, int count) {
        static final Neighbours NONE = new Neighbours(0, 0);

        static Neighbours of(Collection<?> items) {
            return new Neighbours(
                    items.stream().mapToDouble(Outline::sizeOf).max().orElse(0), items.size());
        }
    }

    /** @param rounding the part of its scale by which rounding may move it */
    private record Fraction(double value, double scale, double rounding) {}

    private final List<Fraction> fractions = new ArrayList<>();
    private final long rest;

    Outline(@Nullable Object value) throws IllegalAccessException {
        rest = take(value, Neighbours.NONE);
    }

    boolean differsOnlyByRoundingFrom(Outline other) {
        return isWithin(0, other);
    }

    boolean differsLittleFrom(Outline other) {
        return isWithin(SMALL_STEP, other);
    }

    /** The places of the fractions that lose most of their size. Beside a larger one, that soon looks like rounding. */
    BitSet collapsingIn(Outline later) {
        BitSet places = new BitSet();
        for (int i = 0; i < Math.min(fractions.size(), later.fractions.size()); i++) {
            places.set(i, Math.abs(later.fractions.get(i).value) < COLLAPSE * Math.abs(fractions.get(i).value));
        }
        return places;
    }

    private boolean isWithin(double step, Outline other) {
        if (rest != other.rest || fractions.size() != other.fractions.size()) {
            return false;
        }
        // A record's components are neighbours too, but a large one, such as a time, must not hide a small one's
        // change.
        double leastScale = Math.min(
                1, fractions.stream().mapToDouble(Fraction::scale).max().orElse(0));
        for (int i = 0; i < fractions.size(); i++) {
            Fraction one = fractions.get(i);
            double moved = other.fractions.get(i).value;
            if (Double.compare(one.value, moved) != 0
                    && !(Math.abs(one.value - moved)
                            <= Math.max(step, one.rounding) * Math.max(one.scale, leastScale))) {
                return false;
            }
        }
        return true;
    }

    /** Collects its fractions, and returns the hash of the rest. */
    private long take(@Nullable Object value, Neighbours neighbours) throws IllegalAccessException {
        if (isFraction(value) && value instanceof Number number) {
            // Each addition is off by up to half a unit of the sum so far.
            double units = neighbours.count / 2.0;
            fractions.add(new Fraction(
                    number.doubleValue(),
                    Math.max(neighbours.largest, sizeOf(value)),
                    value instanceof Float
                            ? Math.max(FLOAT_ROUNDING, units * Math.ulp(1f))
                            : Math.max(DOUBLE_ROUNDING, units * Math.ulp(1d))));
            return 1;
        } else if (value instanceof Map<?, ?> map) {
            return takeAll(map.entrySet(), Neighbours.of(map.values()), false);
        } else if (value instanceof Map.Entry<?, ?> entry) {
            return 31 * Likeness.hash(entry.getKey()) + take(entry.getValue(), neighbours);
        } else if (value instanceof Collection<?> items) {
            // A sorted one may swap ties, or items that rounding has moved.
            boolean isOrdered = ContainerKind.of(items).isOrdered() && Order.of(items) == null;
            return takeAll(items, Neighbours.of(items), isOrdered);
        } else if (value instanceof double[] || value instanceof float[]) {
            List<Object> items = IntStream.range(0, Array.getLength(value))
                    .mapToObj(i -> Array.get(value, i))
                    .toList();
            return takeAll(items, Neighbours.of(items), true);
        } else if (value == null || Likeness.isPlain(value) || value.getClass().isArray()) {
            return Likeness.hash(value);
        }
        long hash = 0;
        for (Field field : Reach.fieldsOf(value)) {
            hash = Likeness.mix(hash + take(field.get(value), Neighbours.NONE));
        }
        return hash;
    }

    private long takeAll(Collection<?> items, Neighbours neighbours, boolean isOrdered) throws IllegalAccessException {
        int first = fractions.size();
        long hash = 0;
        for (Object item : items) {
            hash = (isOrdered ? 31 * hash : hash) + Likeness.mix(take(item, neighbours));
        }
        if (!isOrdered) {
            fractions.subList(first, fractions.size()).sort(Comparator.comparingDouble(Fraction::value));
        }
        return hash;
    }

    private static double sizeOf(@Nullable Object value) {
        return isFraction(value) && value instanceof Number number && Double.isFinite(number.doubleValue())
                ? Math.abs(number.doubleValue())
                : 0;
    }

    private static boolean isFraction(@Nullable Object value) {
        return value instanceof Double || value instanceof Float;
    }
}
