package io.muster.server.text;

import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The values that JSON lacks, as objects whose key begins with a dollar sign, so that none passes for another. */
final class TaggedJson {
    private static final String BYTES = "$bytes";
    private static final String DOUBLE = "$double";
    private static final String SPARSE = "$sparse";

    /** Around a map that would otherwise be taken for one of these. */
    private static final String MAP = "$map";

    /** Around a list that would otherwise be taken for a vector. */
    private static final String LIST = "$list";

    private static final List<String> TAGS = List.of(BYTES, DOUBLE, SPARSE, MAP, LIST);

    private TaggedJson() {}

    /** For programs that read JSON, to which a vector and a list of numbers are the same. */
    static @Nullable Object write(@Nullable Object value) {
        return write(value, TaggedJson::write);
    }

    /** So that {@link #read} gives the same value. */
    static @Nullable Object writeExactly(@Nullable Object value) {
        if (value instanceof List<?> list && isVector(list)) {
            return Map.of(LIST, list.stream().map(TaggedJson::write).toList());
        } else if ((value instanceof long[] || value instanceof double[]) && Array.getLength(value) == 0) {
            return ArrayText.toJson(NdArray.from(value));
        }
        return write(value, TaggedJson::writeExactly);
    }

    private static @Nullable Object write(@Nullable Object value, UnaryOperator<@Nullable Object> writeItem) {
        return switch (value) {
            case null -> null;
            case long[] _ -> value;
            case double[] doubles when Arrays.stream(doubles).allMatch(Double::isFinite) -> value;
            case Double number when !Double.isFinite(number) -> Map.of(DOUBLE, number.toString());
            case byte[] bytes -> Map.of(BYTES, Base64.getEncoder().encodeToString(bytes));
            case SparseLongs _, SparseDoubles _ ->
                Map.of(SPARSE, ValueText.format(value).substring(ValueText.SPARSE_PREFIX.length()));
            case List<?> list -> list.stream().map(writeItem).toList();
            case Map<?, ?> map when isTagged(map) -> Map.of(MAP, mapItems(map, writeItem));
            case Map<?, ?> map -> mapItems(map, writeItem);
            default -> NdArray.isArray(value) ? ArrayText.toJson(NdArray.from(value)) : value;
        };
    }

    /** Also makes vectors of lists of numbers. */
    static @Nullable Object read(@Nullable Object parsed) {
        if (parsed instanceof Map<?, ?> map) {
            return isTagged(map) ? readTagged(map) : mapItems(map, TaggedJson::read);
        } else if (parsed instanceof List<?> list) {
            return isVector(list)
                    ? ValueText.vector(() -> list.stream().map(Number.class::cast))
                    : list.stream().map(TaggedJson::read).toList();
        }
        return parsed;
    }

    private static boolean isVector(List<?> list) {
        return !list.isEmpty() && list.stream().allMatch(Number.class::isInstance);
    }

    private static boolean isTagged(Map<?, ?> map) {
        return ArrayText.isArray(map) || (map.size() == 1 && TAGS.stream().anyMatch(map::containsKey));
    }

    private static Object readTagged(Map<?, ?> map) {
        if (ArrayText.isArray(map)) {
            return ArrayText.parse(map);
        } else if (map.get(BYTES) instanceof String text) {
            return Base64.getDecoder().decode(text);
        } else if (map.get(DOUBLE) instanceof String text && ValueText.isNumber(text)) {
            return ValueText.number(text).doubleValue();
        } else if (map.get(SPARSE) instanceof String text) {
            return ValueText.sparse(text);
        } else if (map.get(LIST) instanceof List<?> list) {
            return list.stream().map(TaggedJson::read).toList();
        } else if (map.get(MAP) instanceof Map<?, ?> inner) {
            return mapItems(inner, TaggedJson::read);
        }
        throw new IllegalArgumentException("in JSON, " + map.keySet() + " stands for a value, and this is not one."
                + " For a map with that key, write {\"" + MAP + "\": ...}");
    }

    private static Map<Object, @Nullable Object> mapItems(Map<?, ?> map, UnaryOperator<@Nullable Object> convert) {
        Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
        map.forEach((key, item) -> converted.put(key, convert.apply(item)));
        return converted;
    }
}
