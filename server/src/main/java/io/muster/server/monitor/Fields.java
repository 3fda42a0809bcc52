package io.muster.server.monitor;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A map in a node's answer, whose fields are known to be there. */
public interface Fields {
    record Of(Map<?, ?> fields) implements Fields {}

    Map<?, ?> fields();

    default long number(String field) {
        return (Long) Objects.requireNonNull(fields().get(field));
    }

    default boolean is(String field) {
        return Objects.equals(fields().get(field), true);
    }

    default String text(String field) {
        return String.valueOf(fields().get(field));
    }

    default long[] vector(String field) {
        return (long[]) Objects.requireNonNull(fields().get(field));
    }

    default List<?> list(String field) {
        return (List<?>) Objects.requireNonNull(fields().get(field));
    }

    default List<Fields> maps(String field) {
        return list(field).stream()
                .<Fields>map(item -> new Of((Map<?, ?>) item))
                .toList();
    }
}
