package io.muster.objects;

import io.muster.protocol.LittleEndian;

/** The arithmetic of merges, in place on a long[] or double[]. Elements that a sparse vector leaves out are zeros. */
enum Merge {
    SUM,
    MIN,
    MAX;

    /** Reads the optional OP argument. */
    static Merge read(Arguments arguments) {
        if (!arguments.hasMore()) {
            return SUM;
        }
        String name = arguments.text("OP");
        return switch (name) {
            case "sum" -> SUM;
            case "min" -> MIN;
            case "max" -> MAX;
            default -> throw arguments.bad("OP must be sum, min or max, not '" + name + "'");
        };
    }

    /** The first element that this merge would overflow, or -1. */
    int firstOverflow(Object elements, Operand operand) {
        if (this != SUM || !(elements instanceof long[] longs)) {
            return -1;
        }
        boolean safe = !operand.isSparse() && isSafeToAdd(longs, operand.bytes(), operand.at(), operand.width());
        return safe ? -1 : findOverflow(longs, operand);
    }

    /** A quick test that rules out overflow for all but huge elements. */
    static boolean isSafeToAdd(long[] sums, byte[] bytes, int at, int width) {
        return areFarFromOverflow(sums) && (width < Long.BYTES || areFarFromOverflow(bytes, at, sums.length));
    }

    private static int findOverflow(long[] longs, Operand operand) {
        for (int i = 0; i < operand.count(); i++) {
            long old = longs[operand.indexAt(i)];
            long added = operand.longAt(i);
            long sum = old + added;
            if (((old ^ sum) & (added ^ sum)) < 0) {
                return operand.indexAt(i);
            }
        }
        return -1;
    }

    void apply(Object elements, Operand operand) {
        if (elements instanceof long[] longs) {
            if (this == SUM) {
                add(longs, operand);
            } else {
                choose(longs, operand);
            }
        } else if (this == SUM) {
            add((double[]) elements, operand);
        } else {
            choose((double[]) elements, operand);
        }
    }

    static void add(long[] sums, Operand operand) {
        if (operand.isSparse()) {
            for (int i = 0; i < operand.count(); i++) {
                sums[operand.indexAt(i)] += operand.longAt(i);
            }
        } else {
            addPacked(sums, operand.bytes(), operand.at(), operand.width());
        }
    }

    /** Whether all lie within 2^62 of zero, so that the sum of two such is safe. */
    static boolean areFarFromOverflow(long[] longs) {
        long topBitsDiffer = 0;
        for (long value : longs) {
            topBitsDiffer |= value ^ (value << 1);
        }
        return topBitsDiffer >= 0;
    }

    private static boolean areFarFromOverflow(byte[] bytes, int at, int count) {
        long topBitsDiffer = 0;
        for (int i = 0; i < count; i++) {
            long value = LittleEndian.getLong(bytes, at + 8 * i);
            topBitsDiffer |= value ^ (value << 1);
        }
        return topBitsDiffer >= 0;
    }

    /** A method for each width, so that a width that is rare at first is still compiled well when it comes. */
    static void addPacked(long[] sums, byte[] bytes, int at, int width) {
        switch (width) {
            case 1 -> addBytes(sums, bytes, at);
            case 2 -> addShorts(sums, bytes, at);
            case 4 -> addInts(sums, bytes, at);
            default -> addLongs(sums, bytes, at);
        }
    }

    private static void addBytes(long[] sums, byte[] bytes, int at) {
        for (int i = 0; i < sums.length; i++) {
            long signed = bytes[at + i]; // The compiler widens several of these at once, but not when masked by 0xFF.
            sums[i] += signed + (signed >>> 63 << 8);
        }
    }

    private static void addShorts(long[] sums, byte[] bytes, int at) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] += LittleEndian.getShort(bytes, at + 2 * i);
        }
    }

    private static void addInts(long[] sums, byte[] bytes, int at) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] += LittleEndian.getInt(bytes, at + 4 * i);
        }
    }

    private static void addLongs(long[] sums, byte[] bytes, int at) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] += LittleEndian.getLong(bytes, at + 8 * i);
        }
    }

    private static void add(double[] sums, Operand operand) {
        for (int i = 0; i < operand.count(); i++) {
            sums[operand.indexAt(i)] += operand.doubleAt(i);
        }
    }

    private void choose(long[] kept, Operand operand) {
        for (int i = 0, given = 0; i < kept.length; i++) {
            long offered = given < operand.count() && operand.indexAt(given) == i ? operand.longAt(given++) : 0;
            kept[i] = this == MIN ? Math.min(kept[i], offered) : Math.max(kept[i], offered);
        }
    }

    private void choose(double[] kept, Operand operand) {
        for (int i = 0, given = 0; i < kept.length; i++) {
            double offered = given < operand.count() && operand.indexAt(given) == i ? operand.doubleAt(given++) : 0;
            kept[i] = this == MIN ? Math.min(kept[i], offered) : Math.max(kept[i], offered);
        }
    }
}
