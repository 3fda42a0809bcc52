package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.util.SortedSet;
import java.util.TreeSet;

/** The count is -1 until it has been set. Every {@code init} of one latch must give the same count. */
record LatchModel(
        long count, SortedSet<String> counted, @Override SortedSet<Integer> waiters) implements Model {
    static final LatchModel UNSET = new LatchModel(-1, new TreeSet<>(), new TreeSet<>());

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        return switch (request.method()) {
            case "init" -> {
                answers.ok(call, count < 0);
                yield count < 0 ? withCount(request.number(0), counted, answers) : this;
            }
            case "count" -> {
                answers.expect(call, (count < 0 ? ModelResult.error(Status.FAILED) : ModelResult.ok(count))::equals);
                yield this;
            }
            case "count-down" -> countDown(call, request, answers);
            case "await" ->
                new LatchModel(count, counted, Copies.with(waiters, call)).withCount(count, counted, answers);
            default -> throw Model.notModelled(request);
        };
    }

    private Model countDown(int call, ModelRequest request, Answers answers) {
        if (count < 0) {
            answers.fail(call, Status.FAILED);
            return this;
        }
        boolean named = !request.arguments().isEmpty();
        if (count == 0 || (named && counted.contains(request.text(0)))) {
            answers.ok(call, count);
            return this;
        }
        answers.ok(call, count - 1);
        return withCount(count - 1, named ? Copies.with(counted, request.text(0)) : counted, answers);
    }

    private Model withCount(long next, SortedSet<String> parties, Answers answers) {
        if (next != 0) {
            return new LatchModel(next, parties, waiters);
        }
        answers.wake(waiters, ModelResult.ok(null));
        return new LatchModel(0, UNSET.counted, UNSET.waiters);
    }

    @Override
    public Model withdraw(int waiter) {
        return new LatchModel(count, counted, Copies.without(waiters, waiter));
    }
}
