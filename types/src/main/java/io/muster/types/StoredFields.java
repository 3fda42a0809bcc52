package io.muster.types;

import io.muster.client.types.Conversion;
import io.muster.client.types.Order;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the fields of a deployed class into an object's state and back. A state is each field's name and value, and then
 * the last version in the {@link FieldHistory} when it was written, if there was any.
 */
final class StoredFields implements Conversion.Past {
    private record StoredField(Field field, Conversion conversion) {}

    /** After a field's name, it marks that a method has given the field another order than its initial value has. */
    private static final String REORDERED = " reordered";

    private static final long NEVER = Long.MAX_VALUE;

    private final Map<String, StoredField> fields = new TreeMap<>();
    private final Map<String, Long> history;
    private final long lastChangedIn;

    /** Of the state that is being read. */
    private long knewThrough;

    /** For that state, so that the history is not searched for each item. */
    private final Map<String, Long> otherShapesUntil = new HashMap<>();

    private @Nullable InitialValues initialValues;
    private @Nullable String transientField;

    StoredFields(Class<?> type, Map<String, Long> history) {
        this.history = history;
        lastChangedIn = history.values().stream().max(Long::compare).orElse(0L);
        for (Class<?> level = type; level != Object.class; level = level.getSuperclass()) {
            if (level.getClassLoader() == null && !Modifier.isAbstract(level.getModifiers())) {
                throw new IllegalArgumentException(type.getName() + " extends " + level.getName()
                        + ", whose contents cannot be stored: keep them in a field");
            }
            for (Field field : level.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) {
                    continue;
                }
                if (!Modifier.isTransient(field.getModifiers())) {
                    add(field);
                } else if (level.getClassLoader() != null) { // The JDK's abstract classes only cache their views.
                    transientField = level.getName() + "." + field.getName();
                }
            }
        }
    }

    /** The name of a field that would forget what a call gave it, if the class has one. */
    @Nullable
    String transientField() {
        return transientField;
    }

    FieldLayout layout() {
        return FieldLayout.of(fields.values().stream().map(StoredField::field).toList());
    }

    /**
     * Gives a new instance the stored values, by name. A field that the state lacks keeps its initial value, and one that
     * the class lacks is dropped.
     */
    Instance restore(Object constructed, byte[] state) throws ReflectiveOperationException {
        Map<String, @Nullable Object> values = new TreeMap<>();
        ByteReader in = new ByteReader(state);
        while (in.hasMore() && in.bool()) {
            values.put(in.text(), Values.read(in));
        }
        knewThrough = in.hasMore() ? in.varint() : 0;
        otherShapesUntil.clear();
        values.keySet().removeIf(field -> isForgotten(field, Set.of()));
        if (knewThrough < lastChangedIn) {
            values.replaceAll(new FormerRecords(history, layout(), knewThrough)::prune);
        }
        if (initialValues == null) {
            initialValues = new InitialValues(constructed);
        }
        return new Instance(constructed, initialValues, values);
    }

    @Override
    public boolean isForgotten(String path, Set<?> storedKeys) {
        if (knewThrough >= lastChangedIn) {
            return false;
        }
        long dropped = history.getOrDefault(path + FieldHistory.DROPPED, 0L);
        String record = FieldHistory.parentOf(path);
        long becameRecord = becameRecordIn(record);
        // A new component of a former map takes up its key's value, so there only a later drop counts.
        return becameRecord == NEVER
                ? dropped > knewThrough
                        || (addedIn(path) > knewThrough && !wasMap(record, storedKeys) && !hasBeenMap(record))
                : dropped > becameRecord;
    }

    private long addedIn(String path) {
        return history.getOrDefault(path, 0L);
    }

    /**
     * Release 0.5.0 noted the components of a map that became a record as new ones. A stored record cannot have lost all of
     * its components before it gained any.
     */
    private boolean wasMap(String record, Set<?> storedKeys) {
        long firstAdded = storedKeys.stream()
                .mapToLong(key -> addedIn(record + "." + key))
                .min()
                .orElse(0);
        return firstAdded > knewThrough
                && history.entrySet().stream()
                        .noneMatch(note -> note.getKey().startsWith(record + ".")
                                && note.getValue() > knewThrough
                                && note.getValue() < firstAdded);
    }

    /** Whether a version since this state has declared no record there, and so may have shown all its keys. */
    private boolean hasBeenMap(String record) {
        return !record.isEmpty()
                && (FieldHistory.formerShapes(history, record, knewThrough).stream()
                                .anyMatch(former -> !FieldLayout.holdsRecord(former.shape()))
                        || hasBeenMap(FieldHistory.parentOf(record)));
    }

    @Override
    public boolean mayHaveOtherKeys(String path) {
        return becameRecordIn(path) != NEVER;
    }

    /** If this state holds something else at a record's path, or around it: the version that ended that shape. */
    private long becameRecordIn(String path) {
        if (path.isEmpty()) {
            return NEVER;
        }
        long own = otherShapesUntil.computeIfAbsent(
                path,
                _ -> FieldHistory.formerShapes(history, path, knewThrough).stream()
                        .findFirst()
                        .filter(former -> !layout().nestsAs(path, former.shape()))
                        .map(FieldHistory.FormerShape::until)
                        .orElse(NEVER));
        return Math.min(own, becameRecordIn(FieldHistory.parentOf(path)));
    }

    @Override
    public boolean hasOtherItems(String path) {
        return isReshaped(path)
                || history.entrySet().stream()
                        .anyMatch(note -> note.getValue() > knewThrough
                                && (note.getKey().startsWith(path + " ")
                                        || note.getKey().startsWith(path + ".")));
    }

    @Override
    public boolean isReshaped(String path) {
        return !path.isEmpty()
                && (history.getOrDefault(path + FieldHistory.RESHAPED, 0L) > knewThrough
                        || isReshaped(FieldHistory.parentOf(path)));
    }

    /** An instance for one call. A field whose initial value is sorted takes that order, which may be the class's own code. */
    final class Instance {
        final Object object;

        private final Map<Field, Order> initialOrders = new HashMap<>();
        private final Set<Field> tied = new HashSet<>();

        private Instance(Object object, InitialValues initial, Map<String, @Nullable Object> values)
                throws ReflectiveOperationException {
            this.object = object;
            Map<Field, @Nullable Object> constructed = new HashMap<>();
            for (StoredField stored : fields.values()) {
                constructed.put(stored.field, stored.field.get(object));
                if (values.containsKey(stored.field.getName())) {
                    set(stored, values.get(stored.field.getName()));
                }
            }
            for (Field field : initial.inOrderOfNeed()) {
                Order order = Order.of(constructed.get(field));
                if (order != null) {
                    initialOrders.put(field, order);
                }
                if (values.containsKey(field.getName()) && !values.containsKey(field.getName() + REORDERED)) {
                    if (order != null) {
                        sort(field, order);
                    }
                    if (initial.isReferredTo(field) && !tied.contains(field)) {
                        field.set(object, InitialValues.refill(constructed.get(field), field.get(object)));
                    }
                }
            }
        }

        /** Items that were stored without this order may tie in it. The field then stays as it was stored, and loses none. */
        private void sort(Field field, Order order) throws IllegalAccessException {
            Object value = field.get(object);
            if (value == null || (order.comparator() == null && Order.of(value) != null)) {
                return;
            }
            Object sorted = order.fill(value);
            if (sizeOf(sorted) == sizeOf(value)) {
                field.set(object, sorted);
            } else {
                tied.add(field);
            }
        }

        private static int sizeOf(Object container) {
            return container instanceof Map<?, ?> map ? map.size() : ((Collection<?>) container).size();
        }

        private void set(StoredField stored, @Nullable Object value) throws IllegalAccessException {
            try {
                Object restored = stored.conversion.fromValue(value, stored.field.getName());
                // Release 0.3.0 did not say that a field declared as a Collection held a set. One with repeats may
                // have been a list by then, and must lose none.
                boolean wasSet = value instanceof List
                        && restored instanceof List<?> items
                        && stored.field.get(object) instanceof Set
                        && new HashSet<>(items).size() == items.size();
                stored.field.set(object, wasSet ? new LinkedHashSet<>((List<?>) restored) : restored);
            } catch (IllegalArgumentException e) {
                throw new Refusal(
                        Status.FAILED, "the stored object does not fit this version's field " + e.getMessage());
            }
        }

        byte[] save() throws IllegalAccessException {
            ByteWriter out = new ByteWriter();
            for (StoredField stored : fields.values()) {
                try {
                    Values.write(
                            out.bool(true).text(stored.field.getName()),
                            stored.conversion.toValue(toStore(stored.field)));
                } catch (IllegalArgumentException e) {
                    throw blame(stored.field, e);
                }
                if (isReordered(stored.field)) {
                    Values.write(out.bool(true).text(stored.field.getName() + REORDERED), true);
                }
            }
            out.bool(false);
            return (lastChangedIn == 0 ? out : out.varint(lastChangedIn)).toArray();
        }

        /** The initial order is left out, as the constructor gives it again. */
        private @Nullable Object toStore(Field field) throws IllegalAccessException {
            Object value = field.get(object);
            Order initial = initialOrders.get(field);
            if (value == null || initial == null || !initial.equals(Order.of(value))) {
                return value;
            }
            return value instanceof Map<?, ?> map ? new LinkedHashMap<>(map) : new ArrayList<>((Collection<?>) value);
        }

        private boolean isReordered(Field field) throws IllegalAccessException {
            Object value = field.get(object);
            Order initial = initialOrders.get(field);
            return value != null && initial != null && !tied.contains(field) && !initial.equals(Order.of(value));
        }
    }

    private void add(Field field) {
        try {
            field.setAccessible(true);
            Conversion conversion = Conversion.ofField(field.getGenericType(), field.getName(), this);
            if (fields.put(field.getName(), new StoredField(field, conversion)) != null) {
                throw new IllegalArgumentException("a subclass has a field of the same name");
            }
        } catch (IllegalArgumentException e) {
            throw blame(field, e);
        }
    }

    private static IllegalArgumentException blame(Field field, IllegalArgumentException cause) {
        return new IllegalArgumentException(
                field.getDeclaringClass().getName() + "." + field.getName() + ": " + cause.getMessage(), cause);
    }
}
