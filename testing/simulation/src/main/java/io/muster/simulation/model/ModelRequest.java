package io.muster.simulation.model;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.CallHeader;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a caller asks of an object. Numbers are longs and vectors are {@link Vector}s, so that requests compare. */
public record ModelRequest(
        String type, String name, String method, List<@Nullable Object> arguments, long waitLimitMillis) {
    private static final Set<String> READS = Set.of("get", "size", "all", "count", "status", "peek", "find");

    private static final Set<String> WAITS = Set.of("take", "watch", "reduce", "allgather", "total");

    public static ModelRequest of(String type, String name, String method, @Nullable Object... arguments) {
        return new ModelRequest(
                type,
                name,
                method,
                Arrays.stream(arguments).map(ModelResult::comparable).toList(),
                CallHeader.NO_WAIT_LIMIT);
    }

    /** The read that shows most of an object's state. */
    public static ModelRequest lookAt(String type, String name) {
        return of(
                type,
                name,
                switch (type) {
                    case "map" -> "all";
                    case "latch" -> "count";
                    case "barrier", "allreduce" -> "status";
                    case "queue" -> "size";
                    default -> "get";
                });
    }

    public ModelRequest withWaitLimit(long millis) {
        return new ModelRequest(type, name, method, arguments, millis);
    }

    public boolean isRead() {
        return READS.contains(method);
    }

    public boolean isWait() {
        return method.startsWith("await") || WAITS.contains(method);
    }

    public boolean isTake() {
        return type.equals("queue") && (method.equals("take") || method.equals("poll"));
    }

    /** Whether a caller that gives it up simply makes it again, and must then be answered from the present state. */
    public boolean isRepeatableWait() {
        return isWait()
                && (isNamedArrival()
                        || method.equals("await-round")
                        || method.equals("total")
                        || method.equals("watch")
                        || type.equals("latch")
                        || type.equals("value"));
    }

    /** All that others can notice of this request, or null for nothing. Leaving out its waiting keeps a search small. */
    public @Nullable ModelRequest lastingEffect() {
        if (isWait() && isNamedArrival()) {
            return new ModelRequest(
                    type,
                    name,
                    type.equals("allreduce") ? "contribute" : "arrive",
                    arguments,
                    CallHeader.NO_WAIT_LIMIT);
        }
        return isRead() || isRepeatableWait() ? null : this;
    }

    public boolean isContribution() {
        return type.equals("allreduce") && arguments.size() > 3;
    }

    /** What an allreduce hears if the log refuses this contribution for want of room. */
    public ModelRequest noticeOfRefusal() {
        return new ModelRequest(type, name, "refused", arguments, CallHeader.NO_WAIT_LIMIT);
    }

    public boolean hasWaitLimit() {
        return waitLimitMillis != CallHeader.NO_WAIT_LIMIT;
    }

    /** Whether this is an arrival at a barrier or an allreduce that names its party and round. */
    public boolean isNamedArrival() {
        return method.equals("reduce")
                || method.equals("allgather")
                || (type.equals("barrier") && arguments.size() == 3);
    }

    Object argument(int index) {
        return requireNonNull(arguments.get(index));
    }

    public long number(int index) {
        return (Long) argument(index);
    }

    String text(int index) {
        return (String) argument(index);
    }

    @Override
    public String toString() {
        return type + " " + name + " " + method + arguments + (hasWaitLimit() ? " for " + waitLimitMillis + " ms" : "");
    }
}
