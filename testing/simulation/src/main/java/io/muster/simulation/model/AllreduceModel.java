package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Sums of vectors of longs, in fewer rounds than an allreduce keeps.
 *
 * @param awaited the round that each waiter waits for
 */
record AllreduceModel(SortedMap<Long, Round> rounds, SortedMap<Integer, Long> awaited) implements Model {
    static final AllreduceModel UNUSED = new AllreduceModel(new TreeMap<>(), new TreeMap<>());

    record Round(long parties, SortedMap<Long, Vector> vectors) {
        boolean isFull() {
            return vectors.size() == parties;
        }

        Vector total() {
            return vectors.values().stream()
                    .reduce((left, right) -> left.combine(right, Long::sum))
                    .orElseThrow();
        }
    }

    @Override
    public Model run(int call, Request request, Answers answers) {
        return switch (request.method()) {
            case "reduce", "contribute" -> contribute(call, request, answers);
            case "total" -> new AllreduceModel(rounds, Copies.with(awaited, call, request.number(0))).release(answers);
            case "status" -> {
                long waiting = rounds.values().stream()
                        .filter(round -> !round.isFull())
                        .mapToLong(round -> round.vectors.size())
                        .findFirst()
                        .orElse(0);
                answers.expect(
                        call,
                        result -> result.value() instanceof Map<?, ?> status
                                && Long.valueOf(waiting).equals(status.get("waiting")));
                yield this;
            }
            default -> throw Model.notModelled(request);
        };
    }

    private Model contribute(int call, Request request, Answers answers) {
        long number = request.number(2);
        Round round = rounds.getOrDefault(number, new Round(request.number(0), new TreeMap<>()));
        if (round.parties != request.number(0)) {
            answers.fail(call, Status.FAILED);
            return this;
        }
        if (!round.vectors.containsKey(request.number(1))) {
            round = new Round(
                    round.parties, Copies.with(round.vectors, request.number(1), (Vector) request.argument(4)));
        }
        if (!request.isWait()) {
            answers.ok(call, null);
        }
        SortedMap<Integer, Long> waiting = request.isWait() ? Copies.with(awaited, call, number) : awaited;
        return new AllreduceModel(Copies.with(rounds, number, round), waiting).release(answers);
    }

    private Model release(Answers answers) {
        SortedMap<Integer, Long> later = new TreeMap<>();
        awaited.forEach((waiter, number) -> {
            Round round = rounds.get(number);
            if (round != null && round.isFull()) {
                answers.ok(waiter, round.total());
            } else {
                later.put(waiter, number);
            }
        });
        return new AllreduceModel(rounds, later);
    }

    @Override
    public Collection<Integer> waiters() {
        return awaited.keySet();
    }

    @Override
    public Model withdraw(int waiter) {
        return new AllreduceModel(rounds, Copies.without(awaited, waiter));
    }
}
