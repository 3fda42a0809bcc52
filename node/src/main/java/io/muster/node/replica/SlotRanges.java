package io.muster.node.replica;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of groups' ranges. They come from splits, so two that overlap lie one inside the other. */
final class SlotRanges {
    private final NavigableMap<Integer, Integer> endByStart = new TreeMap<>();

    boolean contains(int slot) {
        return covers(slot, slot + 1);
    }

    /** Returns whether the set grew. */
    boolean add(int start, int end) {
        if (covers(start, end)) {
            return false;
        }
        endByStart.subMap(start, end).clear();
        endByStart.put(start, end);
        return true;
    }

    void clear() {
        endByStart.clear();
    }

    /** Reads what {@link #write} wrote. */
    void addFrom(ByteReader in) {
        while (in.hasMore()) {
            add(in.natural(), in.natural());
        }
    }

    ByteWriter write(ByteWriter out) {
        endByStart.forEach((start, end) -> out.varint(start).varint(end));
        return out;
    }

    private boolean covers(int start, int end) {
        Map.Entry<Integer, Integer> range = endByStart.floorEntry(start);
        return range != null && range.getValue() >= end;
    }
}
