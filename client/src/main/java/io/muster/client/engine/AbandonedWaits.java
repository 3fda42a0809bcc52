package io.muster.client.engine;

import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Waits under generated ids whose callers gave up. They stay under way, since their arrivals still count, and the next
 * equal request takes one over, or its result if that has come.
 */
final class AbandonedWaits {
    private final Map<Payload, Deque<Wait>> byOperation = new HashMap<>();

    /** The result is null while the call is under way. */
    static final class Wait {
        final Call call;

        @Nullable
        Result result;

        private Wait(Call call) {
            this.call = call;
        }
    }

    void add(Call call) {
        byOperation.computeIfAbsent(call.payload, key -> new ArrayDeque<>(1)).add(new Wait(call));
    }

    /** A wait that withdrew leaves nothing to resume. */
    void answered(Call call, Result result) {
        byOperation.computeIfPresent(call.payload, (key, waits) -> {
            for (Wait wait : waits) {
                if (wait.call == call) {
                    wait.result = result;
                }
            }
            waits.removeIf(wait -> wait.call == call && result.status() == Status.WAIT_LIMIT);
            return waits.isEmpty() ? null : waits;
        });
    }

    @Nullable
    Wait take(Payload operation) {
        Deque<Wait> waits = byOperation.isEmpty() ? null : byOperation.get(operation);
        if (waits == null) {
            return null;
        }
        if (waits.size() == 1) {
            byOperation.remove(operation);
        }
        return waits.remove();
    }
}
