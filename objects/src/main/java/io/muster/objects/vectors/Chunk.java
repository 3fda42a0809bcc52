package io.muster.objects.vectors;

import io.muster.protocol.Block;
import io.muster.protocol.ElementType;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a sum's elements, unpacked. It is short enough that several passes over it stay in the fastest cache,
 * and that no array is large in the collector's eyes.
 */
public abstract sealed class Chunk permits IntegerChunk, FloatingChunk {
    public static final int LENGTH = Pages.LENGTH;

    static final int PLACE_MASK = LENGTH - 1;

    /**
     * A bit for each {@link Merge} by which zeros are known to change nothing. So a sparse term visits only the chunks
     * that it names and those that have changed since the last one.
     */
    private int settled;

    public static int countOf(int elements) {
        return Pages.countFor(elements);
    }

    public static int lengthOf(int elements, int index) {
        return Math.min(LENGTH, elements - index * LENGTH);
    }

    public static Chunk zeros(ElementType type, int length, Pages pages) {
        Chunk zeros =
                type.isFloating() ? new FloatingChunk(type, length, pages) : new IntegerChunk(pages.takeLongs(length));
        zeros.settled = -1;
        return zeros;
    }

    public abstract Chunk copy();

    /** The heap that it takes beyond two layers. */
    public int lowerBytes() {
        return 0;
    }

    /** Merges a dense block's elements from {@code first} on. */
    abstract void merge(Term term, Block dense, int first, Workbench bench);

    /** Merges a chunk of the same kind and length, which must not be used again. */
    abstract void merge(Merge merge, Chunk other, Workbench bench);

    /** Merges the given elements between two positions, and zeros for all others. */
    final void merge(Term term, int[] places, Object values, int from, int to, Workbench bench) {
        Merge merge = term.merge();
        if (merge == null || merge == Merge.SUM) {
            add(term, places, values, from, to, bench);
        } else if (from < to || !isSettled(merge)) {
            int before = settled;
            keepExtremes(merge, places, values, from, to, bench);
            // Zeros only bring elements nearer to zero, so they leave settled what was.
            settled = from == to ? before | (1 << merge.code) : settled;
        }
    }

    abstract void add(Term term, int[] places, Object values, int from, int to, Workbench bench);

    abstract void keepExtremes(Merge merge, int[] places, Object values, int from, int to, Workbench bench);

    /** Copies its value to a {@code long[]} or a {@code double[]}. */
    abstract void roundTo(Object elements, int at, Workbench bench);

    abstract void release(Pages pages);

    /** Whether merging zeros is known to change nothing. */
    public final boolean isSettled(Merge merge) {
        return ((settled >> merge.code) & 1) != 0 || (merge == Merge.SUM && this instanceof IntegerChunk);
    }

    final void settle(Merge merge) {
        settled |= 1 << merge.code;
    }

    /** Zeros change a sum only where it is -0.0, and no addition makes that of anything else. */
    final void changedBy(@Nullable Merge merge) {
        settled &= merge == Merge.SUM ? 1 << Merge.SUM.code : 0;
    }
}
