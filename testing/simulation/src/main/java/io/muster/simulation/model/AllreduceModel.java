package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Sums and allgathers of vectors of longs, in fewer rounds than an allreduce keeps while it has room.
 *
 * @param awaited the round that each waiter waits for
 * @param forgottenBelow a round below this that is not listed is too old
 */
record AllreduceModel(SortedMap<Long, Round> rounds, SortedMap<Integer, Long> awaited, long forgottenBelow)
        implements Model {
    static final AllreduceModel UNUSED = new AllreduceModel(new TreeMap<>(), new TreeMap<>(), 0);

    private static final int ALWAYS_KEPT = 2;

    /** The length is that of the vectors to be summed, or {@link #GATHERED}. */
    record Round(long parties, int length, SortedMap<Long, Vector> vectors, boolean failed) {
        static final int GATHERED = -1;

        boolean isOver() {
            return failed || vectors.size() == parties;
        }

        ModelResult result() {
            if (failed) {
                return ModelResult.error(Status.ABORTED);
            } else if (length == GATHERED) {
                return ModelResult.ok(List.copyOf(vectors.values()));
            }
            long[] total = new long[length];
            for (int i = 0; i < length; i++) {
                BigInteger sum = BigInteger.ZERO;
                for (Vector vector : vectors.values()) {
                    sum = sum.add(BigInteger.valueOf(vector.elements()[i]));
                }
                if (sum.bitLength() >= Long.SIZE) {
                    return ModelResult.error(Status.OVERFLOW);
                }
                total[i] = sum.longValue();
            }
            return ModelResult.ok(Vector.of(total));
        }
    }

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        return switch (request.method()) {
            case "reduce", "contribute", "allgather", "refused" -> contribute(call, request, answers);
            case "total" ->
                with(rounds, Copies.with(awaited, call, request.number(0))).release(answers);
            case "forget" -> {
                answers.ok(call, null);
                yield forgetBelow(request.number(0)).release(answers);
            }
            case "status" -> {
                long waiting = rounds.values().stream()
                        .filter(round -> !round.isOver())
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

    private Model contribute(int call, ModelRequest request, Answers answers) {
        long number = request.number(2);
        if (isForgotten(number)) {
            answers.expect(call, result -> result.status() == (request.isWait() ? Status.FAILED : Status.OK));
            return this;
        }
        // An allgather has no OP, also where a contribution stands for its lasting effect.
        boolean gathers = request.arguments().size() == 4;
        Vector vector = (Vector) request.argument(gathers ? 3 : 4);
        int length = gathers ? Round.GATHERED : vector.elements().length;
        Round round = rounds.getOrDefault(number, new Round(request.number(0), length, new TreeMap<>(), false));
        boolean fits = round.parties == request.number(0) && round.length == length;
        Vector first = round.vectors.get(request.number(1));
        fits &= !request.method().equals("refused");
        if (round.failed || (!fits && first == null && !round.isOver())) {
            answers.fail(call, Status.ABORTED);
            Round failed = new Round(round.parties, round.length, new TreeMap<>(), true);
            return with(Copies.with(rounds, number, failed), awaited).release(answers);
        }
        if (!fits || (first != null && !first.equals(vector))) {
            answers.fail(call, Status.FAILED);
            return this;
        }
        round = new Round(round.parties, length, Copies.with(round.vectors, request.number(1), vector), false);
        if (!request.isWait()) {
            answers.ok(call, null);
        }
        SortedMap<Integer, Long> waiting = request.isWait() ? Copies.with(awaited, call, number) : awaited;
        return with(Copies.with(rounds, number, round), waiting).release(answers);
    }

    private Model release(Answers answers) {
        SortedMap<Integer, Long> later = new TreeMap<>();
        awaited.forEach((waiter, number) -> {
            Round round = rounds.get(number);
            if (round != null && round.isOver()) {
                answers.wake(List.of(waiter), round.result());
            } else if (isForgotten(number)) {
                answers.wake(List.of(waiter), ModelResult.error(Status.FAILED));
            } else {
                later.put(waiter, number);
            }
        });
        return with(rounds, later);
    }

    private AllreduceModel forgetBelow(long number) {
        List<Long> over = rounds.entrySet().stream()
                .filter(round -> round.getValue().isOver())
                .map(Map.Entry::getKey)
                .toList();
        return over.size() <= ALWAYS_KEPT || over.getFirst() >= number
                ? this
                : new AllreduceModel(
                                Copies.without(rounds, over.getFirst()),
                                awaited,
                                Math.max(forgottenBelow, over.getFirst() + 1))
                        .forgetBelow(number);
    }

    private boolean isForgotten(long number) {
        return number < forgottenBelow && !rounds.containsKey(number);
    }

    private AllreduceModel with(SortedMap<Long, Round> newRounds, SortedMap<Integer, Long> newAwaited) {
        return new AllreduceModel(newRounds, newAwaited, forgottenBelow);
    }

    @Override
    public Collection<Integer> waiters() {
        return awaited.keySet();
    }

    @Override
    public Model withdraw(int waiter) {
        return with(rounds, Copies.without(awaited, waiter));
    }
}
