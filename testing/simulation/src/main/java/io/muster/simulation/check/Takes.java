package io.muster.simulation.check;

import io.muster.protocol.Status;
import io.muster.simulation.check.Receives.Receive;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A take or a poll is a receive and then a confirm. This puts one queue's calls into the steps that its model knows. */
final class Takes {
    private final List<Exchange> calls;

    /** Each list holds all the attempts at one take, since even one that had no effect may have held an item for a while. */
    private final List<List<Exchange>> takes;

    private final ToLongFunction<Exchange> mostRepeats;
    private final ToLongFunction<Exchange> lastInstantWithinLimit;

    private final Wire wire;

    /** The sole request of each take that was told what became of it, and from when the model knows its grant. */
    private final Map<Receive, Long> followedSince = new HashMap<>();

    /**
     * What the clients' frames showed.
     *
     * @param wasSeen false for a real cluster's record, which has no frames
     */
    record Wire(
            boolean wasSeen,
            List<Receive> receives,
            Predicate<Exchange> hasSentConfirm,
            Predicate<Exchange> hasPutBack) {}

    Takes(
            List<Exchange> calls,
            List<List<Exchange>> takes,
            ToLongFunction<Exchange> mostRepeats,
            ToLongFunction<Exchange> lastInstantWithinLimit,
            Wire wire) {
        this.calls = calls;
        this.takes = takes;
        this.mostRepeats = mostRepeats;
        this.lastInstantWithinLimit = lastInstantWithinLimit;
        this.wire = wire;
        calls.stream()
                .filter(call -> call.request().isTake()
                        && call.isConclusive()
                        && attemptsAt(call).size() == 1)
                .forEach(this::follow);
    }

    private void follow(Exchange take) {
        List<Receive> made = receivesOf(take);
        if (made.size() == 1) {
            boolean mayHaveHeldAnItem = take.ended(Status.DELETED) && hasAskedAgain(take);
            followedSince.put(made.getFirst(), mayHaveHeldAnItem ? take.answered() : 0);
        }
    }

    List<Exchange> inSteps() {
        List<Exchange> steps = new ArrayList<>();
        for (int taker = 0; taker < calls.size(); taker++) {
            Exchange call = calls.get(taker);
            stepsOf(call, taker).forEach(step -> steps.add(narrowed(call).asking(step)));
        }
        takes.forEach(attempts -> attempts.forEach(attempt -> {
            long strays = straysOf(attempt, attempts.size() > 1);
            if (strays > 0) {
                steps.add(attempt.asking(step(attempt, "stray", strays))
                        .answeredAt(attempt.sent() + 1, ModelResult.ok(null)));
            }
        }));
        return steps;
    }

    private List<ModelRequest> stepsOf(Exchange call, int taker) {
        Object item = call.result().item();
        if (call.request().method().equals("peek") && call.isOk()) {
            return List.of(
                    item == null
                            ? step(call, "find-none", straysDuring(call))
                            : step(call, "see", item, straysDuring(call)));
        } else if (!call.request().isTake()) {
            return List.of(call.request());
        } else if (call.isUnknown() && item != null && call.identity() == null) {
            ModelRequest removal = step(call, "take-in-hand", taker, item);
            return !wire.wasSeen || wire.hasPutBack.test(call)
                    ? List.of(removal, step(call, "put-back", taker, item))
                    : List.of(removal);
        } else if (call.isUnknown()) {
            return call.identity() != null || wire.hasSentConfirm.test(call)
                    ? List.of(step(call, "take-unseen", taker, itemsReturned()))
                    : List.of();
        } else if (item != null) {
            return List.of(receiveOf(call, taker, item), step(call, "confirm", taker));
        } else if (call.isOk()
                || (call.ended(Status.WAIT_LIMIT) && call.request().hasWaitLimit())) {
            return List.of(step(call, "find-none", straysDuring(narrowed(call))));
        } else if (call.ended(Status.DELETED) && call.request().isWait()) {
            return List.of(step(call, "park", straysDuring(call), hasAskedAgain(call) ? 1 : 0));
        }
        throw new Violation("no take may end like this: " + call);
    }

    /** Only a further request, or a copy of the first, can learn that a delete took the take's grant. */
    private boolean hasAskedAgain(Exchange take) {
        List<Receive> made = receivesOf(take);
        return !wire.wasSeen || made.size() > 1 || made.stream().anyMatch(each -> each.isCopied);
    }

    private List<Exchange> attemptsAt(Exchange take) {
        String identity = take.identity();
        return identity == null
                ? List.of(take)
                : takes.stream()
                        .filter(attempts -> identity.equals(attempts.getFirst().identity()))
                        .findFirst()
                        .orElseThrow();
    }

    /** All that may have brought the take its answer, in any run of its client. */
    private List<Receive> receivesOf(Exchange take) {
        List<Exchange> attempts = attemptsAt(take);
        return wire.receives.stream()
                .filter(each -> each.sent < take.answered())
                .filter(each -> attempts.stream()
                        .anyMatch(attempt -> each.caller.equals(attempt.caller()) && attempt.sent() < each.sent))
                .toList();
    }

    /** A take that reached a limit found no item then, however it was when it began. The limit may be any attempt's. */
    private Exchange narrowed(Exchange call) {
        if (!call.ended(Status.WAIT_LIMIT) || !call.request().isTake()) {
            return call;
        }
        long firstLimit = attemptsAt(call).stream()
                .filter(attempt -> attempt.request().hasWaitLimit() && attempt.sent() < call.answered())
                .map(attempt -> attempt.during(attempt.sent(), call.answered()))
                .mapToLong(lastInstantWithinLimit)
                .min()
                .orElse(call.sent());
        return call.during(Math.max(call.sent(), firstLimit), call.answered());
    }

    private ModelRequest receiveOf(Exchange take, int taker, Object item) {
        SortedSet<Long> logged = new TreeSet<>();
        receivesOf(take).forEach(each -> logged.addAll(each.applied.headSet(take.answered())));
        long earliest = logged.isEmpty() ? 0 : logged.first();
        long latest = logged.isEmpty() ? Exchange.NEVER : logged.last();
        return step(take, "receive", taker, item, straysDuring(take), earliest, latest);
    }

    /** How many leases that the model does not follow may not have expired by the call's start. */
    private long straysDuring(Exchange call) {
        return !wire.wasSeen
                ? Long.MAX_VALUE
                : wire.receives.stream()
                        .filter(each -> each.sent < call.answered() && call.sent() < each.expired)
                        .filter(each -> call.sent() < followedSince.getOrDefault(each, Exchange.NEVER))
                        .count();
    }

    private List<Object> itemsReturned() {
        return calls.stream()
                .filter(call -> call.request().isTake() && call.isOk())
                .map(call -> call.result().item())
                .filter(Objects::nonNull)
                .toList();
    }

    /** A take also asks again if its queue is deleted, and a twin's grant may go unused. */
    private long straysOf(Exchange take, boolean isRepeated) {
        long deletes = calls.stream()
                .filter(call -> call.request().method().equals("delete"))
                .filter(delete -> delete.sent() < take.answered() && take.sent() < delete.answered())
                .count();
        return deletes + mostRepeats.applyAsLong(take) + (isRepeated || !take.isConclusive() ? 1 : 0);
    }

    private static ModelRequest step(Exchange call, String method, Object... arguments) {
        return ModelRequest.of("queue", call.request().name(), method, arguments);
    }
}
