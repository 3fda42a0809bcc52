package io.muster.client.engine;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a method does, as far as numbering and resuming its calls depend on that. */
enum MethodEffect {
    /** Also any method that the client knows nothing about. */
    CHANGE,
    READ,
    /** Waits, and changes nothing. */
    WATCH,
    ARRIVAL,
    /** Counts once however often it is made, and is never withdrawn. */
    NAMED_ARRIVAL,
    TAKE,
    POLL,
    ACQUIRE,
    RENEW,
    RELEASE,
    DELETE;

    private static final Map<String, Map<String, MethodEffect>> BY_TYPE_AND_METHOD = Map.of(
            "counter", Map.of("get", READ),
            "map", Map.of("get", READ, "size", READ, "all", READ, "page", READ, "keys", READ),
            "latch", Map.of("count", READ, "await", WATCH),
            "barrier", Map.of("status", READ, "await-round", WATCH, "await", ARRIVAL),
            "allreduce",
                    Map.of(
                            "status",
                            READ,
                            "total",
                            WATCH,
                            "reduce",
                            NAMED_ARRIVAL,
                            "allgather",
                            NAMED_ARRIVAL,
                            "broadcast",
                            NAMED_ARRIVAL),
            "tasks",
                    Map.of(
                            "status",
                            READ,
                            "await",
                            WATCH,
                            "claim",
                            WATCH,
                            "stage",
                            NAMED_ARRIVAL,
                            "finish",
                            NAMED_ARRIVAL),
            "value", Map.of("get", READ, "await", WATCH),
            "queue", Map.of("size", READ, "peek", READ, "take", TAKE, "poll", POLL),
            "semaphore", Map.of("available", READ, "acquire", ACQUIRE, "renew", RENEW, "release", RELEASE),
            "checkpoint", Map.of("get", READ));

    static MethodEffect of(String type, String method, @Nullable Object[] arguments) {
        if (method.equals("delete")) {
            return DELETE;
        }
        MethodEffect effect = BY_TYPE_AND_METHOD.getOrDefault(type, Map.of()).getOrDefault(method, CHANGE);
        return effect == ARRIVAL && arguments.length > 1 && arguments[1] != null ? NAMED_ARRIVAL : effect;
    }

    /** Whether it acts on a lease, which must be possible wherever the client stands in its program. */
    boolean actsOnLease() {
        return this == RENEW || this == RELEASE;
    }

    /** Whether making it twice is the same as making it once. */
    boolean isRepeatable() {
        return this == WATCH || this == NAMED_ARRIVAL;
    }
}
