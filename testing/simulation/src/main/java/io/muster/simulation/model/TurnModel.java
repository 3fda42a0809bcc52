package io.muster.simulation.model;

import java.util.List;

/** A deployed type whose {@code add} and {@code take} both count, but {@code take} only from an even count. */
record TurnModel(long count, @Override List<Integer> waiters) implements Model {
    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        if (request.isRead()) {
            answers.ok(call, count);
            return this;
        }
        if (request.isWait() && count % 2 != 0) {
            return new TurnModel(count, Copies.with(waiters, call));
        }
        answers.ok(call, count + 1);
        if (waiters.isEmpty()) {
            return new TurnModel(count + 1, waiters);
        }
        answers.ok(waiters.getFirst(), count + 2);
        return new TurnModel(count + 2, waiters).withdraw(waiters.getFirst());
    }

    @Override
    public Model withdraw(int waiter) {
        return new TurnModel(count, Copies.without(waiters, waiter));
    }
}
