package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a deployed class's constructor ties its fields together. A comparator may refer to the very
 * container that another field begins with, and would see nothing if that field were given a new one.
 */
final class InitialValues {
    private final List<Field> inOrderOfNeed = new ArrayList<>();
    private final Set<Field> referredTo = new HashSet<>();

    InitialValues(Object constructed) throws IllegalAccessException {
        inOrderOfNeed.addAll(Reach.fieldsOf(constructed));
        IdentityHashMap<Object, Field> containers = new IdentityHashMap<>();
        for (Field field : inOrderOfNeed) {
            Reach.from(field.get(constructed), InitialValues::isContainer)
                    .forEach(container -> containers.putIfAbsent(container, field));
        }
        Set<Field> dependent = new HashSet<>();
        for (Field field : inOrderOfNeed) {
            Order order = Order.of(field.get(constructed));
            List<Object> reached = Reach.from(
                    order == null ? null : order.comparator(),
                    object -> containers.containsKey(object)
                            || constructed.getClass().isInstance(object));
            if (!reached.isEmpty()) {
                reached.stream()
                        .filter(containers::containsKey)
                        .map(containers::get)
                        .forEach(referredTo::add);
                dependent.add(field);
            }
        }
        inOrderOfNeed.sort(Comparator.comparing(dependent::contains));
    }

    /** The fields as they are declared, except that those whose comparators read others come last. */
    List<Field> inOrderOfNeed() {
        return inOrderOfNeed;
    }

    boolean isReferredTo(Field field) {
        return referredTo.contains(field);
    }

    /** Returns the initial container with the stored one's contents, or else the stored one, which a method must have made. */
    @SuppressWarnings("unchecked") // Both are of one field.
    static @Nullable Object refill(@Nullable Object initial, @Nullable Object stored)
            throws ReflectiveOperationException {
        if (initial instanceof Record first && first.getClass().isInstance(stored)) {
            return refillComponents(first, stored);
        }
        try {
            if (!Order.areAlike(initial, stored)) {
                return stored;
            } else if (initial instanceof Map<?, ?> map && stored instanceof Map<?, ?> entries) {
                map.clear();
                ((Map<Object, @Nullable Object>) map).putAll(entries);
            } else if (initial instanceof List<?> items
                    && stored instanceof List<?> contents
                    && items.size() == contents.size()) {
                Collections.copy((List<@Nullable Object>) items, contents); // Its size may be fixed.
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

    private static Object refillComponents(Record initial, @Nullable Object stored)
            throws ReflectiveOperationException {
        List<Field> fields = Reach.fieldsOf(initial);
        List<@Nullable Object> components = new ArrayList<>();
        for (Field field : fields) {
            components.add(refill(field.get(initial), field.get(stored)));
        }
        Constructor<?> constructor = initial.getClass()
                .getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(components.toArray());
    }

    static boolean isContainer(Object value) {
        return value instanceof Collection || value instanceof Map || isArray(value);
    }

    private static boolean isArray(@Nullable Object value) {
        return value != null && value.getClass().isArray();
    }
}
