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
 *     outside in, and one more if they hold a record or a double
 */
record FieldLayout(Map<String, String> shapes) {
    private static final String LIST = "L";
    private static final String SET = "S";
    private static final String MAP = "M";
    private static final String RECORD = "R";

    /** Distinct values, such as 1 and 1.0, may be read as one double. */
    private static final String DOUBLE = "D";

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
            shapes.put(path, type == Double.class || type == double.class ? containers + DOUBLE : containers);
        }
    }

    List<String> pathsNotIn(FieldLayout other) {
        return shapes.keySet().stream()
                .filter(path -> !other.shapes.containsKey(path))
                .toList();
    }

    /** Whether the path is a component of one of these records, or could be. */
    boolean hasRecordAround(String path) {
        return holdsRecord(shapeOf(FieldHistory.parentOf(path)));
    }

    static boolean holdsRecord(String shape) {
        return shape.endsWith(RECORD);
    }

    static boolean isMap(String shape) {
        return shape.startsWith(MAP);
    }

    /** Whether the records at this path lie as they did in that shape. */
    boolean nestsAs(String path, String shape) {
        return nestAlike(shapeOf(path), shape);
    }

    static boolean nestAlike(String shape, String other) {
        return shape.replace(SET, LIST).equals(other.replace(SET, LIST));
    }

    boolean hasOtherContainers(String path, FieldLayout earlier) {
        return !shapeOf(path).replace(DOUBLE, "").equals(earlier.shapeOf(path).replace(DOUBLE, ""));
    }

    List<String> changedSince(FieldLayout earlier) {
        return shapes.keySet().stream()
                .filter(path ->
                        earlier.shapes.containsKey(path) && !shapeOf(path).equals(earlier.shapeOf(path)))
                .toList();
    }

    String shapeOf(String path) {
        return shapes.getOrDefault(path, "");
    }
}
