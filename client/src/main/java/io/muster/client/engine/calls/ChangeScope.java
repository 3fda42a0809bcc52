package io.muster.client.engine.calls;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of its object that a change touches.
 *
 * @param key a map's key, or null for all of the object
 * @param family changes that have the same give one result in either order. Null if there are no such.
 */
record ChangeScope(@Nullable String key, @Nullable String family) {
    private static final ChangeScope WHOLE = new ChangeScope(null, null);
    private static final ChangeScope COUNTING = new ChangeScope(null, "counting");
    private static final Set<String> COUNTS =
            Set.of("counter add", "counter get-and-add", "latch count-down", "barrier arrive", "allreduce contribute");

    static ChangeScope of(String type, String method, @Nullable Object[] arguments) {
        if (!type.equals("map")) {
            return COUNTS.contains(type + " " + method) ? COUNTING : WHOLE;
        }
        String key = arguments.length > 0 && arguments[0] instanceof String text ? text : null;
        int howAt = key == null ? 1 : 2;
        Object how = howAt < arguments.length ? arguments[howAt] : null;
        return new ChangeScope(key, method.startsWith("merge") ? Objects.toString(how, "sum") : null);
    }

    boolean mustFollow(ChangeScope earlier) {
        boolean overlaps = key == null || earlier.key == null || key.equals(earlier.key);
        return overlaps && (family == null || !family.equals(earlier.family));
    }
}
