package io.muster.simulation.check;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.muster.simulation.model.ModelRequest;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exchanges that share an identity are attempts at one call, which runs once and has one result. */
public final class Attempts {
    private Attempts() {}

    public static Optional<String> findDisagreement(List<Exchange> exchanges) {
        for (List<Exchange> attempts : byIdentity(exchanges)) {
            List<Exchange> answered = finalAnswers(attempts);
            for (Exchange repeat : answered) {
                if (!repeat.result().equals(answered.getFirst().result())) {
                    return Optional.of("one call had two results:\n  " + answered.getFirst() + "\n  " + repeat);
                }
            }
        }
        return Optional.empty();
    }

    /** One exchange for each call that succeeded or may have. */
    public static List<Exchange> asCalls(List<Exchange> exchanges) {
        return Stream.concat(
                        exchanges.stream().filter(exchange -> exchange.identity() == null),
                        byIdentity(exchanges).stream().map(Attempts::asOneCall).filter(Objects::nonNull))
                .filter(call -> call.isOk() || call.isUnknown())
                .toList();
    }

    /** From its first sending to its first answer. Null if every attempt was turned away, so that it had no effect. */
    static @Nullable Exchange asOneCall(List<Exchange> all) {
        List<Exchange> attempts = all.stream()
                .filter(attempt -> !attempt.wasTurnedAway())
                .sorted(comparingLong(Exchange::sent))
                .toList();
        if (attempts.isEmpty()) {
            return null;
        }
        Exchange first = attempts.getFirst();
        if (attempts.size() == 1 && first.isConclusive()) {
            return first;
        }
        if (first.identity() == null && first.request().isTake() && first.answered() != Exchange.NEVER) {
            // An item that it may have removed is in its error, or else Confirms has added it and holds the client to
            // it.
            return first.result().item() == null ? null : first.during(first.sent(), Exchange.NEVER);
        }
        List<Exchange> answered = finalAnswers(attempts);
        if (answered.isEmpty()) {
            return Exchange.unanswered(first.caller(), first.identity(), first.request(), first.sent());
        }
        // A call that withdrew may have done so under the limit of any attempt.
        ModelRequest request = attempts.stream()
                .map(Exchange::request)
                .filter(ModelRequest::hasWaitLimit)
                .findFirst()
                .orElse(first.request());
        Exchange original = answered.getFirst();
        return original.asking(request).during(first.sent(), original.answered());
    }

    private static List<Exchange> finalAnswers(List<Exchange> attempts) {
        return attempts.stream()
                .filter(Exchange::isFinal)
                .sorted(comparingLong(Exchange::answered))
                .toList();
    }

    private static Collection<List<Exchange>> byIdentity(List<Exchange> exchanges) {
        return exchanges.stream()
                .filter(exchange -> exchange.identity() != null)
                .collect(groupingBy(exchange -> requireNonNull(exchange.identity())))
                .values();
    }
}
