package io.muster.types;

import java.util.Collection;
import java.util.Map;
import java.util.Set;

/**
 * Stands in for {@code Set.copyOf} and {@code Map.copyOf} in deployed code. Those give back a container that is fixed already,
 * but do not know a restored one. A record's constructor would give that another order on each replica.
 */
public final class FixedCopies {
    private FixedCopies() {}

    public static Set<?> copyOf(Collection<?> items) {
        return Container.of(items) == Container.FIXED_SET ? (Set<?>) items : Set.copyOf(items);
    }

    public static Map<?, ?> copyOf(Map<?, ?> entries) {
        return Container.of(entries) == Container.FIXED_MAP ? entries : Map.copyOf(entries);
    }
}
