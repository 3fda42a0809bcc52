package io.muster.state.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A set of positive numbers that takes room only for its gaps. */
public final class IntervalSet {
    private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

    public boolean contains(long number) {
        Map.Entry<Long, Long> below = lastByFirst.floorEntry(number);
        return below != null && number <= below.getValue();
    }

    public void add(long number) {
        if (contains(number)) {
            return;
        }
        Map.Entry<Long, Long> below = lastByFirst.floorEntry(number);
        Long lastAbove = lastByFirst.remove(number + 1);
        lastByFirst.put(
                below != null && below.getValue() == number - 1 ? below.getKey() : number,
                lastAbove != null ? lastAbove : number);
    }

    /** For an empty set. */
    public void fillThrough(long last) {
        if (last > 0) {
            lastByFirst.put(1L, last);
        }
    }

    /** Whether it has just the numbers from 1 to this. */
    public boolean isFilledThrough(long last) {
        return lastByFirst.equals(last == 0 ? Map.of() : Map.of(1L, last));
    }

    public void forEach(LongConsumer action) {
        lastByFirst.forEach((first, last) -> LongStream.rangeClosed(first, last).forEach(action));
    }

    public void copyTo(IntervalSet empty) {
        empty.lastByFirst.putAll(lastByFirst);
    }

    public void write(ByteWriter out) {
        out.varint(lastByFirst.size());
        lastByFirst.forEach((first, last) -> out.varint(first).varint(last));
    }

    public void restore(ByteReader in) {
        long previous = 0;
        for (int left = in.count(); left > 0; left--) {
            long first = in.varint();
            long last = in.varint();
            SnapshotFormat.require(previous < first && first <= last, "its dropped namespaces are out of order");
            lastByFirst.put(first, last);
            previous = last;
        }
    }
}
