package io.muster.simulation.model;

import java.util.List;

/** Items and waiters both leave in the order they came. */
record QueueModel(List<Object> items, @Override List<Integer> waiters) implements Model {
    static final QueueModel EMPTY = new QueueModel(List.of(), List.of());

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        switch (request.method()) {
            case "size" -> answers.ok(call, items.size());
            case "peek" -> answers.ok(call, items.isEmpty() ? null : items.getFirst());
            case "put" -> {
                return put(call, request.argument(0), answers);
            }
            case "take", "poll" -> {
                if (!items.isEmpty()) {
                    answers.ok(call, items.getFirst());
                    return new QueueModel(Copies.without(items, items.getFirst()), waiters);
                }
                if (request.method().equals("take")) {
                    return new QueueModel(items, Copies.with(waiters, call));
                }
                answers.ok(call, null);
            }
            default -> throw Model.notModelled(request);
        }
        return this;
    }

    private Model put(int call, Object item, Answers answers) {
        if (waiters.isEmpty()) {
            answers.ok(call, items.size() + 1);
            return new QueueModel(Copies.with(items, item), waiters);
        }
        answers.ok(call, 0);
        answers.ok(waiters.getFirst(), item);
        return withdraw(waiters.getFirst());
    }

    @Override
    public Model withdraw(int waiter) {
        return new QueueModel(items, Copies.without(waiters, waiter));
    }
}
