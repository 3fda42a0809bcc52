package io.muster.faults.check;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.muster.simulation.check.Attempts;
import io.muster.simulation.check.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What must hold of the exchanges with one {@code Shape.GATE}. A party's Nth arrival belongs to round N. */
final class GateRules {
    private GateRules() {}

    static Optional<String> findEarlyRelease(List<Exchange> exchanges) {
        for (List<Exchange> round : rounds(exchanges)) {
            Exchange first = round.stream()
                    .filter(Exchange::isOk)
                    .min(comparingLong(Exchange::answered))
                    .orElse(null);
            if (first != null) {
                long arrived = round.stream()
                        .filter(arrival -> arrival.sent() <= first.answered())
                        .count();
                if (arrived < (Long) requireNonNull(first.request().arguments().getFirst())) {
                    return Optional.of("released when only " + arrived + " had arrived: " + first);
                }
            }
        }
        return Optional.empty();
    }

    static Optional<String> findWrongRound(List<Exchange> exchanges) {
        List<List<Exchange>> rounds = rounds(exchanges);
        for (int round = 0; round < rounds.size(); round++) {
            for (Exchange arrival : rounds.get(round)) {
                if (arrival.isOk() && arrival.result().number() != round) {
                    return Optional.of("arrived for round " + round + ": " + arrival);
                }
            }
        }
        return Optional.empty();
    }

    private static List<List<Exchange>> rounds(List<Exchange> exchanges) {
        List<List<Exchange>> rounds = new ArrayList<>();
        Map<String, Integer> arrivals = new HashMap<>();
        Attempts.asCalls(exchanges).stream()
                .filter(call -> call.request().isWait())
                .sorted(comparingLong(Exchange::sent))
                .forEachOrdered(arrival -> {
                    int round = arrivals.merge(arrival.caller(), 1, Integer::sum) - 1;
                    if (round == rounds.size()) {
                        rounds.add(new ArrayList<>());
                    }
                    rounds.get(round).add(arrival);
                });
        return rounds;
    }
}
