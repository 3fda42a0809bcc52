package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * P4 as a model. An anonymous await is its waiter and leaves with it; any other arrival stays.
 *
 * @param parties this round's count, or 0 while it has no arrival
 * @param goneOn this round's anonymous arrivals that did not wait
 * @param lastRounds by named party
 * @param awaited the round that each waiter waits for
 */
record BarrierModel(
        long round,
        long parties,
        SortedSet<Integer> anonymous,
        int goneOn,
        SortedMap<String, Long> lastRounds,
        SortedMap<Integer, Long> awaited)
        implements Model {
    static final BarrierModel UNUSED = new BarrierModel(0, 0, new TreeSet<>(), 0, new TreeMap<>(), new TreeMap<>());

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        return switch (request.method()) {
            case "await", "arrive" -> arrive(call, request, answers);
            case "await-round" -> {
                if (request.number(0) >= round) {
                    SortedMap<Integer, Long> waiting = Copies.with(awaited, call, request.number(0));
                    yield new BarrierModel(round, parties, anonymous, goneOn, lastRounds, waiting);
                }
                answers.ok(call, request.number(0));
                yield this;
            }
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

    private Model arrive(int call, ModelRequest request, Answers answers) {
        String party = request.isNamedArrival() ? request.argument(1).toString() : null;
        long wanted = party == null ? round : request.number(2);
        if (wanted < round && lastRounds.getOrDefault(party, -1L) >= wanted) {
            answers.ok(call, wanted);
            return this;
        }
        if (wanted != round || (parties != 0 && parties != request.number(0))) {
            answers.fail(call, Status.FAILED);
            return this;
        }
        boolean waits = request.isWait();
        if (!waits) {
            answers.ok(call, round);
        }
        BarrierModel next = new BarrierModel(
                round,
                request.number(0),
                party == null && waits ? Copies.with(anonymous, call) : anonymous,
                goneOn + (party == null && !waits ? 1 : 0),
                party == null ? lastRounds : Copies.with(lastRounds, party, round),
                waits ? Copies.with(awaited, call, round) : awaited);
        return next.arrivals() < next.parties ? next : next.open(answers);
    }

    private long arrivals() {
        return anonymous.size()
                + goneOn
                + lastRounds.values().stream().filter(last -> last == round).count();
    }

    private Model open(Answers answers) {
        SortedMap<Integer, Long> later = new TreeMap<>();
        awaited.forEach((waiter, wanted) -> {
            if (wanted == round) {
                answers.ok(waiter, round);
            } else {
                later.put(waiter, wanted);
            }
        });
        return new BarrierModel(round + 1, 0, new TreeSet<>(), 0, lastRounds, later);
    }

    @Override
    public Collection<Integer> waiters() {
        return awaited.keySet();
    }

    @Override
    public Model withdraw(int waiter) {
        boolean wasOnlyArrival = anonymous.contains(waiter) && arrivals() == 1;
        return new BarrierModel(
                round,
                wasOnlyArrival ? 0 : parties,
                Copies.without(anonymous, waiter),
                goneOn,
                lastRounds,
                Copies.without(awaited, waiter));
    }
}
