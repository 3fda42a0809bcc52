package io.muster.client.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the container behind one of the JDK's views and wrappers. Internal: it sees nothing unless {@code java.util} is
 * opened, as it is for deployed code.
 */
public final class Backing {
    private static final Pattern WRAPPERS =
            Pattern.compile("java\\.util\\.Collections\\$(Unmodifiable|Synchronized|Checked).*");

    private record Link(@Nullable Field field, boolean isWrapper) {}

    private static final ClassValue<Link> LINKS = new ClassValue<>() {
        @Override
        protected Link computeValue(Class<?> type) {
            for (Class<?> level = type; level != null; level = level.getSuperclass()) {
                for (Field field : level.getDeclaredFields()) {
                    if (level.getClassLoader() == null && isLink(field) && field.trySetAccessible()) {
                        return new Link(field, WRAPPERS.matcher(type.getName()).matches());
                    }
                }
            }
            return new Link(null, false);
        }
    };

    private Backing() {}

    /** What a view or wrapper reads, or null if it has its own contents. */
    public static @Nullable Object of(Object container) {
        Field field = LINKS.get(container.getClass()).field;
        try {
            return field == null ? null : field.get(container);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Without the wrappers that only guard it, and so hide its kind. */
    public static Object unwrap(Object container) {
        Object inner = LINKS.get(container.getClass()).isWrapper ? of(container) : null;
        return inner == null ? container : unwrap(inner);
    }

    /** Transient fields only cache views. */
    private static boolean isLink(Field field) {
        return (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                && (Collection.class.isAssignableFrom(field.getType()) || Map.class.isAssignableFrom(field.getType()));
    }
}
