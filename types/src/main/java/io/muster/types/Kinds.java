package io.muster.types;

import io.muster.client.types.Conversion;
import io.muster.client.types.Order;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What encoding a value forgets of its lists and maps: which {@link Container} each was, and a linked map's order. From
 * version 7 a state keeps that beside the field, so the value itself is what any later declared type can read.
 *
 * <p>The bytes have a container's code for each list and map, from the outside in, and a map's values in the order of its
 * keys' text. After a linked map's code comes each of its keys' places in that order.
 */
final class Kinds implements Conversion.Containers {
    private static final class NotedList extends ArrayList<@Nullable Object> {
        private static final long serialVersionUID = 1L;

        final Container kind;

        NotedList(Container kind, Collection<?> items) {
            super(items);
            this.kind = kind;
        }
    }

    private static final class NotedMap extends LinkedHashMap<String, @Nullable Object> {
        private static final long serialVersionUID = 1L;

        final Container kind;

        NotedMap(Container kind) {
            this.kind = kind;
        }
    }

    @Override
    public Object note(Object container, Object value) {
        Container kind = Objects.requireNonNullElse(Container.of(container), Container.USUAL);
        if (kind == Container.USUAL) {
            return value;
        } else if (value instanceof Map<?, ?> entries) {
            NotedMap noted = new NotedMap(kind);
            ((Map<?, ?>) container).keySet().forEach(key -> noted.put(key.toString(), entries.get(key.toString())));
            return noted;
        }
        return new NotedList(kind, (List<?>) value);
    }

    @Override
    public byte[] notesIn(Object value) {
        return of(value);
    }

    @Override
    public Object restore(Object value, Object usual, Conversion.Slot slot) {
        Container kind = kindOf(value);
        Object contents = usual;
        if (kind == Container.LINKED_MAP && value instanceof Map<?, ?> noted && usual instanceof Map<?, ?> map) {
            contents = inOrderOf(noted, map);
        } else if (kind == Container.USUAL && slot.isInSet()) {
            kind = fixedKindOf(usual);
        }
        Object restored = kind.copyOf(contents, slot.item());
        if (slot.declared().isInstance(restored)) {
            return restored;
        } else if (slot.declared().isInstance(usual)) {
            return usual;
        }
        return (slot.declared() == HashMap.class ? Container.HASH_MAP : Container.LINKED_MAP)
                .copyOf(usual, slot.item());
    }

    /** Before version 7 a state did not say that a container was fixed, and no other may be in a set. */
    private static Container fixedKindOf(Object usual) {
        Order order = Order.of(usual);
        if (usual instanceof Map) {
            return order == null || order.comparator() == null ? Container.FIXED_MAP : Container.USUAL;
        } else if (order != null) {
            return Container.USUAL;
        }
        return usual instanceof Set ? Container.FIXED_SET : Container.FIXED_LIST_WITH_NULLS;
    }

    private static Map<?, ?> inOrderOf(Map<?, ?> noted, Map<?, ?> map) {
        Map<String, Object> keys = new HashMap<>();
        map.keySet().forEach(key -> keys.put(key.toString(), key));
        Map<@Nullable Object, @Nullable Object> ordered = new LinkedHashMap<>();
        for (Object text : noted.keySet()) {
            ordered.put(keys.get(text), map.get(keys.get(text)));
        }
        return ordered;
    }

    /** The notes in a value, or no bytes if it has none. */
    static byte[] of(@Nullable Object value) {
        ByteWriter out = new ByteWriter();
        return write(value, out) ? out.toArray() : new byte[0];
    }

    private static boolean write(@Nullable Object value, ByteWriter out) {
        if (!(value instanceof List || value instanceof Map)) {
            return false;
        }
        Container kind = kindOf(value);
        out.u8(kind.code);
        Collection<?> parts = value instanceof Map<?, ?> map ? new TreeMap<>(map).values() : (List<?>) value;
        if (kind == Container.LINKED_MAP) {
            Map<Object, Integer> places = new TreeMap<>();
            ((Map<?, ?>) value).keySet().stream().sorted().forEach(key -> places.put(key, places.size()));
            ((Map<?, ?>) value).keySet().forEach(key -> out.varint(Objects.requireNonNull(places.get(key))));
        }
        boolean hasNotes = kind != Container.USUAL;
        for (Object part : parts) {
            hasNotes |= write(part, out);
        }
        return hasNotes;
    }

    /** The value that was read back, with its notes again. */
    static @Nullable Object put(@Nullable Object value, ByteReader notes) {
        if (value instanceof List<?> items) {
            NotedList noted = new NotedList(Container.withCode(notes.u8()), items);
            noted.replaceAll(item -> put(item, notes));
            return noted;
        } else if (value instanceof Map<?, ?> map) {
            NotedMap noted = new NotedMap(Container.withCode(notes.u8()));
            List<String> keys =
                    map.keySet().stream().map(String.class::cast).sorted().toList();
            for (int i = 0; noted.kind == Container.LINKED_MAP && i < keys.size(); i++) {
                noted.put(keys.get(notes.upTo(keys.size() - 1)), null);
            }
            keys.forEach(key -> noted.put(key, put(map.get(key), notes)));
            return noted;
        }
        return value;
    }

    /** Those items, with the note that this list has. */
    static List<@Nullable Object> listLike(List<?> list, List<?> items) {
        return new NotedList(kindOf(list), items);
    }

    /** An empty map with the note that this one has. */
    static Map<String, @Nullable Object> mapLike(Map<?, ?> map) {
        return new NotedMap(kindOf(map));
    }

    private static Container kindOf(Object value) {
        return switch (value) {
            case NotedList list -> list.kind;
            case NotedMap map -> map.kind;
            default -> Container.USUAL;
        };
    }
}
