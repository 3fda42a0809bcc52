package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a record's own accessors and constructor change, with no storing between them. That is the record's business,
 * as when it divides a vector by its length once more, or gives an empty list for null.
 */
final class Remaking {
    /** A constructor may change an array in place, so none is run twice on one record. */
    private final IdentityHashMap<Record, Set<Field>> known = new IdentityHashMap<>();

    private long timesAsked;

    long timesAsked() {
        return timesAsked;
    }

    Set<Field> changedIn(Record record) throws IllegalAccessException {
        timesAsked++;
        Set<Field> changed = known.get(record);
        if (changed != null) {
            return changed;
        }
        changed = new HashSet<>();
        known.put(record, changed);
        Object remade = remake(record);
        if (remade != null) {
            Likeness likeness = new Likeness(record, remade, Set.of());
            for (Field field : Reach.fieldsOf(record)) {
                Object value = field.get(record);
                Object other = field.get(remade);
                if (!Likeness.isSame(value, other) && likeness.difference(value, other) != null) {
                    changed.add(field);
                }
            }
        }
        return changed;
    }

    boolean changesAnythingIn(@Nullable Object value) throws IllegalAccessException {
        boolean changes = false;
        if (value instanceof Record record) {
            changes = !changedIn(record).isEmpty();
            for (Field field : Reach.fieldsOf(record)) {
                changes |= changesAnythingIn(field.get(record));
            }
        } else if ((value instanceof Map<?, ?> map ? map.values() : value) instanceof Collection<?> items) {
            for (Object item : items) {
                changes |= changesAnythingIn(item);
            }
        }
        return changes;
    }

    /** Null if its code throws. */
    private static @Nullable Object remake(Object record) {
        RecordComponent[] components = record.getClass().getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        @Nullable Object[] values = new Object[components.length];
        Meter.current().beginTrial(); // The time that comparing has taken is not the record's.
        try {
            for (int i = 0; i < components.length; i++) {
                Method accessor = components[i].getAccessor();
                accessor.setAccessible(true);
                types[i] = components[i].getType();
                values[i] = accessor.invoke(record);
                if (types[i] == Map.class && values[i] instanceof Map<?, ?> map && Order.of(map) == null) {
                    values[i] = new TreeMap<>(map); // As it is restored. A sum of its fractions depends on their order.
                }
            }
            Constructor<?> constructor = record.getClass().getDeclaredConstructor(types);
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }
}
