package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * P4 as a model. An anonymous arrival is its waiter and leaves with it; a named arrival stays, and can have any number
 * of waiters. All calls to one barrier must give the same number of parties.
 */
record BarrierModel(
        long round,
        SortedSet<Integer> anonymous,
        SortedSet<String> named,
        @Override SortedSet<Integer> waiters) implements Model {
    static final BarrierModel UNUSED = startOf(0);

    private static BarrierModel startOf(long round) {
        return new BarrierModel(round, new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    }

    @Override
    public Model run(int call, Request request, Answers answers) {
        return switch (request.method()) {
            case "await" -> await(call, request, answers);
            case "status" -> {
                answers.expect(
                        call,
                        result -> result.value() instanceof Map<?, ?> status
                                && Long.valueOf(round).equals(status.get("round")));
                yield this;
            }
            default -> throw Model.notModelled(request);
        };
    }

    private Model await(int call, Request request, Answers answers) {
        if (request.isNamedArrival() && request.number(2) != round) {
            if (request.number(2) < round) {
                answers.ok(call, request.number(2));
            } else {
                answers.fail(call, Status.FAILED);
            }
            return this;
        }
        BarrierModel next = request.isNamedArrival()
                ? new BarrierModel(
                        round,
                        anonymous,
                        Copies.with(named, request.argument(1).toString()),
                        Copies.with(waiters, call))
                : new BarrierModel(round, Copies.with(anonymous, call), named, Copies.with(waiters, call));
        if (next.anonymous.size() + next.named.size() < request.number(0)) {
            return next;
        }
        answers.wake(next.waiters, Result.ok(round));
        return startOf(round + 1);
    }

    @Override
    public Model withdraw(int waiter) {
        return new BarrierModel(round, Copies.without(anonymous, waiter), named, Copies.without(waiters, waiter));
    }
}
