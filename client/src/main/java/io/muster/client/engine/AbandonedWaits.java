package io.muster.client.engine;

import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Waits under generated ids whose callers gave up. They stay under way, since their arrivals still count, and the next
 * equal request takes one over, or its result if that has come.
 */
final class AbandonedWaits {
    private final Map<Payload, Deque<Call>> byOperation = new HashMap<>();

    void add(Call call) {
        if (isWorthKeeping(call)) {
            byOperation
                    .computeIfAbsent(call.payload, key -> new ArrayDeque<>(1))
                    .add(call);
        }
    }

    void answered(Call call) {
        if (!isWorthKeeping(call)) {
            byOperation.computeIfPresent(call.payload, (key, waits) -> {
                waits.remove(call);
                return waits.isEmpty() ? null : waits;
            });
        }
    }

    @Nullable
    Call take(Payload operation) {
        Deque<Call> waits = byOperation.isEmpty() ? null : byOperation.get(operation);
        if (waits == null) {
            return null;
        }
        if (waits.size() == 1) {
            byOperation.remove(operation);
        }
        return waits.remove();
    }

    /** Forgets the waits that have results, and returns the calls that give back what they took. */
    List<Call> giveBack() {
        List<Call> undoing = new ArrayList<>();
        for (Deque<Call> waits : byOperation.values()) {
            for (Call wait : waits) {
                Result result = wait.result;
                if (result != null
                        && result.status() == Status.OK
                        && wait.payload.current().takes()) {
                    undoing.add(Call.ofClient(Call.Identity.GENERATED, Request.Kind.CHANGE, undoing(wait, result)));
                }
            }
            waits.removeIf(wait -> wait.result != null);
        }
        byOperation.values().removeIf(Deque::isEmpty);
        return undoing;
    }

    private static EncodedOperation undoing(Call wait, Result result) {
        String object = wait.payload.current().object;
        return wait.effect() == MethodEffect.TAKE
                ? Operations.of("queue", object, "put", result.value())
                : Operations.of("semaphore", object, "release", result.value());
    }

    /** A caller that has deleted an object means its next wait for the new one. */
    void succeeded(Call call) {
        if (byOperation.isEmpty()
                || !(call.payload instanceof SingleOperation)
                || call.effect() != MethodEffect.DELETE) {
            return;
        }
        String object = call.payload.current().object;
        for (Deque<Call> waits : byOperation.values()) {
            waits.removeIf(wait -> wait.requestId < call.requestId
                    && wait.payload.current().object.equals(object));
        }
        byOperation.values().removeIf(Deque::isEmpty);
    }

    /** A wait that came to nothing, or that can simply be made again, leaves no result to hand on. */
    private static boolean isWorthKeeping(Call call) {
        Result result = call.result;
        return result == null
                || !(call.effect().isRepeatable()
                        || result.status() == Status.WAIT_LIMIT
                        || result.status() == Status.DELETED);
    }
}
