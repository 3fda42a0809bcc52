package io.muster.types;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a deploy compares of two versions of a class.
 *
 * @param shapes for each field, and each record's component as in {@code point.x}: a letter for each container from the
 *     outside in, and one more if they hold a record
 */
record FieldLayout(Map<String, String> shapes) {
    private static final String LIST = "L";
    private static final String SET = "S";
    private static final String MAP = "M";
    private static final String RECORD = "R";

    static FieldLayout of(List<Field> fields) {
        FieldLayout layout = new FieldLayout(new TreeMap<>());
        fields.forEach(field -> layout.add(field.getName(), "", field.getGenericType()));
        return layout;
    }

    static FieldLayout fromValue(Map<?, ?> shapes) {
        FieldLayout layout = new FieldLayout(new TreeMap<>());
        shapes.forEach((path, shape) -> layout.shapes.put((String) path, (String) shape));
        return layout;
    }

    private void add(String path, String containers, Type type) {
        if (type instanceof ParameterizedType container) {
            Type[] parameters = container.getActualTypeArguments();
            String collection = Set.class.isAssignableFrom((Class<?>) container.getRawType()) ? SET : LIST;
            add(path, containers + (parameters.length == 1 ? collection : MAP), parameters[parameters.length - 1]);
        } else if (type instanceof Class<?> record && record.isRecord()) {
            shapes.put(path, containers + RECORD);
            for (RecordComponent component : record.getRecordComponents()) {
                add(path + "." + component.getName(), "", component.getGenericType());
            }
        } else {
            shapes.put(path, containers);
        }
    }

    List<String> pathsNotIn(FieldLayout other) {
        return shapes.keySet().stream()
                .filter(path -> !other.shapes.containsKey(path))
                .toList();
    }

    /** Where this reads a record from what the earlier layout stored as something else. */
    List<String> newRecordsSince(FieldLayout earlier) {
        return changedSince(earlier).stream()
                .filter(path -> shapeOf(path).endsWith(RECORD))
                .filter(path -> !shapeOf(path)
                        .replace(SET, LIST)
                        .equals(earlier.shapeOf(path).replace(SET, LIST)))
                .toList();
    }

    List<String> changedSince(FieldLayout earlier) {
        return shapes.keySet().stream()
                .filter(path ->
                        earlier.shapes.containsKey(path) && !shapeOf(path).equals(earlier.shapeOf(path)))
                .toList();
    }

    private String shapeOf(String path) {
        return shapes.getOrDefault(path, "");
    }
}
