package io.muster.objects.core;

import io.muster.objects.values.Key;
import io.muster.protocol.ByteReader;
import java.util.Arrays;

/** Sorts the entries of an encoded map where they lie. There can be millions, so it makes no object for each. */
public final class KeyOrder {
    /** Beside four bytes of a key, a long holds how many it has left, up to five, and then its entry's place. */
    private static final int PLACE_BITS = 28;

    private static final int LEFT_BITS = 3;
    private static final int STRIDE = Integer.BYTES;

    /** Keys that share more than this are compared whole. */
    private static final int DEEPEST = 64;

    private final byte[] bytes;
    private final ByteReader left;
    private final ByteReader right;
    private boolean mayRepeat;

    private KeyOrder(byte[] bytes) {
        this.bytes = bytes;
        left = new ByteReader(bytes);
        right = new ByteReader(bytes);
    }

    /**
     * Puts the rising positions of entries, whose keys have been checked, in the order of those keys. Throws {@code Refusal} for
     * the first entry that repeats a key.
     */
    public static void sort(byte[] bytes, int[] starts, int count) {
        var order = new KeyOrder(bytes);
        if (order.areRising(starts, count)) {
            return;
        }
        int base = starts[0];
        long[] entries = new long[count];
        Arrays.setAll(entries, i -> starts[i] - base);
        order.sort(entries, 0, count, 0, starts, base);
        if (!order.mayRepeat) {
            return;
        }
        int firstRepeat = Integer.MAX_VALUE;
        for (int i = 1; i < count; i++) {
            if (order.compare(starts[i - 1], starts[i]) == 0) {
                firstRepeat = Math.min(firstRepeat, starts[i]);
            }
        }
        if (firstRepeat != Integer.MAX_VALUE) {
            throw Canonical.repeated(Key.readAnyLength(order.seek(order.left, firstRepeat)));
        }
    }

    private boolean areRising(int[] starts, int count) {
        int next = 1;
        while (next < count && compare(starts[next - 1], starts[next]) < 0) {
            next++;
        }
        return next >= count;
    }

    /** Sorts keys that are alike up to a depth by their next bytes, as numbers, and then those that are still alike. */
    private void sort(long[] entries, int from, int to, int depth, int[] starts, int base) {
        for (int i = from; i < to; i++) {
            int place = placeOf(entries[i]);
            entries[i] = strideAt(base + place, depth) << PLACE_BITS | place;
        }
        Arrays.sort(entries, from, to);
        for (int first = from, end; first < to; first = end) {
            long stride = entries[first] >>> PLACE_BITS;
            for (end = first; end < to && entries[end] >>> PLACE_BITS == stride; end++) {
                starts[end] = base + placeOf(entries[end]);
            }
            if (end - first == 1) {
                continue;
            }
            if ((stride & ((1 << LEFT_BITS) - 1)) > STRIDE && depth < DEEPEST) {
                sort(entries, first, end, depth + STRIDE, starts, base);
            } else {
                mayRepeat = true;
                mergeSort(starts, first, end, new int[(end - first) / 2]);
            }
        }
    }

    private static int placeOf(long entry) {
        return (int) entry & ((1 << PLACE_BITS) - 1);
    }

    private long strideAt(int start, int depth) {
        int bytesLeft = seek(left, start).count() - depth;
        int at = left.position() + depth;
        long stride = 0;
        for (int i = 0; i < STRIDE; i++) {
            stride = stride << Byte.SIZE | (i < bytesLeft ? bytes[at + i] & 0xFF : 0);
        }
        return stride << LEFT_BITS | Math.min(bytesLeft, STRIDE + 1);
    }

    /** The JDK sorts ints only by their own value. This is stable, and takes one pass over keys that are in order. */
    private void mergeSort(int[] starts, int from, int to, int[] spare) {
        if (to - from < 2) {
            return;
        }
        int half = (to - from) / 2;
        int second = from + half;
        mergeSort(starts, from, second, spare);
        mergeSort(starts, second, to, spare);
        if (compare(starts[second - 1], starts[second]) <= 0) {
            return;
        }
        System.arraycopy(starts, from, spare, 0, half);
        for (int first = 0, next = from; first < half; next++) {
            starts[next] = second < to && compare(starts[second], spare[first]) < 0 ? starts[second++] : spare[first++];
        }
    }

    private int compare(int one, int other) {
        int length = seek(left, one).count();
        int otherLength = seek(right, other).count();
        int at = left.position();
        int otherAt = right.position();
        return Arrays.compareUnsigned(bytes, at, at + length, bytes, otherAt, otherAt + otherLength);
    }

    private ByteReader seek(ByteReader reader, int position) {
        return reader.wrap(bytes, position, bytes.length - position);
    }
}
