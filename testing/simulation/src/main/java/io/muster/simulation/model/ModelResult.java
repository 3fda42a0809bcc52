package io.muster.simulation.model;

import static java.util.Objects.requireNonNull;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.ByteReader;
import io.muster.protocol.NdArray;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How a call ended. An error's message is left out, since the promises say nothing of its words. */
public record ModelResult(Status status, @Nullable Object value) {
    public static final ModelResult NO_ANSWER = error(Status.NO_ANSWER);

    public static ModelResult ok(@Nullable Object value) {
        return new ModelResult(Status.OK, comparable(value));
    }

    public static ModelResult error(Status status) {
        return new ModelResult(status, null);
    }

    /** An unknown outcome, where this copy was refused and an earlier one may count. */
    public static ModelResult unknownAfter(Status refusal) {
        return new ModelResult(Status.NO_ANSWER, refusal);
    }

    /**
     * The status of what the client library threw, such that its outcome is the one that the caller was told. A named
     * arrival outlives its wait limit, so to say that it did not happen is to say that it never reached the barrier.
     */
    public static ModelResult of(MusterException failure, boolean namedArrival) {
        Status status = failure.status();
        boolean statusSaysUnknown = status.outcome() == Status.Outcome.UNKNOWN;
        if (status == Status.WAIT_LIMIT && namedArrival) {
            return error(failure instanceof DidNotHappenException ? Status.NOT_SENT : status);
        }
        if (!(failure instanceof OutcomeUnknownException unknown)) {
            return error(statusSaysUnknown ? Status.NOT_SENT : status);
        }
        return new ModelResult(
                status == Status.NO_NAMESPACE ? Status.DROPPED : statusSaysUnknown ? status : Status.NO_ANSWER,
                unknown.items().isEmpty() ? null : comparable(unknown.items().getFirst()));
    }

    public static ModelResult decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Status status = Status.of(in.u8());
        return status == Status.OK ? ok(Values.read(in)) : error(status);
    }

    public boolean isOk() {
        return status == Status.OK;
    }

    public boolean saysNamespaceIsGone() {
        return status == Status.NO_NAMESPACE || status == Status.DROPPED;
    }

    /** What a take returned, or what its error carried. */
    public @Nullable Object item() {
        return value instanceof Status ? null : value;
    }

    public long number() {
        return (Long) requireNonNull(value);
    }

    /** The value in a form whose {@code equals} compares contents. */
    static @Nullable Object comparable(@Nullable Object value) {
        return switch (value) {
            case Integer number -> (long) number;
            case long[] elements -> new Vector(elements);
            case Object array when NdArray.isArray(array) -> NdArray.from(array);
            case ExactArray exact -> exact.rounded();
            case null, default -> convertInside(value, ModelResult::comparable);
        };
    }

    /** The value in the form that {@link Values} writes. */
    public static @Nullable Object encodable(@Nullable Object value) {
        return value instanceof Vector vector ? vector.elements() : convertInside(value, ModelResult::encodable);
    }

    private static @Nullable Object convertInside(@Nullable Object value, UnaryOperator<@Nullable Object> convert) {
        if (value instanceof Map<?, ?> map) {
            Map<Object, @Nullable Object> converted = new TreeMap<>();
            map.forEach((key, element) -> converted.put(key, convert.apply(element)));
            return converted;
        }
        return value instanceof List<?> list ? list.stream().map(convert).toList() : value;
    }

    @Override
    public String toString() {
        return isOk() ? String.valueOf(value) : status.name() + (value == null ? "" : " (" + value + ")");
    }
}
