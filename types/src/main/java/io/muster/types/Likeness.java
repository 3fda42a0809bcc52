package io.muster.types;

import io.muster.client.types.Backing;
import io.muster.client.types.Order;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares the values of a live instance with those that were restored from its state. It goes by structure, and never
 * asks the deployed code's {@code equals}. What that code does by itself is no difference: a record's {@link Remaking}, a
 * comparator's cache, or the order that it gives to ties. Each difference is the end of a sentence about a field.
 */
final class Likeness {
    private static final Pattern UNCHANGEABLE = Pattern.compile(
            "java\\.util\\.(ImmutableCollections\\$|Collections\\$(Unmodifiable|Singleton|Empty|Copies)).*");

    /** For each restored container, the live one for which it stands. */
    private final IdentityHashMap<Object, Object> originals = new IdentityHashMap<>();

    private final Remaking remaking = new Remaking();
    private final Object liveInstance;

    /** The containers that the constructor gave to the live instance's fields. */
    private final Set<Object> initial;

    private boolean isInComparator;
    private Set<Object> stored = Set.of();

    Likeness(Object liveInstance, Object restoredInstance, Set<Object> initial) {
        this.liveInstance = liveInstance;
        this.initial = initial;
        originals.put(restoredInstance, liveInstance);
    }

    /** Null if there is none. */
    @Nullable
    String difference(@Nullable Object live, @Nullable Object restored) throws IllegalAccessException {
        if (live == null || restored == null) {
            return live == null && restored == null ? null : changed(live, restored);
        } else if (isPlain(live)) {
            return live.equals(restored) ? null : changed(live, restored);
        }
        boolean isContainer = live instanceof Collection || live instanceof Map;
        if (isInComparator) {
            Object original = originals.get(restored);
            if (isSame(live, restored) || isSame(live, original)) {
                return null;
            } else if (original != null || (stored.contains(live) && !isUnchangeable(live))) {
                return "would read another container";
            }
            originals.put(restored, live);
        } else if (isContainer || live.getClass().isArray()) {
            originals.put(restored, live);
        }
        if (isContainer) {
            return differenceOfContainers(live, restored);
        } else if (live.getClass() != restored.getClass()) {
            return changed(live, restored);
        } else if (live instanceof Object[] items) {
            return differenceInOrder(Arrays.asList(items), Arrays.asList((Object[]) restored));
        } else if (live.getClass().isArray()) {
            return Objects.deepEquals(live, restored) ? null : "an array would come back with other elements";
        }
        for (Field field : Reach.fieldsOf(live)) {
            if (isInComparator && !isItem(live) && !readsFields(field.get(live))) {
                continue;
            }
            String difference = difference(field.get(live), field.get(restored));
            if (difference != null && !isInComparator && live instanceof Record record) {
                // Its constructor may have changed the live value in place.
                difference = remaking.changedIn(record).contains(field)
                        ? null
                        : difference(field.get(live), field.get(restored));
            }
            if (difference != null) {
                return live instanceof Record ? "in " + field.getName() + ", " + difference : difference;
            }
        }
        return null;
    }

    /** For a container that may come back in any order. */
    @Nullable
    String differenceOfContents(Object live, Object restored) throws IllegalAccessException {
        if (live instanceof Map<?, ?> map) {
            return differenceOfEntries(map, (Map<?, ?>) restored);
        }
        return differenceInAnyOrder((Collection<?>) live, (Collection<?>) restored);
    }

    /** Call it after all fields have been compared, as a comparator must read the very containers that they hold. */
    @Nullable
    String differenceOfComparators(@Nullable Order live, @Nullable Order restored) throws IllegalAccessException {
        if (live == null || restored == null || live.comparator() == null) {
            return null;
        }
        if (!isInComparator) {
            isInComparator = true;
            stored = Collections.newSetFromMap(new IdentityHashMap<>());
            stored.addAll(originals.values());
        }
        return difference(live.comparator(), restored.comparator()) == null
                ? null
                : "its comparator reads something that would not come back with it: let it read only fields, through"
                        + " `this`, or containers that they always hold";
    }

    /** How often a record has differed so far. What {@link Remaking} excuses once may go on at every call. */
    long remakings() {
        return remaking.timesAsked();
    }

    static boolean isPlain(Object value) {
        return value instanceof String || value instanceof Number || value instanceof Boolean || value instanceof Enum;
    }

    private static boolean isItem(Object value) {
        return value instanceof Record && !(value instanceof Comparator);
    }

    /** Whatever else a comparator holds is its own, and the constructor gives it again. */
    private boolean readsFields(@Nullable Object part) throws IllegalAccessException {
        for (Object found :
                Reach.from(part, value -> isSame(value, liveInstance) || InitialValues.isContainer(value))) {
            for (Object level = found; level != null; level = Backing.of(level)) {
                if (isSame(level, liveInstance) || initial.contains(level) || stored.contains(level)) {
                    return true;
                }
            }
        }
        return false;
    }

    private @Nullable String differenceOfContainers(Object live, Object restored) throws IllegalAccessException {
        ContainerKind kind = ContainerKind.of(live);
        if (!kind.mayComeBackAs(ContainerKind.of(restored))) {
            return kind.name() + " would come back as "
                    + ContainerKind.of(restored).name();
        }
        return kind.isOrdered()
                ? differenceInOrder((Collection<?>) live, (Collection<?>) restored)
                : differenceOfContents(live, restored);
    }

    private @Nullable String differenceInOrder(Collection<?> live, Collection<?> restored)
            throws IllegalAccessException {
        if (live.size() != restored.size()) {
            return lost(live.size(), restored.size());
        }
        Iterator<?> others = restored.iterator();
        boolean hasSameItems = false;
        for (Object item : live) {
            Object other = others.next();
            String difference = difference(item, other);
            if (difference == null) {
                continue;
            }
            hasSameItems = hasSameItems || differenceInAnyOrder(live, restored) == null;
            if (!hasSameItems) {
                return difference;
            } else if (!tie(Order.of(live), item, other)) {
                return "its items would come back in another order: take an item out before you change what sorts it";
            }
        }
        return null;
    }

    /** A comparator that never gives 0, as {@code a > b ? 1 : -1}, says the same of a tie both ways, and so swaps it. */
    @SuppressWarnings("unchecked") // They are the items of a sorted container.
    private static boolean tie(@Nullable Order order, @Nullable Object one, @Nullable Object other) {
        if (order == null) {
            return false;
        }
        Comparator<Object> by =
                Objects.requireNonNullElse(order.comparator(), (a, b) -> ((Comparable<Object>) a).compareTo(b));
        Meter.current().beginTrial(); // The time that comparing has taken is not the comparator's.
        try {
            return Integer.signum(by.compare(one, other)) == Integer.signum(by.compare(other, one));
        } catch (RuntimeException _) {
            return false;
        }
    }

    private @Nullable String differenceInAnyOrder(Collection<?> live, Collection<?> restored)
            throws IllegalAccessException {
        if (live.size() != restored.size()) {
            return lost(live.size(), restored.size());
        }
        Map<Long, List<@Nullable Object>> unmatched = new HashMap<>();
        for (Object item : restored) {
            unmatched.computeIfAbsent(hash(item), _ -> new ArrayList<>(1)).add(item);
        }
        for (Object item : live) {
            String difference = match(item, unmatched);
            if (difference != null) {
                // As above, a constructor may change it in place.
                difference = remaking.changesAnythingIn(item) ? null : match(item, unmatched);
            }
            if (difference != null) {
                return difference;
            }
        }
        return null;
    }

    /** Takes out an item that is like it, or else says how they differ. */
    private @Nullable String match(@Nullable Object item, Map<Long, List<@Nullable Object>> unmatched)
            throws IllegalAccessException {
        List<@Nullable Object> candidates = unmatched.getOrDefault(hash(item), List.of());
        String difference = "an item would come back changed";
        for (int i = candidates.size() - 1; i >= 0 && difference != null; i--) {
            difference = difference(item, candidates.get(i));
            if (difference == null) {
                candidates.remove(i);
            }
        }
        return difference;
    }

    private @Nullable String differenceOfEntries(Map<?, ?> live, Map<?, ?> restored) throws IllegalAccessException {
        if (live.size() != restored.size()) {
            return lost(live.size(), restored.size());
        }
        Order order = Order.of(live);
        boolean areSorted = order != null && order.comparator() != null;
        String difference = areSorted ? differenceInOrder(live.keySet(), restored.keySet()) : null;
        Map<?, ?> others = new HashMap<>(restored);
        for (Map.Entry<?, ?> entry : live.entrySet()) {
            if (difference != null) {
                break;
            }
            difference = others.containsKey(entry.getKey())
                    ? difference(entry.getValue(), others.get(entry.getKey()))
                    : "a key would come back changed";
        }
        return difference;
    }

    /** The same for values that are alike, whatever a set's order. The JDK's collide for plain data, as {@code x << 32 | x}. */
    static long hash(@Nullable Object value) throws IllegalAccessException {
        long hash = 0;
        if (value instanceof Map<?, ?> map) {
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                hash += mix(31 * hash(entry.getKey()) + hash(entry.getValue()));
            }
        } else if (value instanceof Collection<?> items) {
            boolean isSet = Backing.unwrap(items) instanceof Set;
            for (Object item : items) {
                hash = (isSet ? hash : 31 * hash) + mix(hash(item));
            }
        } else if (value instanceof Record) {
            for (Field field : Reach.fieldsOf(value)) {
                hash = mix(hash + hash(field.get(value)));
            }
        } else if (value instanceof Long whole) {
            hash = whole;
        } else if (value instanceof Double fraction) {
            hash = Double.doubleToLongBits(fraction);
        } else if (value instanceof String text) {
            for (int i = 0; i < text.length(); i++) {
                hash = mix(hash + text.charAt(i));
            }
        } else if (value != null && value.getClass().isArray()) {
            for (int i = 0; i < Array.getLength(value); i++) {
                hash = mix(hash + hash(Array.get(value, i)));
            }
        } else {
            hash = Objects.hashCode(value);
        }
        return hash;
    }

    static long mix(long hash) {
        long spread = (hash + 1) * 0x9E3779B97F4A7C15L;
        return spread ^ (spread >>> 29);
    }

    @SuppressWarnings("ReferenceEquality")
    static boolean isSame(@Nullable Object one, @Nullable Object other) {
        return one == other;
    }

    private static boolean isUnchangeable(Object container) {
        return UNCHANGEABLE.matcher(container.getClass().getName()).matches();
    }

    private static String lost(int live, int restored) {
        return live + " items would come back as " + restored + ", as some are equal or tie in its order";
    }

    private static String changed(@Nullable Object live, @Nullable Object restored) {
        return describe(live) + " would come back as " + describe(restored);
    }

    private static String describe(@Nullable Object value) {
        if (value == null) {
            return "null";
        }
        String type = value.getClass().getSimpleName();
        return value instanceof Number || value instanceof String ? "the " + type + " " + value : "a " + type;
    }
}
