package io.muster.faults.check;

import static java.util.Comparator.comparingLong;

import io.muster.simulation.check.Attempts;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.Shape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Judges a copy of the tallies: at some one instant, all that it holds was sent and nothing that it lacks was answered. */
public final class Cut {
    private Cut() {}

    /** The instant must lie between {@code from} and {@code to}. The function reads a tally of the copy by name. */
    public static Optional<String> findBreach(List<Exchange> record, long from, long to, ToLongFunction<String> copy) {
        List<Exchange> increments = Attempts.asCalls(record).stream()
                .filter(call -> call.isOk() && !call.request().isRead())
                .filter(call -> Shape.of(call.request().name()) == Shape.TALLY)
                .toList();
        Map<String, Long> counts = new HashMap<>();
        Predicate<Exchange> isHeld = call ->
                call.result().number() <= counts.computeIfAbsent(call.request().name(), copy::applyAsLong);
        Optional<Exchange> lastHeld = increments.stream().filter(isHeld).max(comparingLong(Exchange::sent));
        Optional<Exchange> firstLacked =
                increments.stream().filter(isHeld.negate()).min(comparingLong(Exchange::answered));
        long earliest = Math.max(from, lastHeld.map(Exchange::sent).orElse(from));
        long latest = Math.min(to, firstLacked.map(Exchange::answered).orElse(to));
        return earliest <= latest
                ? Optional.empty()
                : Optional.of(
                        "a copy made from %,d to %,d holds %s and lacks %s".formatted(from, to, lastHeld, firstLacked));
    }
}
