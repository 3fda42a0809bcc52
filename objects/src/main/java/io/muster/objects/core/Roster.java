package io.muster.objects.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Named parties, each a String or a Long, in the order they were first seen. None ever leaves. */
public final class Roster {
    public static final int MAX_PARTIES = 1_000_000;

    private static final int HEAP_BYTES_PER_PARTY = 96;

    private final Map<Object, Integer> places = new HashMap<>();
    private final List<Object> parties = new ArrayList<>();
    private long textBytes;

    public int size() {
        return parties.size();
    }

    public long bytes() {
        return (size() == 0 ? 96 : 200) + (long) HEAP_BYTES_PER_PARTY * size() + textBytes;
    }

    /** The party's place from 0, or -1. */
    public int placeOf(Object party) {
        Integer place = places.get(party);
        return place == null ? -1 : place;
    }

    public Object at(int place) {
        return parties.get(place);
    }

    /** Takes room for a party that is about to be added, or throws {@code Refusal}. */
    public static void reserveFor(Object party, Invocation call) {
        if (call.rules().chargesParties()) {
            call.reserveFootprint(HEAP_BYTES_PER_PARTY + textBytesOf(party));
        }
    }

    private static long textBytesOf(Object party) {
        return party instanceof String name ? name.length() : 0;
    }

    /** Returns the new party's place. */
    public int add(Object party) {
        places.put(party, size());
        parties.add(party);
        textBytes += textBytesOf(party);
        return size() - 1;
    }

    /** Needs no copy, because later parties only follow these. */
    public RecordRuns save(RecordRuns records, int tag) {
        return records.add(tag, size(), (out, place) -> Values.write(out, at(place)));
    }

    public void restore(ByteReader record) {
        add(Objects.requireNonNull(Values.read(record)));
    }
}
