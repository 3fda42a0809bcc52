package io.muster.simulation.model;

import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

record MapModel(Map<String, Object> entries) implements Model {
    static final MapModel EMPTY = new MapModel(Map.of());

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        if (request.isRead()) {
            answers.ok(call, read(request));
            return this;
        }
        Map<String, Object> next = new TreeMap<>(entries);
        try {
            answers.ok(call, change(next, request));
        } catch (ArithmeticException e) {
            answers.fail(call, Status.OVERFLOW);
            return this;
        } catch (Vector.OtherLength e) {
            answers.fail(call, Status.BAD_ARGUMENT);
            return this;
        }
        return new MapModel(next);
    }

    private @Nullable Object read(ModelRequest request) {
        return switch (request.method()) {
            case "get" -> entries.get(request.text(0));
            case "size" -> entries.size();
            case "all" -> entries;
            default -> throw Model.notModelled(request);
        };
    }

    private static @Nullable Object change(Map<String, Object> map, ModelRequest request) {
        return switch (request.method()) {
            case "put" -> map.put(request.text(0), request.argument(1));
            case "put-if-absent" -> map.putIfAbsent(request.text(0), request.argument(1));
            case "remove" -> map.remove(request.text(0));
            case "set" -> map.put(request.text(0), request.argument(1)) == null;
            case "compare-and-set" -> {
                boolean matches = Objects.equals(
                        map.get(request.text(0)), request.arguments().get(1));
                if (matches) {
                    map.compute(request.text(0), (_, _) -> request.arguments().get(2));
                }
                yield matches;
            }
            case "merge-and-get" -> merge(map, request.text(0), request.argument(1), operator(request, 2));
            case "merge" -> {
                merge(map, request.text(0), request.argument(1), operator(request, 2));
                yield null;
            }
            case "merge-all" -> {
                ((Map<?, ?>) request.argument(0))
                        .forEach((key, value) -> merge(map, (String) key, value, operator(request, 1)));
                yield null;
            }
            default -> throw Model.notModelled(request);
        };
    }

    private static Object merge(Map<String, Object> map, String key, Object value, String op) {
        LongBinaryOperator operator = switch (op) {
            case "min" -> Math::min;
            case "max" -> Math::max;
            default -> Math::addExact;
        };
        return map.merge(
                key, value instanceof SparseDoubles ? ExactArray.of(value) : value, (old, added) -> switch (old) {
                    case Vector vector -> vector.combine((Vector) added, operator);
                    case Long number -> operator.applyAsLong(number, (Long) added);
                    default -> ExactArray.of(old).merge(ExactArray.of(added), op);
                });
    }

    private static String operator(ModelRequest request, int index) {
        return request.arguments().size() > index ? request.text(index) : "sum";
    }
}
