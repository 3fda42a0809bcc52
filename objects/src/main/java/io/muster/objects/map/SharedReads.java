package io.muster.objects.map;

import io.muster.objects.values.Key;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of {@code all} and {@code page} since a map last changed, so that the readers of one get the same array.
 * They are held weakly, and take no room from the state: whoever keeps a result counts it.
 */
final class SharedReads {
    /** A smaller result is made again faster than it is found. */
    static final int LEAST_BYTES = 1024;

    /** A read: the page after a key, which is null at the start, or with a limit of 0 the whole map. */
    record Query(@Nullable ByteBuffer after, int limit, boolean withValues) {
        static final Query ALL = new Query(null, 0, true);

        static Query page(@Nullable Key after, int limit, boolean withValues) {
            return new Query(
                    after == null ? null : ByteBuffer.wrap(Arrays.copyOfRange(after.bytes(), after.from(), after.to())),
                    limit,
                    withValues);
        }
    }

    private final LinkedHashMap<Query, WeakReference<byte[]>> results = new LinkedHashMap<>(2);

    byte @Nullable [] find(Query query) {
        WeakReference<byte[]> result = results.get(query);
        return result == null ? null : result.get();
    }

    /** Forgets the oldest, if there would be more than {@code most}. */
    void add(Query query, byte[] result, long most) {
        results.put(query, new WeakReference<>(result));
        if (results.size() > most) {
            results.remove(results.keySet().iterator().next());
        }
    }
}
