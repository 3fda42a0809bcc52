package io.muster.faults.check;

import static java.util.Comparator.comparingLong;

import io.muster.simulation.check.Attempts;
import io.muster.simulation.check.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What must hold of the exchanges with one {@code Shape.TALLY}. Each rule returns its first breach. */
final class TallyRules {
    private TallyRules() {}

    static Optional<String> findRepeat(List<Exchange> exchanges) {
        List<Exchange> increments = Attempts.asCalls(exchanges).stream()
                .filter(call -> call.isOk() && !call.request().isRead())
                .sorted(comparingLong(TallyRules::value))
                .toList();
        for (int i = 1; i < increments.size(); i++) {
            if (value(increments.get(i - 1)) == value(increments.get(i))) {
                return Optional.of("handed out twice: " + increments.get(i - 1) + " and " + increments.get(i));
            }
        }
        return Optional.empty();
    }

    /** Only an increment whose outcome is unknown can account for a value that nobody was given. */
    static Optional<String> findSkip(List<Exchange> exchanges) {
        List<String> breaches = new ArrayList<>();
        long[] increments = {0};
        Timeline.replay(
                Attempts.asCalls(exchanges),
                call -> increments[0] += call.request().isRead() ? 0 : 1,
                call -> {
                    if (call.isOk() && value(call) > increments[0] && breaches.isEmpty()) {
                        breaches.add("only " + increments[0] + " increments had been made: " + call);
                    }
                });
        return breaches.stream().findFirst();
    }

    /** A call must see every call that was answered before it was sent. */
    static Optional<String> findStale(List<Exchange> exchanges) {
        List<String> breaches = new ArrayList<>();
        Exchange[] highest = {null};
        Timeline.replay(
                Attempts.asCalls(exchanges).stream().filter(Exchange::isOk).toList(),
                call -> {
                    long found = call.request().isRead() ? value(call) : value(call) - 1;
                    if (found < (highest[0] == null ? 0 : value(highest[0])) && breaches.isEmpty()) {
                        breaches.add(call + " did not see the earlier " + highest[0]);
                    }
                },
                call -> {
                    if (highest[0] == null || value(call) > value(highest[0])) {
                        highest[0] = call;
                    }
                });
        return breaches.stream().findFirst();
    }

    private static long value(Exchange call) {
        return call.result().number();
    }
}
