package io.muster.objects.map;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Forecast;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.SumForecast;
import io.muster.objects.vectors.Total;
import io.muster.protocol.ByteReader;
import java.util.HashMap;
import java.util.Map;

/** What merges would reserve in a map, as {@link MergeStep} and {@link ShortMerges} do. */
final class MergeForecast implements Forecast {
    /** A shorter key's value is counted again for each merge, which costs less than remembering it. */
    private static final int SHORTEST_REMEMBERED = 256;

    private final Entries map;
    private final LogRules rules;
    private final Map<String, SumForecast> reached = new HashMap<>();
    private long longestNewValue;

    MergeForecast(Entries map, LogRules rules) {
        this.map = map;
        this.rules = rules;
    }

    @Override
    public long roomFor(String method, ByteReader in) {
        ShortMerges brief = switch (method) {
            case "merge", "merge-and-get" -> ShortMerges.of(in, false);
            case "merge-all" -> ShortMerges.of(in, true);
            case Combiner.METHOD -> ShortMerges.readCombined(in);
            default -> null;
        };
        if (brief != null) {
            return brief.roomIn(map, rules);
        }
        return switch (method) {
            case "merge", "merge-and-get" -> roomFor(Merges.readOne(new Arguments(method, in)));
            case "merge-all" -> roomFor(Merges.readAll(new Arguments(method, in)));
            case Combiner.METHOD -> roomFor(Merges.readToApply(in));
            default -> 0;
        };
    }

    private long roomFor(Merges merges) {
        long room = Merges.roomForOldValues(merges.parts().size());
        for (Merges.Part part : merges.parts()) {
            room += roomFor(part.key(), part.total());
        }
        return room;
    }

    private long roomFor(Key key, Total total) {
        int length = total.layout().length();
        SumForecast fresh = new SumForecast();
        SumForecast earlier = length < SHORTEST_REMEMBERED ? null : reached.putIfAbsent(key.toString(), fresh);
        Object held = map.get(key);
        Object old = held != null && total.layout().equals(StoredValues.layoutOf(held)) ? held : null;
        long dense = rules.footprint(Math.max(0, Entries.roomFor(key, old, MergeGrowth.denseBytes(length))));
        long room = earlier == null ? dense : 0;
        longestNewValue = Math.max(longestNewValue, room > 0 ? total.resultBytes() : 0);
        if (old == null && earlier == null) {
            return room + total.roomToStart();
        }
        return room
                + (earlier == null ? fresh : earlier)
                        .roomToMerge(
                                total,
                                old != null && dense == 0 && total.isFloatingSum()
                                        ? StoredValues.toAccumulator(old)
                                        : null);
    }

    @Override
    public long longestNewValue() {
        return longestNewValue;
    }
}
