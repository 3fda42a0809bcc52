package io.muster.simulation.check;

import static java.util.Comparator.comparingLong;

import io.muster.protocol.Status;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.Model;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What clients sent and got back, in the order it happened, and the check of that against the promises. Each object
 * must be linearizable (P1, P2, P4, P5), which makes them so together. Attempts that share an identity count as one
 * call and must agree (P3). A namespace must end at one instant for all its objects, and a chain's calls must take
 * effect in order.
 */
public final class History {
    public final GiveBacks giveBacks = new GiveBacks(this);

    private final Map<Long, Namespace> namespaces = new TreeMap<>();
    private long clock;
    private long roomRanShortAt = ObservedCall.NEVER;

    private static final class Namespace {
        /** By identity. */
        final Map<Object, List<Attempt>> calls = new LinkedHashMap<>();

        final Chains chains = new Chains();

        long dropAsked = ObservedCall.NEVER;
        long dropConfirmed = ObservedCall.NEVER;
    }

    /** The identity is a named client's name and number or step, or null for a call that nobody can make again. */
    public Attempt sent(String caller, long namespace, @Nullable String identity, ModelRequest request) {
        Attempt attempt = new Attempt(caller, request, ++clock);
        namespace(namespace)
                .calls
                .computeIfAbsent(identity != null ? identity : attempt.sent, _ -> new ArrayList<>())
                .add(attempt);
        return attempt;
    }

    /** An attempt that is never answered has an unknown outcome. */
    public void answered(Attempt attempt, ModelResult result) {
        if (attempt.result != null) {
            throw new Violation("answered again, with " + result + ": " + attempt);
        }
        attempt.result = result;
        attempt.answered = ++clock;
    }

    /** The calls with these identities are a chain, in stages that each run side by side. Their order is checked if their
     * beginnings are reported. */
    public void chained(long namespace, List<List<String>> stages) {
        namespace(namespace).chains.add(stages);
    }

    /** A replica is about to apply the call, which it or another may have done before. */
    public void began(long namespace, String identity) {
        namespace(namespace).chains.began(identity, ++clock);
    }

    /** From now on the namespace may end: somebody asked for that, or gave it a time to live. */
    public void dropAsked(long generation) {
        Namespace namespace = namespace(generation);
        namespace.dropAsked = Math.min(namespace.dropAsked, ++clock);
    }

    public void dropConfirmed(long generation) {
        Namespace namespace = namespace(generation);
        namespace.dropConfirmed = Math.min(namespace.dropConfirmed, ++clock);
    }

    /** Some group has had little room, so that from now on an allreduce may do what no caller is told of. */
    public void roomRanShort() {
        roomRanShortAt = Math.min(roomRanShortAt, clock);
    }

    private Namespace namespace(long generation) {
        return namespaces.computeIfAbsent(generation, _ -> new Namespace());
    }

    /** Throws a {@link Violation} unless the history keeps every promise. */
    public void check() {
        namespaces.values().forEach(this::check);
    }

    private void check(Namespace namespace) {
        long end = latestEnd(namespace);
        Map<String, List<ObservedCall>> byObject = new TreeMap<>();
        for (var attempts : namespace.calls.entrySet()) {
            ObservedCall call = namespace.chains.narrow(attempts.getKey(), asOneCall(attempts.getValue()));
            if (call != null && call.sent() < end) {
                byObject.computeIfAbsent(call.request().name(), _ -> new ArrayList<>())
                        .add(call.endingBy(end));
            } else if (call != null && call.result() != null) {
                throw new Violation("ran although its namespace was gone by " + end + ": " + call);
            }
            for (ObservedCall effect : effectsOfShortage(attempts.getValue(), call)) {
                byObject.computeIfAbsent(effect.request().name(), _ -> new ArrayList<>())
                        .add(effect);
            }
        }
        byObject.values()
                .forEach(calls -> Linearizability.check(
                        Model.of(calls.getFirst().request().type()), calls));
    }

    /**
     * A contribution may have been refused, which fails its round, unless the object itself answered it. And the round
     * that it ended may have pushed out an older one.
     */
    private List<ObservedCall> effectsOfShortage(List<Attempt> attempts, @Nullable ObservedCall call) {
        Attempt first = attempts.getFirst();
        if (roomRanShortAt == ObservedCall.NEVER
                || !first.request.isContribution()
                || attempts.stream().allMatch(attempt -> attempt.ended(Status.NOT_SENT))) {
            return List.of();
        }
        List<ModelRequest> effects = new ArrayList<>();
        effects.add(ModelRequest.of(first.request.type(), first.request.name(), "forget"));
        if (attempts.getLast().ended(Status.FULL) || (call != null && call.result() == null)) {
            effects.add(first.request.noticeOfRefusal());
        }
        long from = Math.max(first.sent, roomRanShortAt);
        return effects.stream()
                .map(effect -> new ObservedCall(first.caller, effect, from, ObservedCall.NEVER, null))
                .toList();
    }

    /** The last instant at which the namespace can have ended. If any instant explains the history, this one does. */
    private static long latestEnd(Namespace namespace) {
        long end = namespace.dropConfirmed;
        for (List<Attempt> attempts : namespace.calls.values()) {
            for (Attempt attempt : attempts) {
                if (attempt.result != null && attempt.result.saysNamespaceIsGone()) {
                    if (attempt.answered < namespace.dropAsked) {
                        throw new Violation("nobody had dropped the namespace: " + attempt);
                    }
                    end = Math.min(end, attempt.answered);
                }
            }
        }
        return end;
    }

    /** Null if every attempt was turned away, so that the call must have had no effect. */
    private static @Nullable ObservedCall asOneCall(List<Attempt> all) {
        List<Attempt> attempts =
                all.stream().filter(attempt -> !attempt.wasTurnedAway()).toList();
        if (attempts.isEmpty()) {
            return null;
        }
        Attempt first = attempts.getFirst();
        List<Attempt> answered = attempts.stream()
                .filter(attempts.size() == 1 ? Attempt::isAnswered : Attempt::isFinal)
                .sorted(comparingLong(attempt -> attempt.answered))
                .toList();
        if (answered.isEmpty()) {
            return new ObservedCall(first.caller, first.request, first.sent, ObservedCall.NEVER, null);
        }
        Attempt original = answered.getFirst();
        for (Attempt repeat : answered) {
            if (repeat.result != null && !repeat.result.equals(original.result)) {
                throw new Violation("one call had two results:\n  " + original + "\n  " + repeat);
            }
        }
        // A call that withdrew may have done so under the limit of any attempt.
        ModelRequest request = attempts.stream()
                .map(attempt -> attempt.request)
                .filter(ModelRequest::hasWaitLimit)
                .findFirst()
                .orElse(first.request);
        return new ObservedCall(first.caller, request, first.sent, original.answered, original.result);
    }
}
