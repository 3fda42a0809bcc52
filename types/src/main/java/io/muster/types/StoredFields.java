package io.muster.types;

import io.muster.client.types.Backing;
import io.muster.client.types.Boxes;
import io.muster.client.types.Conversion;
import io.muster.client.types.Order;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the fields of a deployed class into an object's state and back. A state is each field's name and value, and then
 * the last version in the {@link FieldHistory} when it was written, if there was any.
 */
final class StoredFields implements Conversion.Past {
    private record StoredField(Field field, Conversion conversion) {}

    /** A stored value does not fit the field that the message begins with. */
    static final class Misfit extends IllegalArgumentException {
        private static final long serialVersionUID = 1L;

        Misfit(String message, Throwable cause) {
            super(message, cause);
        }
    }

    interface Trial {
        /** Null if a limit has been passed, as the call then fails anyway. */
        @Nullable
        Instance restore(byte[] state) throws ReflectiveOperationException;
    }

    private static final String UNSETTLED = "a record in it would change again at later calls, as its constructor runs"
            + " for each: let a factory method make that change";

    /** After a field's name, it marks that a method has given the field another order than its initial value has. */
    private static final String REORDERED = " reordered";

    /** After a field's name, it names the order that it has borrowed, as a view or a copy of a sorted field does. */
    private static final String SORTED_LIKE = " sorted like";

    /** After a field's name, it holds the {@link Boxes} of the value before it. */
    private static final String BOXES = " boxes";

    private static final int MAX_SETTLING_STEPS = 3;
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
        for (String name : fields.keySet()) {
            if (values.remove(name + BOXES) instanceof byte[] boxes) {
                values.put(name, Boxes.put(values.get(name), new ByteReader(boxes)));
            }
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

        private final Map<Field, @Nullable Object> constructed = new HashMap<>();
        private final Map<Field, Order> initialOrders = new HashMap<>();

        /** The containers that stay as they were stored, because their items tie in their field's order. */
        private final Map<Field, Object> tied = new HashMap<>();

        private Instance(Object object, InitialValues initial, Map<String, @Nullable Object> values)
                throws ReflectiveOperationException {
            this.object = object;
            for (StoredField stored : fields.values()) {
                constructed.put(stored.field, stored.field.get(object));
                Order order = Order.of(stored.field.get(object));
                if (order != null) {
                    initialOrders.put(stored.field, order);
                }
            }
            Map<Field, List<?>> unsorted = new HashMap<>();
            for (StoredField stored : fields.values()) {
                Field field = stored.field;
                Order order = borrowedOrder(field, values);
                if (order == null && hasInitialOrder(field, values)) {
                    order = initialOrders.get(field);
                }
                Object value = values.get(field.getName());
                List<?> items = order != null && order.kind() == Order.Kind.SET
                        ? fitting(field, () -> stored.conversion.unsortedItemsOf(value))
                        : null;
                if (items != null) {
                    unsorted.put(field, items); // Only its order may say which of them are the same.
                    field.set(object, new LinkedHashSet<>(items));
                } else if (values.containsKey(field.getName())) {
                    set(stored, value, constructed.get(field));
                }
            }
            for (Field field : initial.inOrderOfNeed()) {
                if (!hasInitialOrder(field, values) || borrowedOrder(field, values) != null) {
                    continue;
                }
                Order order = initialOrders.get(field);
                if (order != null) {
                    putInOrder(field, order, unsorted.get(field), values);
                }
                if (initial.isReferredTo(field) && !tied.containsKey(field)) {
                    field.set(object, InitialValues.refill(constructed.get(field), field.get(object)));
                }
            }
            for (StoredField stored : fields.values()) {
                Order order = borrowedOrder(stored.field, values);
                if (order != null) {
                    putInOrder(stored.field, order, unsorted.get(stored.field), values);
                    tied.remove(stored.field); // Unlike an initial order, it is not tried again at the next call.
                }
            }
            // A comparator may count in a field, and the sorting above was no call's.
            for (StoredField stored : fields.values()) {
                String name = stored.field.getName();
                if (!initialOrders.isEmpty() && stored.field.getType().isPrimitive() && values.containsKey(name)) {
                    set(stored, values.get(name), null);
                }
            }
        }

        private static boolean hasInitialOrder(Field field, Map<String, @Nullable Object> values) {
            return values.containsKey(field.getName()) && !values.containsKey(field.getName() + REORDERED);
        }

        /** A later version may have no such order, or declare a type that cannot have it. */
        private @Nullable Order borrowedOrder(Field field, Map<String, @Nullable Object> values) {
            Order order = values.get(field.getName() + SORTED_LIKE) instanceof String name
                    ? ordersToLend().get(name)
                    : null;
            Object value = values.get(field.getName());
            return order != null && value != null && order.fits(field.getType()) ? order : null;
        }

        private void putInOrder(Field field, Order order, @Nullable List<?> items, Map<String, @Nullable Object> values)
                throws IllegalAccessException {
            if (items != null) {
                if (fill(field, order, items)) {
                    return;
                }
                set(
                        Objects.requireNonNull(fields.get(field.getName())),
                        values.get(field.getName()),
                        constructed.get(field));
            }
            sort(field, order);
        }

        /** Items that were stored without this order may tie in it. The field then stays as it was stored, and loses none. */
        private void sort(Field field, Order order) throws IllegalAccessException {
            Object value = field.get(object);
            if (value != null
                    && (order.comparator() != null || Order.of(value) == null)
                    && !fill(field, order, value)) {
                tied.put(field, value);
            }
        }

        /** Returns false, and leaves the field alone, if the order would not hold all of the contents. */
        private boolean fill(Field field, Order order, Object contents) throws IllegalAccessException {
            Object sorted;
            try {
                sorted = order.fill(contents);
            } catch (RuntimeException e) {
                if (hidesOrder(constructed.get(field))) {
                    return false;
                }
                throw new Misfit(field.getName() + ": sorting it threw " + e, e);
            }
            if (sizeOf(sorted) < sizeOf(contents)) {
                return false;
            }
            field.set(object, sorted);
            return true;
        }

        /** Release 0.5.0 took such a wrapper for a plain list or queue, and so stored items that its order refuses. */
        private static boolean hidesOrder(@Nullable Object initial) {
            return !(initial instanceof Set || initial instanceof Map || initial instanceof PriorityQueue);
        }

        private static int sizeOf(Object container) {
            return container instanceof Map<?, ?> map ? map.size() : ((Collection<?>) container).size();
        }

        private void set(StoredField stored, @Nullable Object value, @Nullable Object initial)
                throws IllegalAccessException {
            Object restored = fitting(stored.field, () -> stored.conversion.fromValue(value));
            // Release 0.3.0 did not say that a field declared as a Collection held a set. One with repeats may
            // have been a list by then, and must lose none.
            boolean wasSet = value instanceof List
                    && restored instanceof List<?> items
                    && initial instanceof Set
                    && new HashSet<>(items).size() == items.size();
            stored.field.set(object, wasSet ? new LinkedHashSet<>((List<?>) restored) : restored);
        }

        byte[] save() throws IllegalAccessException {
            ByteWriter out = new ByteWriter();
            for (StoredField stored : fields.values()) {
                String name = stored.field.getName();
                try {
                    Object value = stored.conversion.toValue(toStore(stored.field));
                    Values.write(out.bool(true).text(name), value);
                    byte[] boxes = Boxes.of(value);
                    if (boxes.length > 0) {
                        Values.write(out.bool(true).text(name + BOXES), boxes);
                    }
                } catch (IllegalArgumentException e) {
                    throw blame(stored.field, e);
                }
                if (isReordered(stored.field)) {
                    Values.write(out.bool(true).text(name + REORDERED), true);
                }
                String borrowed = nameOfBorrowedOrder(stored.field);
                if (borrowed != null) {
                    Values.write(out.bool(true).text(name + SORTED_LIKE), borrowed);
                }
            }
            out.bool(false);
            return (lastChangedIn == 0 ? out : out.varint(lastChangedIn)).toArray();
        }

        /** For each field in which its restored copy would not act as this instance, a sentence that names it and says why. */
        Map<Field, String> differencesOnTrial(byte[] state, Trial trial) throws ReflectiveOperationException {
            Instance restored = trial.restore(state);
            if (restored == null) {
                return Map.of();
            }
            Set<Field> remade = new LinkedHashSet<>();
            Likeness likeness = new Likeness(object, restored.object, initialContainers());
            Map<Field, String> differences = new LinkedHashMap<>();
            for (boolean ofComparators : new boolean[] {false, true}) {
                for (StoredField stored : fields.values()) {
                    long remakings = likeness.remakings();
                    String difference = difference(likeness, stored.field, restored, ofComparators);
                    if (difference != null) {
                        differences.putIfAbsent(stored.field, blame(stored.field, difference));
                    } else if (likeness.remakings() > remakings) {
                        remade.add(stored.field);
                    }
                }
            }
            remade.removeAll(differences.keySet());
            if (!remade.isEmpty()) {
                restored.unsettledOf(remade, trial).forEach(field -> differences.put(field, blame(field, UNSETTLED)));
            }
            return differences;
        }

        /** Those whose records go on changing as later calls store and restore them. Small steps may take a few to end. */
        private Set<Field> unsettledOf(Set<Field> remade, Trial trial) throws ReflectiveOperationException {
            Set<Field> unsettled = new LinkedHashSet<>(remade);
            Set<Field> settling = new HashSet<>(remade);
            Map<Field, BitSet> alwaysCollapsing = new HashMap<>();
            Instance last = this;
            for (int step = 0; step < MAX_SETTLING_STEPS && !settling.isEmpty(); step++) {
                Meter.current().beginTrial(); // The time that comparing has taken is not the accessors'.
                Instance next;
                try {
                    next = trial.restore(last.save());
                } catch (IllegalArgumentException _) {
                    break;
                }
                if (next == null) {
                    break;
                }
                for (Field field : List.copyOf(settling)) {
                    Outline before = new Outline(field.get(last.object));
                    Outline after = new Outline(field.get(next.object));
                    BitSet collapsing = before.collapsingIn(after);
                    collapsing.and(alwaysCollapsing.getOrDefault(field, collapsing));
                    alwaysCollapsing.put(field, collapsing);
                    if (collapsing.isEmpty() && before.differsOnlyByRoundingFrom(after)) {
                        unsettled.remove(field);
                    }
                    if (!unsettled.contains(field) || !before.differsLittleFrom(after)) {
                        settling.remove(field);
                    }
                }
                last = next;
            }
            return unsettled;
        }

        private @Nullable String difference(Likeness likeness, Field field, Instance restored, boolean ofComparators)
                throws IllegalAccessException {
            Object live = field.get(object);
            Object other = field.get(restored.object);
            try {
                if (ofComparators) {
                    return isTied(field) ? null : likeness.differenceOfComparators(Order.of(live), Order.of(other));
                }
                return isTied(field) ? likeness.differenceOfContents(live, other) : likeness.difference(live, other);
            } catch (IllegalArgumentException e) {
                return String.valueOf(e.getMessage());
            }
        }

        private Set<Object> initialContainers() throws IllegalAccessException {
            Set<Object> containers = Collections.newSetFromMap(new IdentityHashMap<>());
            for (Object value : constructed.values()) {
                for (Object container : Reach.from(value, InitialValues::isContainer)) {
                    for (Object level = container; level != null; level = Backing.of(level)) {
                        containers.add(level);
                    }
                }
            }
            return containers;
        }

        @SuppressWarnings("ReferenceEquality") // A container that a method put there keeps its own order.
        private boolean isTied(Field field) throws IllegalAccessException {
            return tied.containsKey(field) && tied.get(field) == field.get(object);
        }

        /** The initial order is left out, as the constructor gives it again. */
        private @Nullable Object toStore(Field field) throws IllegalAccessException {
            Object value = field.get(object);
            Order initial = initialOrders.get(field);
            if (value == null
                    || ((initial == null || !initial.equals(Order.of(value))) && nameOfBorrowedOrder(field) == null)) {
                return value;
            }
            return value instanceof Map<?, ?> map ? new LinkedHashMap<>(map) : new ArrayList<>((Collection<?>) value);
        }

        /** By name, each initial comparator in each kind of container and both directions, as in a map's descending keys. */
        private Map<String, Order> ordersToLend() {
            Map<String, Order> orders = new TreeMap<>();
            initialOrders.forEach((field, order) -> {
                for (Order.Kind kind : Order.Kind.values()) {
                    String name = field.getName() + " " + kind;
                    orders.put(name, new Order(kind, order.comparator()));
                    orders.put(name + " reversed", new Order(kind, Collections.reverseOrder(order.comparator())));
                }
            });
            return orders;
        }

        /** Null unless only code can give its order, and some field's initial value lends it. */
        private @Nullable String nameOfBorrowedOrder(Field field) throws IllegalAccessException {
            Order order = Order.of(field.get(object));
            if (order == null
                    || order.hasName()
                    || !order.fits(field.getType())
                    || order.equals(initialOrders.get(field))) {
                return null;
            }
            return ordersToLend().entrySet().stream()
                    .filter(lent -> order.equals(lent.getValue()))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(null);
        }

        private boolean isReordered(Field field) throws IllegalAccessException {
            Object value = field.get(object);
            Order initial = initialOrders.get(field);
            return value != null && initial != null && !isTied(field) && !initial.equals(Order.of(value));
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

    private static <T> @Nullable T fitting(Field field, Supplier<@Nullable T> restoring) {
        try {
            return restoring.get();
        } catch (IllegalArgumentException e) {
            throw new Misfit(field.getName() + ": " + e.getMessage(), e);
        }
    }

    private static IllegalArgumentException blame(Field field, IllegalArgumentException cause) {
        return new IllegalArgumentException(blame(field, String.valueOf(cause.getMessage())), cause);
    }

    private static String blame(Field field, String why) {
        return field.getDeclaringClass().getName() + "." + field.getName() + ": " + why;
    }
}
