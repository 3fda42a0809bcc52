package io.muster.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what an object refers to, as {@code comparing(costs::get)} does to a map. Of the JDK's objects, it sees into those
 * whose packages {@link CodeProcess} opens.
 */
final class Reach {
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = new ArrayList<>();
            for (Class<?> level = type; level != null; level = level.getSuperclass()) {
                fields.addAll(0, Arrays.asList(level.getDeclaredFields()));
            }
            fields.removeIf(field -> Modifier.isStatic(field.getModifiers()) || !field.trySetAccessible());
            return List.copyOf(fields);
        }
    };

    private Reach() {}

    /** Looks no further than each object that is sought. */
    static List<Object> from(@Nullable Object start, Predicate<Object> isSought) throws IllegalAccessException {
        List<Object> found = new ArrayList<>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<@Nullable Object> left = new ArrayList<>();
        left.add(start);
        while (!left.isEmpty()) {
            Object object = left.removeLast();
            if (object == null || !seen.add(object)) {
                continue;
            }
            if (isSought.test(object)) {
                found.add(object);
            } else if (object instanceof Object[] elements) {
                left.addAll(Arrays.asList(elements));
            } else {
                for (Field field : fieldsOf(object)) {
                    left.add(field.get(object));
                }
            }
        }
        return found;
    }

    /** Those of the stored containers' layers that it, or a part of it, wraps. Being one or holding one does not count. */
    static List<Object> viewedBy(@Nullable Object start, Set<Object> layers, Object owner)
            throws IllegalAccessException {
        List<Object> parts = new ArrayList<>();
        from(start, part -> {
            boolean isEnd = part == owner || layers.contains(part);
            if (!isEnd && (part instanceof Collection || part instanceof Map)) {
                parts.add(part);
            }
            return isEnd;
        });
        List<Object> viewed = new ArrayList<>();
        for (Object part : parts) {
            layersOf(part).stream().filter(layers::contains).forEach(viewed::add);
        }
        return viewed;
    }

    static Set<Object> layersOf(@Nullable Object container) throws IllegalAccessException {
        Set<Object> layers = Collections.newSetFromMap(new IdentityHashMap<>());
        addLayers(container, layers);
        return layers;
    }

    /** The JDK's collections keep what they wrap in fields of collection types, and cache their views in transient ones. A set's map is transient too. */
    private static void addLayers(@Nullable Object layer, Set<Object> layers) throws IllegalAccessException {
        if (layer == null || !layers.add(layer) || layer.getClass().getClassLoader() != null) {
            return;
        }
        for (Field field : fieldsOf(layer)) {
            Class<?> type = field.getType();
            if ((!Modifier.isTransient(field.getModifiers())
                            || (layer instanceof Set && Map.class.isAssignableFrom(type)))
                    && (Collection.class.isAssignableFrom(type)
                            || Map.class.isAssignableFrom(type)
                            || type.isArray())) {
                addLayers(field.get(layer), layers);
            }
        }
    }

    /** Those that can be read, in the order in which a constructor sets them. */
    static List<Field> fieldsOf(Object object) {
        return FIELDS.get(object.getClass());
    }
}
