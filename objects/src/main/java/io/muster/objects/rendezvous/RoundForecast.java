package io.muster.objects.rendezvous;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Forecast;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.SumForecast;
import io.muster.protocol.ByteReader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** What contributions would reserve in an allreduce, as {@link OpenRound} and {@link OpenSum} do. */
final class RoundForecast implements Forecast {
    private final Map<Long, OpenRound> open;
    private final LongPredicate isOver;
    private final LogRules rules;
    private final Map<Long, SumForecast> reached = new HashMap<>();
    private long longestNewValue;

    RoundForecast(Map<Long, OpenRound> open, LongPredicate isOver, LogRules rules) {
        this.open = open;
        this.isOver = isOver;
        this.rules = rules;
    }

    @Override
    public long roomFor(String method, ByteReader in) {
        if (!method.equals("contribute")) {
            return 0;
        }
        Contributions given = Contributions.readOne(new Arguments(method, in), false, rules);
        if (isOver.test(given.round())) {
            return 0;
        }
        Addend total = given.addend();
        OpenRound round = open.get(given.round());
        SumForecast fresh = total.forecast();
        SumForecast earlier = reached.putIfAbsent(given.round(), fresh);
        if (round == null && earlier == null) {
            int parties = given.target().parties();
            longestNewValue = Math.max(longestNewValue, total.resultBytes());
            return rules.footprint((long) Long.BYTES * parties) + rules.footprint(OpenSum.bytesToOpen(given));
        }
        return (earlier == null ? fresh : earlier)
                .roomToMerge(
                        total,
                        round instanceof OpenSum sum && sum.terms.equals(given.terms()) ? sum.accumulator() : null);
    }

    @Override
    public long longestNewValue() {
        return longestNewValue;
    }
}
