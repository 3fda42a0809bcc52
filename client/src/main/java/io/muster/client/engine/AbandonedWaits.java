package io.muster.client.engine;

import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Waits under generated ids whose callers gave up. They stay under way, since their arrivals still count, and the next
 * equal request takes one over, or its result if that has come. One leaves only when a caller has taken it over, its
 * group has said that it came to nothing, or what it took has been given back or deleted.
 */
final class AbandonedWaits {
    final Parties parties;
    private final Map<Payload, List<Call>> byOperation = new HashMap<>();

    /** By object, the hashes of the named parties' arrivals that may count although no caller has been told so. */
    private final Map<String, Set<Integer>> unanswered = new HashMap<>();

    AbandonedWaits(Calls calls) {
        parties = new Parties(calls, operation -> byOperation.getOrDefault(operation, List.of()));
    }

    void add(Call call) {
        mayCount(call);
        if (call.arrival != null) {
            call.arrival.giveUp();
        }
        if (isWorthKeeping(call)) {
            byOperation.computeIfAbsent(call.payload, key -> new ArrayList<>(1)).add(call);
        } else {
            ended(call);
        }
    }

    void answered(Call call, Result result) {
        call.result = result;
        if (!isWorthKeeping(call)) {
            remove(call);
            ended(call);
        } else if (result.showsNoEffect()) {
            ended(call);
        }
    }

    boolean include(Payload operation) {
        return !byOperation.isEmpty() && byOperation.containsKey(operation);
    }

    /** The wait that the request takes over. */
    @Nullable
    Call take(Request<?> request) {
        Payload operation = request.payload;
        List<Call> waits = byOperation.isEmpty() ? null : byOperation.get(operation);
        if (waits == null) {
            return null;
        }
        Call call = operation.current().effect == MethodEffect.ARRIVAL ? parties.repeatedBy(request) : waits.get(0);
        if (call != null) {
            remove(call);
            parties.releaseHeld();
        }
        return call;
    }

    List<Call> onObjectOf(EncodedOperation operation) {
        return byOperation.values().stream()
                .flatMap(List::stream)
                .filter(wait -> wait.payload.current().object.equals(operation.object)
                        && wait.payload.current().type.equals(operation.type))
                .sorted(Comparator.comparingLong(wait -> -wait.requestId))
                .toList();
    }

    /** Takes note of a call whose outcome its caller was not told. */
    void mayCount(Call call) {
        if (call.effect() == MethodEffect.NAMED_ARRIVAL && call.kind.waits()) {
            unanswered
                    .computeIfAbsent(call.payload.current().object, key -> new HashSet<>())
                    .add(call.payload.hashCode());
        }
    }

    /** Whether it is a named party's arrival that an earlier call may have made. */
    boolean repeatsArrival(Call call) {
        Set<Integer> hashes = unanswered.isEmpty() ? null : unanswered.get(call.payload.current().object);
        return hashes != null && hashes.contains(call.payload.hashCode());
    }

    private void ended(Call call) {
        parties.ended(call, null);
        parties.releaseHeld();
    }

    private void remove(Call call) {
        byOperation.computeIfPresent(call.payload, (key, waits) -> {
            waits.remove(call);
            return waits.isEmpty() ? null : waits;
        });
    }

    /** Forgets the waits that have results, and returns those that took something. */
    List<Call> takeServed() {
        List<Call> served = new ArrayList<>();
        for (List<Call> waits : byOperation.values()) {
            for (Call wait : waits) {
                if (wait.result != null && wait.result.status() == Status.OK && wait.takes()) {
                    served.add(wait);
                }
            }
            waits.removeIf(wait -> wait.result != null);
        }
        byOperation.values().removeIf(List::isEmpty);
        return served;
    }

    /** A caller that has deleted an object means its next wait for the new one. */
    void succeeded(Call call) {
        for (Call wait : call.outdates) {
            if (wait.result != null && wait.requestId < call.requestId) {
                remove(wait);
                ended(wait);
            }
        }
        if (!unanswered.isEmpty()) {
            unanswered.computeIfPresent(call.payload.current().object, (object, hashes) -> {
                hashes.remove(call.payload.hashCode());
                return hashes.isEmpty() || call.effect() == MethodEffect.DELETE ? null : hashes;
            });
        }
    }

    /** A wait that came to nothing, or that can simply be made again, leaves no result to hand on. */
    private static boolean isWorthKeeping(Call call) {
        Result result = call.result;
        return result == null
                || !(call.effect().isRepeatable()
                        || call.tookNothing(result)
                        || result.status() == Status.FAILED
                        || result.status() == Status.FULL
                        || result.status() == Status.WRONG_TYPE
                        || result.status() == Status.TOO_LARGE
                        || result.status() == Status.WAIT_LIMIT
                        || result.status() == Status.DELETED);
    }
}
