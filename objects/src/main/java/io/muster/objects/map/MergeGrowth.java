package io.muster.objects.map;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.values.Key;
import org.jspecify.annotations.Nullable;

/** What one call's merges will add to a map. It is reckoned for all keys first, so that the call changes all or none. */
final class MergeGrowth {
    /** What a key takes in a total that is on its way, beside its own bytes and its value. */
    static final int HEAP_BYTES_PER_KEY = 128;

    private final LogRules rules;
    private int newKeys;
    private long weight;

    /** What has yet to be reserved. */
    private long room;

    MergeGrowth(LogRules rules) {
        this.rules = rules;
    }

    /** A node that cannot see the map takes every key to be new. */
    static long estimate(@Nullable LiveObject map, Key key, int elements) {
        boolean isThere = map instanceof Entries entries && entries.get(key) != null;
        return isThere ? 0 : HEAP_BYTES_PER_KEY + key.length() + denseBytes(elements);
    }

    static long denseBytes(int elements) {
        return (long) Long.BYTES * elements;
    }

    /** Counts the room for a value of this weight in place of {@code old}. Returns whether it needs any. */
    boolean addRoom(Key key, @Nullable Object old, long newWeight) {
        long bytes = rules.footprint(Math.max(0, Entries.roomFor(key, old, newWeight)));
        room += bytes;
        return bytes > 0;
    }

    void addRoom(long footprint) {
        room += footprint;
    }

    /** Counts such a value toward the map's own limits. */
    void addWeight(Key key, @Nullable Object old, long newWeight) {
        newKeys += old == null ? 1 : 0;
        weight += Entries.growth(key, old, newWeight);
    }

    /** Takes the room counted so far, or refuses. It is asked for at once, so that a group need not grant it by degrees. */
    void reserve(Invocation call) {
        call.reserveFootprint(room);
        room = 0;
    }

    /** Readies the map for changes to so many keys, or refuses. */
    void admit(Entries map, int keys, Invocation call) {
        map.checkRoom(newKeys, weight, call.rules());
        call.grew(weight);
        map.beforeChanging(keys, call.freeBytes());
    }
}
