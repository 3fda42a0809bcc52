package io.muster.faults.check;

import static java.util.stream.Collectors.groupingBy;

import io.muster.simulation.check.Attempts;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.check.History;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.Shape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What the promises demand of a record. Objects that are each linearizable are so together. */
public enum Rule {
    NO_VALUE_TWICE("P1 P3", "no counter value is handed out twice"),
    NO_VALUE_SKIPPED("P3", "no counter value is skipped, as an increment that ran twice would do"),
    NOTHING_STALE("P1 P2 P5", "a call on a counter sees every call that was answered before it began"),
    SAME_RESULT("P3", "every attempt at a named client's call gets the same result"),
    NO_EARLY_RELEASE("P4", "a barrier releases nobody until all parties have arrived"),
    SAME_ROUND("P3 P4", "each party is released once a round, with that round's number"),
    EXACT_SUMS("P1 P2 P3 P5", "a total holds every acknowledged merge, and none twice"),
    LINEARIZABLE("P1 P2 P3 P4 P5", "random calls to objects of six types are linearizable");

    private final String promises;
    private final String demand;

    Rule(String promises, String demand) {
        this.promises = promises;
        this.demand = demand;
    }

    /** A finding for each rule that has anything in the record to judge. */
    public static List<Finding> judgeAll(List<Exchange> record) {
        Map<String, List<Exchange>> byObject = record.stream()
                .collect(groupingBy(exchange -> exchange.request().name()));
        return Stream.of(values())
                .parallel()
                .map(rule -> rule.judge(byObject))
                .filter(finding -> finding.calls() > 0)
                .toList();
    }

    public String demand() {
        return demand;
    }

    private Finding judge(Map<String, List<Exchange>> byObject) {
        List<List<Exchange>> objects = byObject.values().stream()
                .map(this::judgedAmong)
                .filter(exchanges -> !exchanges.isEmpty())
                .toList();
        return Finding.of(
                promises,
                demand,
                objects.stream().mapToLong(List::size).sum(),
                objects.parallelStream()
                        .flatMap(exchanges -> findBreach(exchanges).stream())
                        .toList());
    }

    private List<Exchange> judgedAmong(List<Exchange> object) {
        Shape shape = Shape.of(object.getFirst().request().name());
        return switch (this) {
            case SAME_RESULT ->
                object.stream().filter(exchange -> exchange.identity() != null).toList();
            case NO_VALUE_TWICE, NO_VALUE_SKIPPED, NOTHING_STALE -> shape == Shape.TALLY ? object : List.of();
            case NO_EARLY_RELEASE, SAME_ROUND -> shape == Shape.GATE ? object : List.of();
            case EXACT_SUMS -> shape == Shape.SUMS ? object : List.of();
            case LINEARIZABLE -> shape == Shape.FREE ? object : List.of();
        };
    }

    private Optional<String> findBreach(List<Exchange> object) {
        return switch (this) {
            case NO_VALUE_TWICE -> TallyRules.findRepeat(object);
            case NO_VALUE_SKIPPED -> TallyRules.findSkip(object);
            case NOTHING_STALE -> TallyRules.findStale(object);
            case SAME_RESULT -> Attempts.findDisagreement(object);
            case NO_EARLY_RELEASE -> GateRules.findEarlyRelease(object);
            case SAME_ROUND -> GateRules.findWrongRound(object);
            case EXACT_SUMS -> SumRules.findWrongTotal(object);
            case LINEARIZABLE -> findInexplicable(object);
        };
    }

    private static Optional<String> findInexplicable(List<Exchange> object) {
        try {
            History.of(object).check();
            return Optional.empty();
        } catch (Violation violation) {
            return Optional.of(String.valueOf(violation.getMessage()));
        }
    }
}
