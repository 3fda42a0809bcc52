package io.muster.objects.vectors;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Spare arrays of one chunk's length, for totals that last a round: the collector would copy new ones while they are in
 * use. Thread-safe.
 */
public final class Pages {
    /** Keeps none. */
    public static final Pages FRESH = new Pages(0);

    static final int LENGTH = 1024;
    static final int PAGE_BYTES = Long.BYTES * LENGTH;

    private final long mostSpare;
    private final ArrayDeque<double[]> doubles = new ArrayDeque<>();
    private final ArrayDeque<long[]> longs = new ArrayDeque<>();

    public Pages(long maxSpareBytes) {
        mostSpare = maxSpareBytes / PAGE_BYTES;
    }

    static int countFor(int elements) {
        return (elements + LENGTH - 1) / LENGTH;
    }

    /** Leaves the spare arrays to the collector. */
    public synchronized void clear() {
        doubles.clear();
        longs.clear();
    }

    /** All zeros. */
    double[] takeDoubles(int length) {
        double[] page = take(doubles, length);
        if (page == null) {
            return new double[length];
        }
        Arrays.fill(page, 0);
        return page;
    }

    /** All zeros. */
    long[] takeLongs(int length) {
        long[] page = take(longs, length);
        if (page == null) {
            return new long[length];
        }
        Arrays.fill(page, 0);
        return page;
    }

    void giveBack(double[] page) {
        keep(page, page.length, doubles, longs);
    }

    void giveBack(long[] page) {
        keep(page, page.length, longs, doubles);
    }

    private <T> @Nullable T take(ArrayDeque<T> spare, int length) {
        if (length != LENGTH || mostSpare == 0) {
            return null;
        }
        synchronized (this) {
            return spare.pollLast();
        }
    }

    /** When the pool is full, the kind that is in use displaces the other. */
    private <T> void keep(T page, int length, ArrayDeque<T> spare, ArrayDeque<?> others) {
        if (length == LENGTH && mostSpare > 0) {
            synchronized (this) {
                if (spare.size() + others.size() < mostSpare || others.pollFirst() != null) {
                    spare.addLast(page);
                }
            }
        }
    }
}
