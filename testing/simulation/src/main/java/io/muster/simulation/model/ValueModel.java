package io.muster.simulation.model;

import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

record ValueModel(@Nullable Object value, @Override SortedSet<Integer> waiters) implements Model {
    static final ValueModel UNSET = new ValueModel(null, new TreeSet<>());

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        switch (request.method()) {
            case "get" -> answers.ok(call, value);
            case "await" -> {
                if (value == null) {
                    return new ValueModel(null, Copies.with(waiters, call));
                }
                answers.ok(call, value);
            }
            case "set" -> {
                answers.ok(call, null);
                return set(request.argument(0), answers);
            }
            case "compare-and-set" -> {
                boolean matches = Objects.equals(value, request.arguments().getFirst());
                answers.ok(call, matches);
                return matches ? set(request.argument(1), answers) : this;
            }
            default -> throw Model.notModelled(request);
        }
        return this;
    }

    private Model set(Object next, Answers answers) {
        answers.wake(waiters, ModelResult.ok(next));
        return new ValueModel(next, UNSET.waiters);
    }

    @Override
    public Model withdraw(int waiter) {
        return new ValueModel(value, Copies.without(waiters, waiter));
    }
}
