package io.muster.simulation.model;

import java.util.List;
import java.util.SortedSet;

/** A deployed type whose {@code add} and {@code take} both count. {@code take} and {@code watch} wait for an even count. */
record TurnModel(long count, @Override List<Integer> waiters, SortedSet<Integer> watchers) implements Model {
    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        if (request.isRead()) {
            answers.ok(call, count);
            return this;
        }
        if (request.isWait()) {
            boolean watches = request.method().equals("watch");
            return new TurnModel(count, Copies.with(waiters, call), watches ? Copies.with(watchers, call) : watchers)
                    .wake(answers);
        }
        answers.ok(call, count + 1);
        return new TurnModel(count + 1, waiters, watchers).wake(answers);
    }

    private TurnModel wake(Answers answers) {
        if (waiters.isEmpty() || count % 2 != 0) {
            return this;
        }
        int first = waiters.getFirst();
        long next = watchers.contains(first) ? count : count + 1;
        answers.ok(first, next);
        return new TurnModel(next, waiters, watchers).withdraw(first).wake(answers);
    }

    @Override
    public TurnModel withdraw(int waiter) {
        return new TurnModel(count, Copies.without(waiters, waiter), Copies.without(watchers, waiter));
    }
}
