package io.muster.types;

import io.muster.client.types.Backing;
import io.muster.client.types.Order;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.stream.Stream;

/**
 * What a collection or map will do with later items, whatever wraps it.
 *
 * @param isOrdered whether it is a collection that promises the order of its items
 */
record ContainerKind(String name, boolean isOrdered) {
    private static final ContainerKind LIST = new ContainerKind("a list", true);
    private static final ContainerKind STACK = new ContainerKind("a stack", true);
    private static final ContainerKind SET = new ContainerKind("a set", false);
    private static final ContainerKind LINKED_SET = new ContainerKind("a linked set", true);
    private static final ContainerKind MAP = new ContainerKind("a map", false);

    private static final Class<?> SET_FROM_MAP =
            Collections.newSetFromMap(new HashMap<>()).getClass();
    private static final Class<?> REVERSED_SET =
            new LinkedHashSet<>().reversed().getClass();

    private static final ClassValue<Boolean> HAS_OWN_CODE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type.getClassLoader() != null
                    && (Stream.<Member>concat(
                                            Arrays.stream(type.getDeclaredMethods()),
                                            Arrays.stream(type.getDeclaredFields()))
                                    .anyMatch(member -> !member.isSynthetic())
                            || get(type.getSuperclass()));
        }
    };

    /** Throws {@link IllegalArgumentException} if it does more than a container that is restored can. */
    static ContainerKind of(Object wrapped) throws IllegalAccessException {
        Object container = Backing.unwrap(wrapped);
        for (Object level = container; level != null; level = Backing.of(level)) {
            if (HAS_OWN_CODE.get(level.getClass())) {
                throw new IllegalArgumentException(
                        level.getClass().getName() + " cannot be stored: use one of the JDK's collections");
            }
        }
        Order order = Order.of(container);
        if (order != null) {
            return sortedBy(order);
        } else if (container instanceof Map) {
            return MAP;
        } else if (container instanceof Set<?> set) {
            return ofSet(set);
        }
        return Order.isStack(container) ? STACK : LIST;
    }

    /** The manual gives an order to a set or map that has none. */
    boolean mayComeBackAs(ContainerKind other) {
        return equals(other)
                || (equals(SET) && other.equals(LINKED_SET))
                || (equals(MAP) && other.equals(sortedBy(new Order(Order.Kind.MAP, null))));
    }

    private static ContainerKind sortedBy(Order order) {
        String holder = switch (order.kind()) {
            case SET -> "a set";
            case QUEUE -> "a queue";
            case MAP -> "a map";
        };
        String by = order.comparator() == null
                ? " in natural order"
                : order.comparator().equals(Collections.reverseOrder()) ? " in reverse order" : " with a comparator";
        return new ContainerKind(holder + by, order.kind() != Order.Kind.MAP);
    }

    private static ContainerKind ofSet(Set<?> set) throws IllegalAccessException {
        Object backing = Backing.of(set);
        if (REVERSED_SET.isInstance(set)) {
            return new ContainerKind("a reversed view of a set", true);
        } else if (backing != null && SET_FROM_MAP.isInstance(set) && isInAccessOrder(Backing.unwrap(backing))) {
            return new ContainerKind("a set in order of access", true);
        }
        return set instanceof SequencedSet || set.spliterator().hasCharacteristics(Spliterator.ORDERED)
                ? LINKED_SET
                : SET;
    }

    private static boolean isInAccessOrder(Object map) throws IllegalAccessException {
        for (Field field : Reach.fieldsOf(map)) {
            if (field.getDeclaringClass() == LinkedHashMap.class
                    && field.getName().equals("accessOrder")) {
                return field.getBoolean(map);
            }
        }
        return false;
    }
}
