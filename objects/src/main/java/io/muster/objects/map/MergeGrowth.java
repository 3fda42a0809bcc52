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

    /** What a staged merge of version 3 was guessed to add. */
    static long estimate(LiveObject map, Key key, int elements) {
        boolean isThere = map instanceof Entries entries && entries.get(key) != null;
        return isThere ? 0 : HEAP_BYTES_PER_KEY + key.length() + denseBytes(elements);
    }

    static long denseBytes(long elements) {
        return Long.BYTES * elements;
    }

    /** Counts the room for a value that is so much heavier than {@code old}. Returns whether it needs any. */
    boolean addRoom(Key key, @Nullable Object old, long gained) {
        long bytes = roomFor(key, old, gained, rules);
        room += bytes;
        return bytes > 0;
    }

    static long roomFor(Key key, @Nullable Object old, long gained, LogRules rules) {
        return rules.footprint(Math.max(0, old == null ? Entries.roomFor(key, null, gained) : gained));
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
