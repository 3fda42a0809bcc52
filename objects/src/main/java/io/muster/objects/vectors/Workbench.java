package io.muster.objects.vectors;

import io.muster.protocol.Block;
import java.lang.ref.SoftReference;

/** The arrays that one thread decodes and rounds in. They grow to a few megabytes, so a full heap may take them back. */
public final class Workbench implements AutoCloseable {
    private static final ThreadLocal<SoftReference<Workbench>> OF_THREAD =
            ThreadLocal.withInitial(() -> new SoftReference<>(null));

    /** Two layers of one block. */
    private static final int SPARE_BYTES = 1 << 20;

    final Pages pages = new Pages(SPARE_BYTES);

    // Each has a chunk's length.
    final double[] doublePage = new double[Pages.LENGTH];
    final double[] otherDoublePage = new double[Pages.LENGTH];
    final float[] floatPage = new float[Pages.LENGTH];
    final long[] longPage = new long[Pages.LENGTH];

    private final Block view = new Block();
    private double[] doubles = {};
    private long[] longs = {};

    private Workbench() {}

    public static Workbench ofThread() {
        Workbench bench = OF_THREAD.get().get();
        if (bench == null) {
            bench = new Workbench();
            OF_THREAD.set(new SoftReference<>(bench));
        }
        return bench;
    }

    /** A view with room for the term's places and values. Pointing an old object at a new one is slow, so use it only for those. */
    Block decode(Term term) {
        return term.array().block(term.index(), view);
    }

    /** For a block's elements. */
    double[] doubles(int least) {
        if (doubles.length < least) {
            doubles = new double[powerOfTwo(least)];
        }
        return doubles;
    }

    long[] longs(int least) {
        if (longs.length < least) {
            longs = new long[powerOfTwo(least)];
        }
        return longs;
    }

    /** Lets go of the bytes that were read last. */
    @Override
    public void close() {
        if (!view.isEmpty()) {
            view.release();
        }
    }

    private static int powerOfTwo(int least) {
        return Integer.highestOneBit(2 * least - 1);
    }
}
