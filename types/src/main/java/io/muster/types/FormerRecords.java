package io.muster.types;

import io.muster.types.FieldHistory.FormerShape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes dropped components out of one stored state, wherever no record is declared any longer that would leave them out. A
 * {@code Map} or an {@code Object} there would show them as keys.
 */
final class FormerRecords {
    private final Map<String, Long> history;
    private final FieldLayout layout;
    private final long writtenIn;
    private final Map<String, List<FormerShape>> formerShapes = new HashMap<>();

    FormerRecords(Map<String, Long> history, FieldLayout layout, long writtenIn) {
        this.history = history;
        this.layout = layout;
        this.writtenIn = writtenIn;
    }

    @Nullable
    Object prune(String path, @Nullable Object value) {
        List<FormerShape> shapes = shapesOf(path);
        FormerShape record = shapes.stream()
                .filter(former -> FieldLayout.holdsRecord(former.shape()))
                .findFirst()
                .orElseGet(() -> new FormerShape(layout.shapeOf(path), Long.MAX_VALUE));
        if (!FieldLayout.holdsRecord(record.shape())) {
            return value;
        }
        long until = shapes.stream()
                .filter(former -> FieldLayout.nestAlike(former.shape(), record.shape()))
                .mapToLong(FormerShape::until)
                .max()
                .orElse(Long.MAX_VALUE);
        boolean isFormer = !layout.nestsAs(path, record.shape());
        return changeRecords(record.shape(), value, stored -> {
            Map<String, @Nullable Object> kept =
                    changeValues(stored, (name, component) -> prune(path + "." + name, component));
            kept.keySet().removeIf(name -> isFormer && wasDropped(path + "." + name, until));
            return kept;
        });
    }

    private boolean wasDropped(String component, long until) {
        long version = history.getOrDefault(component + FieldHistory.DROPPED, 0L);
        return version > writtenIn && version < until;
    }

    private List<FormerShape> shapesOf(String path) {
        return formerShapes.computeIfAbsent(path, _ -> FieldHistory.formerShapes(history, path, writtenIn));
    }

    /** A container's kind or order is stored around it: a list's in a map, and a map's in a list. */
    private static @Nullable Object changeRecords(
            String shape, @Nullable Object value, Function<Map<?, ?>, Object> change) {
        if (shape.length() == 1) {
            return value instanceof Map<?, ?> record ? change.apply(record) : value;
        }
        String inner = FieldLayout.isMap(shape) == value instanceof Map ? shape.substring(1) : shape;
        return switch (value) {
            case Map<?, ?> map -> changeValues(map, (_, item) -> changeRecords(inner, item, change));
            case List<?> list ->
                Kinds.listLike(
                        list,
                        list.stream()
                                .map(item -> changeRecords(inner, item, change))
                                .toList());
            case null, default -> value;
        };
    }

    private static Map<String, @Nullable Object> changeValues(
            Map<?, ?> map, BiFunction<String, @Nullable Object, @Nullable Object> change) {
        Map<String, @Nullable Object> changed = Kinds.mapLike(map);
        map.forEach((key, value) -> changed.put((String) key, change.apply((String) key, value)));
        return changed;
    }
}
