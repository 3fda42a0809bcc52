package io.muster.objects.vectors;

import io.muster.protocol.Block;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Integers or booleans, as longs. Sums wrap round, so whoever adds to them sees to overflow. */
public final class IntegerChunk extends Chunk {
    private final long[] values;

    IntegerChunk(long[] values) {
        this.values = values;
    }

    /** Its own array, which must only be read while the chunk is in use. */
    public long[] values() {
        return values;
    }

    /** The largest absolute value, or {@link Long#MAX_VALUE} if that is less. */
    public long magnitude() {
        return magnitudeOf(values);
    }

    static long magnitudeOf(long[] values) {
        long most = 0;
        for (long value : values) {
            most = Math.max(most, Math.abs(Math.max(value, -Long.MAX_VALUE)));
        }
        return most;
    }

    /** Merges a number into each element. The merge is null for a new chunk's first. */
    public void merge(@Nullable Merge merge, long[] offered) {
        changedBy(merge);
        if (merge == Merge.MIN) {
            min(values, offered);
        } else if (merge == Merge.MAX) {
            max(values, offered);
        } else {
            sum(values, offered);
        }
    }

    @Override
    public Chunk copy() {
        return new IntegerChunk(values.clone());
    }

    @Override
    void merge(Term term, Block dense, int first, Workbench bench) {
        if (term.merge() == null || term.merge() == Merge.SUM) {
            changedBy(Merge.SUM);
            dense.addRangeTo(values, first, values.length);
        } else {
            dense.unpackRangeTo(bench.longPage, first, values.length);
            merge(term.merge(), bench.longPage);
        }
    }

    @Override
    void merge(Merge merge, Chunk other, Workbench bench) {
        merge(merge, ((IntegerChunk) other).values);
    }

    @Override
    void add(Term term, int[] places, Object given, int from, int to, Workbench bench) {
        if (from < to) {
            changedBy(Merge.SUM);
            scatter(places, (long[]) given, from, to, values);
        }
    }

    @Override
    void keepExtremes(Merge merge, int[] places, Object given, int from, int to, Workbench bench) {
        Arrays.fill(bench.longPage, 0, values.length, 0);
        scatter(places, (long[]) given, from, to, bench.longPage);
        merge(merge, bench.longPage);
    }

    @Override
    void roundTo(Object elements, int at, Workbench bench) {
        System.arraycopy(values, 0, elements, at, values.length);
    }

    @Override
    void release(Pages pages) {
        pages.giveBack(values);
    }

    private static void scatter(int[] places, long[] given, int from, int to, long[] sums) {
        for (int i = from; i < to; i++) {
            sums[places[i] & PLACE_MASK] += given[i];
        }
    }

    private static void sum(long[] kept, long[] offered) {
        for (int i = 0, end = Math.min(kept.length, offered.length); i < end; i++) {
            kept[i] += offered[i];
        }
    }

    private static void min(long[] kept, long[] offered) {
        for (int i = 0, end = Math.min(kept.length, offered.length); i < end; i++) {
            kept[i] = Math.min(kept[i], offered[i]);
        }
    }

    private static void max(long[] kept, long[] offered) {
        for (int i = 0, end = Math.min(kept.length, offered.length); i < end; i++) {
            kept[i] = Math.max(kept[i], offered[i]);
        }
    }
}
