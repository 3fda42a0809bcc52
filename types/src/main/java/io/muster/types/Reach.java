package io.muster.types;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of some objects another refers to, as {@code comparing(costs::get)} does to a map. The JDK's own objects are
 * closed to reflection, so serialization walks through those.
 */
final class Reach extends ObjectOutputStream {
    private final Set<Object> sought = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Object> found = Collections.newSetFromMap(new IdentityHashMap<>());

    private Reach(Collection<Object> sought) throws IOException {
        super(OutputStream.nullOutputStream());
        this.sought.addAll(sought);
        enableReplaceObject(true);
    }

    /** Compares by identity, and looks no further than each of {@code sought}. */
    static Set<Object> from(@Nullable Object start, Collection<Object> sought) {
        try (Reach reach = new Reach(sought)) {
            reach.writeObject(start);
            return reach.found;
        } catch (IOException e) {
            throw new IllegalArgumentException("its initial values cannot be examined: " + e, e);
        }
    }

    @Override
    protected @Nullable Object replaceObject(Object object) throws IOException {
        if (sought.contains(object)) {
            found.add(object);
        } else if (object.getClass().getClassLoader() != null
                && !object.getClass().isArray()) {
            return fieldsOf(object);
        } else if (object instanceof Serializable) {
            return object;
        } else if (object instanceof Collection
                || object instanceof Map
                || object.getClass().isHidden()) {
            found.addAll(sought); // A view or a function, which could be of any.
        }
        return null;
    }

    private static List<@Nullable Object> fieldsOf(Object object) throws IOException {
        List<@Nullable Object> values = new ArrayList<>();
        for (Class<?> level = object.getClass(); level.getClassLoader() != null; level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                    try {
                        values.add(field.get(object));
                    } catch (IllegalAccessException e) {
                        throw new IOException(e);
                    }
                }
            }
        }
        return values;
    }
}
