package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sees that a client which closes keeps nothing from others, or else says what it may have kept. */
final class Closing {
    /** Enough for a failover. After it, an unnamed client's waits lapse by themselves. */
    private static final long WITHDRAWAL_LIMIT = 2 * SECONDS;

    private final Calls calls;
    private final AbandonedWaits abandoned;
    private final long deadline;

    /** Named calls whose callers gave up, and which may still wait in their objects. */
    private final Map<Object, Call> leftWaiting = new LinkedHashMap<>();

    private final Set<Call> givingBack = new HashSet<>();
    private final List<String> leftovers = new ArrayList<>();
    private long beganAt = NEVER;

    Closing(Calls calls, AbandonedWaits abandoned, long deadline) {
        this.calls = calls;
        this.abandoned = abandoned;
        this.deadline = deadline;
    }

    boolean hasBegun() {
        return beganAt != NEVER;
    }

    /** When to stop trying. What is in the client's hands is lost then, so that gets as long as any call. */
    long limit() {
        return hasBegun() ? beganAt + Math.max(WITHDRAWAL_LIMIT, givingBack.isEmpty() ? 0 : deadline) : NEVER;
    }

    /** A call that is being confirmed has had its answer. Only its question may still wait. */
    void gaveUp(Call call) {
        if (call.isNamed() && call.confirmation == null && call.mayTake()) {
            leftWaiting.put(call.place(), call);
        }
    }

    /** Ends every call but those that could yet take something, which are withdrawn. */
    void begin(long now) {
        beganAt = now;
        List<Call> left = new ArrayList<>(calls.all());
        leftWaiting.values().stream()
                .filter(call -> call.stage == Call.Stage.OVER)
                .forEach(left::add);
        // The last goes first, or its turn for a semaphore's permits could come as those before it leave.
        left.sort(Comparator.comparingLong(call -> -call.requestId));
        for (Call call : left) {
            if (call.stage == Call.Stage.OVER) {
                calls.add(call);
            }
            if (call.mayTake()) {
                calls.withdraw(call);
            } else {
                calls.remove(call);
            }
        }
        giveBack();
    }

    /** Returns what came for callers that had given up. */
    void giveBack() {
        if (hasBegun()) {
            for (Call call : abandoned.giveBack()) {
                givingBack.add(call);
                calls.add(call);
            }
        }
    }

    void answered(Call call, Result result) {
        Status status = result.status();
        if (call.request != null) {
            if (!leftWaiting.isEmpty() && call.isNamed() && result.settles(call)) {
                leftWaiting.remove(call.place());
            }
        } else if (hasBegun() && status != Status.DROPPED && status != Status.NO_NAMESPACE) {
            if (givingBack.remove(call)) {
                if (status != Status.OK) {
                    leftovers.add(notGivenBack(call, result.message()));
                }
            } else if (call.payload.current().takes()) {
                withdrawalAnswered(call, result);
            }
        }
    }

    /** What the closer must be told, once nothing more will be sent. */
    @Nullable
    MusterException failure(String why) {
        List<String> all = new ArrayList<>(leftovers);
        for (Call call : calls.all()) {
            if (givingBack.contains(call)) {
                all.add(notGivenBack(call, why));
            } else if (call.request == null && call.mayTake()) {
                all.add(notWithdrawn(call, why));
            }
        }
        return all.isEmpty()
                ? null
                : new OutcomeUnknownException(Status.NO_ANSWER, "the client is closed, but " + String.join("; ", all));
    }

    /** What a named call took is in its record, where another run may have found it already. */
    private void withdrawalAnswered(Call call, Result result) {
        if (call.isNamed() && (result.status() == Status.OK || result.status() == Status.CONFIRM)) {
            leftovers.add(call.payload.describe() + " was served after its caller gave up, "
                    + "and only a rerun under this name gets what it took");
        } else if (result.status().outcome() == Status.Outcome.UNKNOWN || result.mayBeRelays()) {
            leftovers.add(notWithdrawn(call, result.message()));
        }
    }

    private static String notGivenBack(Call call, String why) {
        return "what it took for a caller that had given up may be lost, as " + call.payload.describe() + " failed ("
                + why + ")";
    }

    private static String notWithdrawn(Call call, String why) {
        return call.payload.describe() + " could not be withdrawn, and may take or have taken something (" + why + ")";
    }
}
