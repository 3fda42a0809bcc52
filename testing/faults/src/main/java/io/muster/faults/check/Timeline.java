package io.muster.faults.check;

import static java.util.Comparator.comparingLong;

import io.muster.simulation.check.Exchange;
import java.util.List;
import java.util.function.Consumer;

/** Replays sendings and answers in order of time. At a tie the sending comes first, which assumes the least. */
final class Timeline {
    private Timeline() {}

    static void replay(List<Exchange> exchanges, Consumer<Exchange> sent, Consumer<Exchange> answered) {
        List<Exchange> bySending =
                exchanges.stream().sorted(comparingLong(Exchange::sent)).toList();
        int next = 0;
        for (Exchange exchange :
                exchanges.stream().sorted(comparingLong(Exchange::answered)).toList()) {
            while (next < bySending.size() && bySending.get(next).sent() <= exchange.answered()) {
                sent.accept(bySending.get(next++));
            }
            answered.accept(exchange);
        }
    }
}
