package io.muster.client.engine.calls;

import io.muster.protocol.BuiltInMethods;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a method does, as far as the client's handling of its calls depends on that. */
public enum MethodEffect {
    /** Also any method that the client knows nothing about. */
    CHANGE,
    READ,
    /** Waits, and changes nothing. */
    WATCH,
    ANONYMOUS_WAIT,
    /** Counts at a barrier as that does, but does not wait. */
    ANONYMOUS_ARRIVAL,
    /** Waits, counts once however often it is made, and is never withdrawn. */
    NAMED_ARRIVAL,
    /** A worker's call on a set of tasks, which its home answers. */
    WORK,
    TAKE,
    POLL,
    RECEIVE,
    ACQUIRE,
    CONFIRM,
    RENEW,
    RELEASE,
    DELETE_BARRIER;

    private static final Map<String, Map<String, MethodEffect>> BY_TYPE_AND_METHOD = new HashMap<>();

    static {
        READ.isOf("counter", "get");
        READ.isOf("map", "get", "get-all", "size", "all", "page", "keys");
        READ.isOf("latch", "count");
        READ.isOf("barrier", "status");
        READ.isOf("allreduce", "status");
        READ.isOf("tasks", "status", "failures", "handover");
        READ.isOf("value", "get");
        READ.isOf("queue", "size", "peek");
        READ.isOf("semaphore", "available");
        WATCH.isOf("latch", "await");
        WATCH.isOf("barrier", "await-round");
        WATCH.isOf("allreduce", "total");
        WATCH.isOf("tasks", "await");
        WATCH.isOf("value", "await");
        ANONYMOUS_WAIT.isOf("barrier", "await");
        ANONYMOUS_ARRIVAL.isOf("barrier", "arrive");
        NAMED_ARRIVAL.isOf("allreduce", "reduce", "allgather", "broadcast");
        WORK.isOf("tasks", "claim", "hold", "part", "finish", "finish-all");
        TAKE.isOf("queue", "take", "take-many");
        POLL.isOf("queue", "poll", "poll-many");
        RECEIVE.isOf("queue", "receive", "receive-many");
        CONFIRM.isOf("queue", "confirm");
        RENEW.isOf("queue", "renew");
        RELEASE.isOf("queue", "release");
        ACQUIRE.isOf("semaphore", "acquire");
        RENEW.isOf("semaphore", "renew");
        RELEASE.isOf("semaphore", "release");
        READ.isOf("run:calls", "reports", "waiting", "is-taken", "status", "look");
        ACQUIRE.isOf("run:calls", "acquire");
        RENEW.isOf("run:calls", "renew");
        RELEASE.isOf("run:calls", "release");
        DELETE_BARRIER.isOf("barrier", "delete");
    }

    private void isOf(String type, String... methods) {
        for (String method : methods) {
            BY_TYPE_AND_METHOD.computeIfAbsent(type, key -> new HashMap<>()).put(method, this);
        }
    }

    static MethodEffect of(String type, String method, @Nullable Object[] arguments) {
        MethodEffect effect = BY_TYPE_AND_METHOD.getOrDefault(type, Map.of()).getOrDefault(method, CHANGE);
        boolean namesParty = arguments.length > 1 && arguments[1] != null;
        return switch (effect) {
            case ANONYMOUS_WAIT -> namesParty ? NAMED_ARRIVAL : effect;
            case ANONYMOUS_ARRIVAL -> namesParty ? CHANGE : effect;
            default -> effect;
        };
    }

    static boolean mayOnlyRead(String type, String method) {
        return BuiltInMethods.isDeployed(type)
                ? !method.equals("delete") && !method.equals(BuiltInMethods.WAITS_QUESTION)
                : of(type, method, new Object[0]) == READ;
    }

    public boolean arrives() {
        return this == ANONYMOUS_WAIT || this == ANONYMOUS_ARRIVAL || this == NAMED_ARRIVAL;
    }

    public boolean beginsLease() {
        return this == TAKE || this == POLL || this == RECEIVE || this == ACQUIRE;
    }

    public boolean actsOnLease() {
        return this == CONFIRM || this == RENEW || this == RELEASE;
    }

    /** Whether all who waited together share one copy of its result. */
    public boolean sharesResult() {
        return this == WATCH || this == NAMED_ARRIVAL || this == WORK;
    }
}
