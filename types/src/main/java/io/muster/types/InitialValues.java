package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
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
 * How a deployed class's constructor ties its fields together. A comparator or a transient field may refer to the very
 * container that another field begins with, and would see nothing if that field were given a new one.
 */
final class InitialValues {
    private final List<Field> inOrderOfNeed = new ArrayList<>();
    private final Set<Field> referredTo = new HashSet<>();
    private final Set<Field> viewed = new HashSet<>();

    InitialValues(Object constructed) throws IllegalAccessException {
        List<Field> fields = Reach.fieldsOf(constructed);
        IdentityHashMap<Object, Field> containers = new IdentityHashMap<>();
        for (Field field : fields) {
            if (!Modifier.isTransient(field.getModifiers())) {
                inOrderOfNeed.add(field);
                Reach.from(field.get(constructed), InitialValues::isContainer)
                        .forEach(container -> containers.putIfAbsent(container, field));
            }
        }
        IdentityHashMap<Object, Set<Field>> layers = new IdentityHashMap<>();
        for (Map.Entry<Object, Field> container : containers.entrySet()) {
            for (Object layer : Reach.layersOf(container.getKey())) {
                layers.computeIfAbsent(layer, _ -> new HashSet<>()).add(container.getValue());
            }
        }
        Set<Field> dependent = new HashSet<>();
        for (Field field : fields) {
            if (Modifier.isTransient(field.getModifiers())) {
                Reach.viewedBy(field.get(constructed), layers.keySet(), constructed)
                        .forEach(layer -> viewed.addAll(layers.getOrDefault(layer, Set.of())));
            }
            List<Object> reached = Reach.from(
                    unstoredPartOf(field, constructed),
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

    private static @Nullable Object unstoredPartOf(Field field, Object constructed) throws IllegalAccessException {
        Object value = field.get(constructed);
        Order order = Order.of(value);
        if (Modifier.isTransient(field.getModifiers())) {
            return Reach.from(value, part -> part == constructed || isFunction(part)).stream()
                    .filter(InitialValues::isFunction) // Its data may be a default, and must stay.
                    .toArray();
        }
        return order == null ? null : order.comparator();
    }

    private static boolean isFunction(Object value) {
        return value instanceof Comparator
                || value.getClass().isHidden()
                || Arrays.stream(value.getClass().getInterfaces())
                        .anyMatch(face -> face.isAnnotationPresent(FunctionalInterface.class));
    }

    /** The stored fields as they are declared, except that those whose comparators read others come last. */
    List<Field> inOrderOfNeed() {
        return inOrderOfNeed;
    }

    boolean isReferredTo(Field field) {
        return referredTo.contains(field) || viewed.contains(field);
    }

    boolean isOnlyViewed(Field field) {
        return viewed.contains(field) && !referredTo.contains(field);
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

    /** Itself, or those of a record, by identity. */
    static Set<Object> containersOf(@Nullable Object value) throws IllegalAccessException {
        Set<Object> containers = Collections.newSetFromMap(new IdentityHashMap<>());
        containers.addAll(Reach.from(value, InitialValues::isContainer));
        return containers;
    }

    private static boolean isContainer(Object value) {
        return value instanceof Collection || value instanceof Map || isArray(value);
    }

    private static boolean isArray(@Nullable Object value) {
        return value != null && value.getClass().isArray();
    }
}
