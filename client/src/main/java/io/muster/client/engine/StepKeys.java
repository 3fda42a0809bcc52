package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.TurnCalls;
import java.util.HashSet;
import java.util.Set;

/** The keys that a named client has used since its last numbered call. Their sum enters the next one's fingerprint. */
final class StepKeys {
    private Set<Long> keys = Set.of();
    private long sum;

    static StepKeys decode(byte[] bytes) {
        StepKeys decoded = new StepKeys();
        for (int at = 0; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            decoded.add(LittleEndian.getLong(bytes, at));
        }
        return decoded;
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(keys.size() * Long.BYTES);
        keys.forEach(out::i64);
        return out.toArray();
    }

    long sum() {
        return sum;
    }

    boolean hasRoomFor(long key) {
        return keys.size() < TurnCalls.MAX_KEYS || keys.contains(key);
    }

    void add(long key) {
        keys = keys.isEmpty() ? new HashSet<>() : keys;
        sum += keys.add(key) ? key : 0;
    }

    void addAll(StepKeys others) {
        others.keys.forEach(this::add);
    }

    void clear() {
        keys = Set.of();
        sum = 0;
    }
}
