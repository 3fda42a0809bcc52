package io.muster.node.replica;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A set of groups' ranges. They come from splits, so two that overlap lie one inside the other. */
final class SlotRanges {
    private final NavigableMap<Integer, Integer> endByStart = new TreeMap<>();
    private final Consumer<byte[]> saving;

    SlotRanges(Consumer<byte[]> saving) {
        this.saving = saving;
    }

    boolean contains(int slot) {
        return covers(slot, slot + 1);
    }

    /** Saves the set if it grows. */
    void add(int start, int end) {
        if (!covers(start, end)) {
            endByStart.subMap(start, end).clear();
            endByStart.put(start, end);
            save();
        }
    }

    void clear() {
        endByStart.clear();
        save();
    }

    /** Reads what was saved. */
    void load(ByteReader in) {
        while (in.hasMore()) {
            endByStart.put(in.natural(), in.natural());
        }
    }

    private void save() {
        ByteWriter out = new ByteWriter();
        endByStart.forEach((start, end) -> out.varint(start).varint(end));
        saving.accept(out.toArray());
    }

    private boolean covers(int start, int end) {
        Map.Entry<Integer, Integer> range = endByStart.floorEntry(start);
        return range != null && range.getValue() >= end;
    }
}
