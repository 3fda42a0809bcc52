package io.muster.client.engine;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.TurnCalls;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys that a named client has used since its last numbered call. Their sum enters the next one's fingerprint, unless one
 * is a receive's: runs may get other items, and nothing tells a step that is made for an item from another thread's.
 */
final class StepKeys {
    // A checkpoint has these among its keys.
    private static final long HAS_RECEIVE = 1;
    static final long ATTEMPTS_FOLLOW = 2;

    private Set<Long> keys = Set.of();
    private long sum;

    /** Reads to the end, or past {@link #ATTEMPTS_FOLLOW}. */
    void load(ByteReader in) {
        clear();
        for (long key; in.hasMore() && (key = in.i64()) != ATTEMPTS_FOLLOW; ) {
            add(key);
        }
    }

    void save(ByteWriter out) {
        keys.forEach(out::i64);
    }

    long context() {
        return keys.contains(HAS_RECEIVE) ? 0 : sum;
    }

    boolean hasRoomFor(long key) {
        return keys.size() - (keys.contains(HAS_RECEIVE) ? 1 : 0) < TurnCalls.MAX_KEYS || keys.contains(key);
    }

    void add(long key) {
        keys = keys.isEmpty() ? new HashSet<>() : keys;
        sum += keys.add(key) ? key : 0;
    }

    void addReceive() {
        add(HAS_RECEIVE);
    }

    void addAll(StepKeys others) {
        others.keys.forEach(this::add);
    }

    void clear() {
        keys = Set.of();
        sum = 0;
    }
}
