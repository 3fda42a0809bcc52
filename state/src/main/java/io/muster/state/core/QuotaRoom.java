package io.muster.state.core;

import io.muster.protocol.MalformedException;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Roughly what namespaces have left of their quotas, so that objects do not fill that with what they need not keep.
 *
 * @param byGeneration leaves out those that have plenty
 */
public record QuotaRoom(SortedMap<Long, Long> byGeneration) {
    public static final QuotaRoom PLENTY = new QuotaRoom(Collections.emptySortedMap());

    /** With this much left, an allreduce keeps all that it ever would. */
    private static final long PLENTY_BYTES = 128 << 20;

    /** Each figure is rounded down to a power of two, since every change is an entry in every group's log. */
    public static QuotaRoom of(Map<Long, Long> bytesLeft) {
        SortedMap<Long, Long> rounded = new TreeMap<>();
        bytesLeft.forEach((generation, left) -> rounded.put(generation, Long.highestOneBit(Math.max(0, left))));
        rounded.values().removeIf(left -> left >= PLENTY_BYTES);
        return new QuotaRoom(rounded);
    }

    public static QuotaRoom ofPairs(long[] pairs) {
        if (pairs.length % 2 != 0) {
            throw new MalformedException("expected pairs of a generation and its bytes");
        }
        SortedMap<Long, Long> byGeneration = new TreeMap<>();
        for (int at = 0; at < pairs.length; at += 2) {
            byGeneration.put(pairs[at], pairs[at + 1]);
        }
        return new QuotaRoom(byGeneration);
    }

    public long[] pairs() {
        return byGeneration.entrySet().stream()
                .flatMapToLong(each -> LongStream.of(each.getKey(), each.getValue()))
                .toArray();
    }

    public long bytesFor(long generation) {
        return byGeneration.getOrDefault(generation, Long.MAX_VALUE);
    }
}
