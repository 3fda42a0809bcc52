package io.muster.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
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

    /** Those that can be read, in the order in which a constructor sets them. */
    static List<Field> fieldsOf(Object object) {
        return FIELDS.get(object.getClass());
    }
}
