package io.muster.faults.check;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.muster.faults.record.Exchange;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Exchanges that share an identity are attempts at one call. */
final class Attempts {
    private Attempts() {}

    static Optional<String> findDisagreement(List<Exchange> exchanges) {
        for (List<Exchange> attempts : byIdentity(exchanges)) {
            List<Exchange> answered =
                    attempts.stream().filter(attempt -> !attempt.hasFailed()).toList();
            for (Exchange attempt : answered) {
                if (!attempt.result().equals(answered.getFirst().result())) {
                    return Optional.of("one call had two results: " + answered.getFirst() + " and " + attempt);
                }
            }
        }
        return Optional.empty();
    }

    /** One exchange for each call that happened or may have, from its first sending to its first answer. */
    static List<Exchange> asCalls(List<Exchange> exchanges) {
        List<Exchange> possible = exchanges.stream()
                .filter(exchange -> exchange.isOk() || exchange.isUnknown())
                .toList();
        return Stream.concat(
                        possible.stream().filter(exchange -> exchange.identity() == null),
                        byIdentity(possible).stream().map(Attempts::asOneCall))
                .toList();
    }

    private static Collection<List<Exchange>> byIdentity(List<Exchange> exchanges) {
        return exchanges.stream()
                .filter(exchange -> exchange.identity() != null)
                .collect(groupingBy(exchange -> Objects.requireNonNull(exchange.identity())))
                .values();
    }

    private static Exchange asOneCall(List<Exchange> attempts) {
        long sent = attempts.stream().mapToLong(Exchange::sent).min().orElseThrow();
        Exchange best = attempts.stream()
                .filter(Exchange::isOk)
                .min(comparingLong(Exchange::answered))
                .orElse(attempts.getFirst());
        return new Exchange(
                best.caller(), best.probe(), best.identity(), best.request(), sent, best.answered(), best.result());
    }
}
