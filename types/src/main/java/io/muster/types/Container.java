package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The containers that a state can hold, and how each is made again. States hold these codes. */
@SuppressWarnings("JdkObsolete") // A LinkedList comes back as one.
enum Container {
    /** One that its declared type and the marks in its value give back. */
    USUAL(0),
    LINKED_LIST(1),
    ARRAY_DEQUE(2),
    FIXED_LIST(3),
    /** What {@code Stream.toList} gives. */
    FIXED_LIST_WITH_NULLS(4),
    HASH_SET(5),
    ENUM_SET(6),
    FIXED_SET(7),
    HASH_MAP(8),
    LINKED_MAP(9),
    FIXED_MAP(10),
    /** A sorted one that was given {@code Comparator.naturalOrder()}, and shows that in place of null. */
    WITH_NATURAL_COMPARATOR(11);

    static final String CHOICES = "an ArrayList, LinkedList, ArrayDeque, PriorityQueue, HashSet, LinkedHashSet,"
            + " TreeSet, EnumSet, HashMap, LinkedHashMap or TreeMap, or use List.copyOf, Set.copyOf or Map.copyOf";

    private static final Map<Class<?>, Container> BY_CLASS = Map.ofEntries(
            Map.entry(ArrayList.class, USUAL),
            Map.entry(LinkedHashSet.class, USUAL),
            Map.entry(TreeSet.class, USUAL),
            Map.entry(PriorityQueue.class, USUAL),
            Map.entry(TreeMap.class, USUAL),
            Map.entry(LinkedList.class, LINKED_LIST),
            Map.entry(ArrayDeque.class, ARRAY_DEQUE),
            Map.entry(HashSet.class, HASH_SET),
            Map.entry(SteadyHashSet.class, HASH_SET),
            Map.entry(HashSetOfRelease7.class, HASH_SET),
            Map.entry(HashMap.class, HASH_MAP),
            Map.entry(LinkedHashMap.class, LINKED_MAP),
            Map.entry(List.of().getClass(), FIXED_LIST),
            Map.entry(List.of(1).getClass(), FIXED_LIST),
            Map.entry(Set.of().getClass(), FIXED_SET),
            Map.entry(Set.of(1).getClass(), FIXED_SET),
            Map.entry(Map.of().getClass(), FIXED_MAP),
            Map.entry(Map.of(1, 1).getClass(), FIXED_MAP));

    /** {@code Set.of} has another order in each JVM, so replicas would differ over a loop. */
    private static final class SteadySet extends LinkedHashSet<@Nullable Object> {
        private static final long serialVersionUID = 1L;

        SteadySet(Collection<?> items) {
            super(items);
        }

        @Override
        public boolean contains(@Nullable Object item) {
            return super.contains(Objects.requireNonNull(item));
        }
    }

    /** Likewise for {@code Map.of}. */
    private static final class SteadyMap extends LinkedHashMap<Object, @Nullable Object> {
        private static final long serialVersionUID = 1L;

        SteadyMap(Map<?, ?> entries) {
            super(entries);
        }

        @Override
        public @Nullable Object get(@Nullable Object key) {
            return super.get(Objects.requireNonNull(key));
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return super.containsKey(Objects.requireNonNull(key));
        }

        @Override
        public @Nullable Object getOrDefault(@Nullable Object key, @Nullable Object otherwise) {
            return super.getOrDefault(Release7.isImitated() ? key : Objects.requireNonNull(key), otherwise);
        }

        @Override
        public boolean containsValue(@Nullable Object value) {
            return super.containsValue(Release7.isImitated() ? value : Objects.requireNonNull(value));
        }
    }

    /** Unlike a {@link SteadyHashSet}, it is a {@code SequencedSet}. */
    private static final class HashSetOfRelease7 extends LinkedHashSet<@Nullable Object> {
        private static final long serialVersionUID = 1L;

        HashSetOfRelease7(Collection<?> items) {
            super(items);
        }

        @Override
        public Spliterator<@Nullable Object> spliterator() {
            return Spliterators.spliterator(this, Spliterator.DISTINCT);
        }
    }

    final int code;

    Container(int code) {
        this.code = code;
    }

    /** Null for anything else, such as a view or a subclass. */
    static @Nullable Container of(Object value) {
        Container listed = BY_CLASS.get(value.getClass());
        if (listed == null) {
            return value instanceof EnumSet ? ENUM_SET : ofWrapped(Internals.wrappedBy(value));
        }
        return switch (value) {
            case TreeSet<?> set when Internals.mapOf(set).getClass() != TreeMap.class -> null;
            case TreeSet<?> set when isNatural(set.comparator()) -> WITH_NATURAL_COMPARATOR;
            case TreeMap<?, ?> map when isNatural(map.comparator()) -> WITH_NATURAL_COMPARATOR;
            case PriorityQueue<?> queue when isNatural(queue.comparator()) -> WITH_NATURAL_COMPARATOR;
            case LinkedHashMap<?, ?> map when Internals.isInAccessOrder(map) -> null;
            case List<?> list when listed == FIXED_LIST && takesNulls(list) -> FIXED_LIST_WITH_NULLS;
            default -> listed;
        };
    }

    private static boolean isNatural(@Nullable Comparator<?> comparator) {
        return Comparator.naturalOrder().equals(comparator) && !Release7.isImitated();
    }

    private static @Nullable Container ofWrapped(@Nullable Object wrapped) {
        return wrapped instanceof SteadySet ? FIXED_SET : wrapped instanceof SteadyMap ? FIXED_MAP : null;
    }

    @SuppressWarnings("ReferenceEquality") // Only a list that refuses nulls is its own copy.
    private static boolean takesNulls(List<?> fixed) {
        return fixed.stream().anyMatch(Objects::isNull) || List.copyOf(fixed) != fixed;
    }

    static Container withCode(int code) {
        for (Container container : values()) {
            if (container.code == code) {
                return container;
            }
        }
        throw new IllegalArgumentException("no container has the code " + code);
    }

    boolean isFixed() {
        return this == FIXED_LIST || this == FIXED_LIST_WITH_NULLS || this == FIXED_SET || this == FIXED_MAP;
    }

    /**
     * One of this kind with the usual one's contents, in their order. It is the usual one itself if that is of another
     * family, as when a later version declares a set for a list.
     */
    Object copyOf(Object usual, Type item) {
        if (this == WITH_NATURAL_COMPARATOR) {
            return withNaturalComparator(usual);
        }
        return switch (usual) {
            case Map<?, ?> map ->
                switch (this) {
                    case HASH_MAP -> new HashMap<>(map);
                    case LINKED_MAP -> new LinkedHashMap<>(map);
                    case FIXED_MAP -> Collections.unmodifiableMap(new SteadyMap(map));
                    default -> map;
                };
            case Set<?> set ->
                switch (this) {
                    case HASH_SET ->
                        set.stream().allMatch(Container::hashesAlikeEverywhere)
                                ? new HashSet<>(set)
                                : Release7.isImitated() ? new HashSetOfRelease7(set) : new SteadyHashSet(set);
                    case ENUM_SET -> enumSetOf(set, item);
                    case FIXED_SET -> Collections.unmodifiableSet(new SteadySet(set));
                    default -> set;
                };
            case Collection<?> items ->
                switch (this) {
                    case LINKED_LIST -> new LinkedList<>(items);
                    case ARRAY_DEQUE -> new ArrayDeque<>(items);
                    case FIXED_LIST -> List.copyOf(items);
                    case FIXED_LIST_WITH_NULLS -> items.stream().toList();
                    default -> items;
                };
            default -> usual;
        };
    }

    @SuppressWarnings("unchecked") // It has sorted its items in that order.
    private static Object withNaturalComparator(Object usual) {
        Order order = Order.of(usual);
        return order == null || order.comparator() != null || usual instanceof EnumSet
                ? usual
                : new Order(order.kind(), (Comparator<Object>) (Comparator<?>) Comparator.naturalOrder()).fill(usual);
    }

    /** An enum's hash code differs between JVMs, and Java does not say what a record's is. */
    private static boolean hashesAlikeEverywhere(@Nullable Object item) {
        return item == null || item instanceof String || item instanceof Number || item instanceof Boolean;
    }

    @SuppressWarnings({"unchecked", "rawtypes"}) // The items were converted to that enum.
    private static Set<?> enumSetOf(Set<?> items, Type item) {
        if (!(item instanceof Class<?> type && type.isEnum())) {
            return items;
        }
        Set<Object> set = EnumSet.noneOf((Class) type);
        set.addAll(items);
        return set;
    }
}
