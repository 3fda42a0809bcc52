package io.muster.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads what objects do not tell. Of the JDK's, it sees into those whose packages {@link CodeProcess} opens. */
@SuppressWarnings("NonApiType") // The fields are those very classes'.
final class Internals {
    private static final Class<?> UNMODIFIABLE_COLLECTION =
            Collections.unmodifiableCollection(List.of()).getClass();
    private static final Class<?> UNMODIFIABLE_MAP =
            Collections.unmodifiableMap(new LinkedHashMap<>()).getClass();

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = new ArrayList<>();
            for (Class<?> level = type; level != null && level != Enum.class; level = level.getSuperclass()) {
                fields.addAll(Arrays.asList(level.getDeclaredFields()));
            }
            fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
            fields.forEach(Field::trySetAccessible);
            return List.copyOf(fields);
        }
    };

    private Internals() {}

    /** Inherited ones too, but not those that every enum has. */
    static List<Field> fieldsOf(Class<?> type) {
        return FIELDS.get(type);
    }

    static @Nullable Object read(Field field, @Nullable Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** What one of {@code Collections}' unmodifiable wrappers reads, or null for any other object. */
    static @Nullable Object wrappedBy(Object wrapper) {
        if (UNMODIFIABLE_COLLECTION.isInstance(wrapper)) {
            return read(UNMODIFIABLE_COLLECTION, "c", wrapper);
        }
        return UNMODIFIABLE_MAP.isInstance(wrapper) ? read(UNMODIFIABLE_MAP, "m", wrapper) : null;
    }

    /** A {@code TreeSet}'s views are {@code TreeSet}s too, but on a view of its map. */
    static Object mapOf(TreeSet<?> set) {
        return read(TreeSet.class, "m", set);
    }

    static boolean isInAccessOrder(LinkedHashMap<?, ?> map) {
        return (Boolean) read(LinkedHashMap.class, "accessOrder", map);
    }

    private static Object read(Class<?> type, String name, Object owner) {
        Field found = fieldsOf(type).stream()
                .filter(field -> field.getName().equals(name))
                .findFirst()
                .orElseThrow();
        return Objects.requireNonNull(read(found, owner));
    }
}
