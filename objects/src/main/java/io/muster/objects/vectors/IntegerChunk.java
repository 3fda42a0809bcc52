package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.PackedLongs;

/** Integers or booleans, as longs. Whoever adds to them has ruled out overflow. */
final class IntegerChunk extends Chunk {
    private static final int HEAP_BYTES_WHEN_EMPTY = 32;

    final long[] values;

    IntegerChunk(long[] values) {
        this.values = values;
    }

    static IntegerChunk decode(ElementRun elements, int from, int length) {
        return new IntegerChunk(
                PackedLongs.unpack(elements.bytes(), elements.offsetOf(from), elements.width(), length));
    }

    static IntegerChunk read(ByteReader in, int length) {
        return new IntegerChunk(PackedLongs.readElements(in, length));
    }

    static void skip(ByteReader in, int length) {
        in.skip(PackedLongs.readWidth(in) * length);
    }

    /** The largest absolute value, or {@link Long#MAX_VALUE} if that is less. */
    long magnitude() {
        long most = 0;
        for (long value : values) {
            most = Math.max(most, Math.abs(Math.max(value, -Long.MAX_VALUE)));
        }
        return most;
    }

    @Override
    Chunk lasting() {
        return this;
    }

    @Override
    Chunk copy() {
        return new IntegerChunk(values.clone());
    }

    @Override
    void set(int place, ElementRun elements, int i) {
        values[place] = elements.longAt(i);
    }

    @Override
    void add(int place, ElementRun elements, int i) {
        values[place] += elements.longAt(i);
    }

    void addAll(ElementRun elements, int from) {
        PackedLongs.add(elements.bytes(), elements.offsetOf(from), elements.width(), values);
    }

    @Override
    void merge(Merge merge, Chunk other, ElementType type) {
        long[] offered = ((IntegerChunk) other).values;
        switch (merge) {
            case SUM -> sum(values, offered);
            case MIN -> min(values, offered);
            case MAX -> max(values, offered);
        }
    }

    @Override
    void writeRounded(ByteWriter out, int width) {
        PackedLongs.pack(out, values, width);
    }

    @Override
    void writeExact(ByteWriter out, ElementType type) {
        PackedLongs.writeElements(out, values);
    }

    @Override
    int bytes() {
        return HEAP_BYTES_WHEN_EMPTY + Long.BYTES * values.length;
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
