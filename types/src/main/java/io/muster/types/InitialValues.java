package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a deployed class's constructor ties its fields together. A comparator or a transient field may refer to the very
 * container that another field begins with, and would see nothing if that field were given a new one.
 */
final class InitialValues {
    private final List<Field> inOrderOfNeed = new ArrayList<>();
    private final Set<Field> referredTo = new HashSet<>();

    InitialValues(Object constructed) throws IllegalAccessException {
        List<Field> fields = new ArrayList<>();
        for (Class<?> level = constructed.getClass(); level.getClassLoader() != null; level = level.getSuperclass()) {
            fields.addAll(0, Arrays.asList(level.getDeclaredFields()));
        }
        fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
        IdentityHashMap<Object, Field> containers = new IdentityHashMap<>();
        for (Field field : fields) {
            field.setAccessible(true);
            if (!Modifier.isTransient(field.getModifiers())) {
                inOrderOfNeed.add(field);
                Object value = field.get(constructed);
                if (value instanceof Collection || value instanceof Map || isArray(value)) {
                    containers.putIfAbsent(value, field);
                }
            }
        }
        List<Object> sought = new ArrayList<>(containers.keySet());
        sought.add(constructed);
        Set<Field> dependent = new HashSet<>();
        for (Field field : fields) {
            Set<Object> reached = Reach.from(unstoredPartOf(field, constructed), sought);
            reached.stream()
                    .filter(containers::containsKey)
                    .map(containers::get)
                    .forEach(referredTo::add);
            if (!reached.isEmpty()) {
                dependent.add(field);
            }
        }
        inOrderOfNeed.sort(Comparator.comparing(dependent::contains));
    }

    private static @Nullable Object unstoredPartOf(Field field, Object constructed) throws IllegalAccessException {
        Object value = field.get(constructed);
        Order order = Order.of(value);
        return Modifier.isTransient(field.getModifiers()) ? value : order == null ? null : order.comparator();
    }

    /** The stored fields as they are declared, except that those whose comparators read others come last. */
    List<Field> inOrderOfNeed() {
        return inOrderOfNeed;
    }

    boolean isReferredTo(Field field) {
        return referredTo.contains(field);
    }

    /** Returns the initial container with the stored one's contents, or else the stored one, which a method must have made. */
    @SuppressWarnings("unchecked") // Both are of one field.
    static @Nullable Object refill(@Nullable Object initial, @Nullable Object stored) {
        try {
            if (!Order.areAlike(initial, stored)) {
                return stored;
            } else if (initial instanceof Map<?, ?> map && stored instanceof Map<?, ?> entries) {
                map.clear();
                ((Map<Object, @Nullable Object>) map).putAll(entries);
            } else if (initial instanceof Collection<?> items
                    && stored instanceof Collection<?> contents
                    && initial instanceof Set == stored instanceof Set) {
                items.clear();
                ((Collection<@Nullable Object>) items).addAll(contents);
            } else if (initial != null
                    && isArray(initial)
                    && initial.getClass().isInstance(stored)
                    && Array.getLength(initial) == Array.getLength(stored)) {
                System.arraycopy(stored, 0, initial, 0, Array.getLength(stored));
            } else {
                return stored;
            }
            return initial;
        } catch (UnsupportedOperationException cannotBeChanged) {
            return stored;
        }
    }

    private static boolean isArray(@Nullable Object value) {
        return value != null && value.getClass().isArray();
    }
}
