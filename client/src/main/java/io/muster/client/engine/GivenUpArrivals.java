package io.muster.client.engine;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.Result;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The arrivals that may count although their callers were told no outcome. Nothing shows whether a later anonymous
 * arrival comes from the same party, which it would count twice, so such arrivals are refused.
 */
final class GivenUpArrivals {
    private static final int MOST_NAMED = 1024;
    private static final int MOST_BARRIERS = 1 << 16;

    private final Calls calls;

    /** These stay under way, so that a short deadline does not keep a party from arriving. Oldest first. */
    private final Set<Call> named = new LinkedHashSet<>(0);

    /** The hashes of the latest named arrivals whose outcome was unknown. Two that collide only add doubt. */
    private final Set<Integer> namedInDoubt = new LinkedHashSet<>(0);

    private final Map<String, Doubt> byBarrier = new HashMap<>(0);

    /** The anonymous arrivals at one barrier. */
    static final class Doubt {
        private final Set<Call> unanswered = new LinkedHashSet<>(2);
        private final Set<Runnable> whenAnswered = new LinkedHashSet<>(0);

        /** How many have ended in a way that may count, and how many of those have been deleted with the barrier. */
        private long counted;

        private long deleted;
    }

    GivenUpArrivals(Calls calls) {
        this.calls = calls;
    }

    /** Throws if the operation is an arrival that must be refused. */
    void check(EncodedOperation operation) {
        if (byBarrier.isEmpty() || !operation.effect.arrives() || operation.effect == MethodEffect.NAMED_ARRIVAL) {
            return;
        }
        if (isInDoubt(operation.object) || byBarrier.size() >= MOST_BARRIERS) {
            String where = isInDoubt(operation.object)
                    ? "barrier '" + operation.object + "'"
                    : "each of " + MOST_BARRIERS + " barriers";
            throw new IllegalStateException("an anonymous arrival at " + where + " was given up on this client and "
                    + "may count, so another could count a party twice. Name the party in every round, as in "
                    + "await(party, round). To go on waiting for this round, use awaitRound alone");
        }
    }

    boolean isInDoubt(String barrier) {
        return byBarrier.containsKey(barrier);
    }

    /** A named party's tries are all one arrival, so one that never reached its object does not show that it is absent. */
    boolean mayRepeatOneThatCounts(EncodedOperation operation) {
        return operation.effect == MethodEffect.NAMED_ARRIVAL
                && !namedInDoubt.isEmpty()
                && namedInDoubt.contains(operation.hashCode());
    }

    /** Takes any call whose outcome is unknown, whether or not it is still under way. */
    void add(Call call) {
        EncodedOperation operation = call.body.current();
        boolean isUnderWay = !call.isOver();
        if (operation.effect == MethodEffect.NAMED_ARRIVAL) {
            if (namedInDoubt.add(operation.hashCode()) && namedInDoubt.size() > MOST_BARRIERS) {
                namedInDoubt.remove(namedInDoubt.iterator().next());
            }
            if (isUnderWay) {
                keepNamed(call);
            }
        } else if (operation.effect.arrives()) {
            Doubt doubt = byBarrier.computeIfAbsent(operation.object, barrier -> new Doubt());
            if (isUnderWay) {
                doubt.unanswered.add(call);
                call.listener = (result, now) -> answered(call, doubt, result);
            } else {
                doubt.counted++;
            }
        }
    }

    /** Ends the barrier's waits, and then runs the action. A copy that came after a delete would wait in a new barrier. */
    void endWaitsAt(String barrier, Runnable then, long now) {
        Doubt doubt = byBarrier.get(barrier);
        if (doubt == null || doubt.unanswered.isEmpty()) {
            then.run();
        } else {
            doubt.unanswered.forEach(call -> calls.endWait(call, now));
            doubt.whenAnswered.add(then);
        }
    }

    void cancel(String barrier, Runnable action) {
        Doubt doubt = byBarrier.get(barrier);
        if (doubt != null) {
            doubt.whenAnswered.remove(action);
        }
    }

    /** For a delete that is about to be sent: what to run if it succeeds. */
    Runnable forgettingOf(String barrier) {
        Doubt doubt = byBarrier.getOrDefault(barrier, new Doubt());
        long counted = doubt.counted;
        return () -> {
            doubt.deleted = Math.max(doubt.deleted, counted);
            removeIfClear(barrier, doubt);
        };
    }

    private void keepNamed(Call call) {
        named.add(call);
        call.listener = (result, now) -> named.remove(call);
        if (named.size() > MOST_NAMED) {
            Call oldest = named.iterator().next();
            named.remove(oldest);
            calls.remove(oldest);
        }
    }

    private void answered(Call call, Doubt doubt, Result result) {
        doubt.unanswered.remove(call);
        doubt.counted += result.showsNoEffect() ? 0 : 1;
        removeIfClear(call.body.current().object, doubt);
        if (doubt.unanswered.isEmpty()) {
            doubt.whenAnswered.forEach(Runnable::run);
            doubt.whenAnswered.clear();
        }
    }

    private void removeIfClear(String barrier, Doubt doubt) {
        if (doubt.unanswered.isEmpty() && doubt.counted == doubt.deleted) {
            byBarrier.remove(barrier, doubt);
        }
    }
}
