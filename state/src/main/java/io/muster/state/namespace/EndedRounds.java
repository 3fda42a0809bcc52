package io.muster.state.namespace;

import io.muster.state.api.SlowRound;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The slowest rounds of each namespace that have yet to be reported. They outlast their namespace, and are in no snapshot. */
public final class EndedRounds {
    private static final int MOST_NAMESPACES = 32;

    private final NavigableMap<Long, List<SlowRound>> byNamespace = new TreeMap<>();

    public void add(SlowRound round) {
        List<SlowRound> rounds = byNamespace.computeIfAbsent(round.namespace(), _ -> new ArrayList<>());
        rounds.add(round);
        if (rounds.size() > SlowRound.KEPT) {
            rounds.sort(SlowRound.SLOWEST_FIRST);
            rounds.removeLast();
        }
        if (byNamespace.size() > MOST_NAMESPACES) {
            byNamespace.pollFirstEntry();
        }
    }

    public List<SlowRound> take() {
        List<SlowRound> all =
                byNamespace.values().stream().flatMap(List::stream).toList();
        byNamespace.clear();
        return all;
    }
}
