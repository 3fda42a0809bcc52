package io.muster.simulation.cluster;

import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.state.api.GroupState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The order of tasks' writes, at its source. A client's two reads are a round trip apart, and the second waits behind the
 * write that it should miss, so they seldom show a breach.
 */
public final class WriteOrder {
    private final List<Pair> pairs = new ArrayList<>();

    private record Pair(long namespace, String earlier, String later, Set<Object> seenEarlier) {}

    /** No entry may be in the later map on any replica until an equal one has been in the earlier map on some replica. */
    public void require(long namespace, String earlier, String later) {
        pairs.add(new Pair(namespace, earlier, later, new HashSet<>()));
    }

    void checkAfterWrites(GroupState state, Machine machine) {
        for (Pair pair : pairs) {
            pair.seenEarlier.addAll(entriesOf(state, pair.namespace, pair.earlier));
            Set<?> later = entriesOf(state, pair.namespace, pair.later);
            if (!pair.seenEarlier.containsAll(later)) {
                throw new Violation(machine + " wrote " + later + " to " + pair.later + " while " + pair.earlier
                        + " had only held " + pair.seenEarlier);
            }
        }
    }

    private static Set<?> entriesOf(GroupState state, long namespace, String map) {
        return StateReads.readIfHeld(state, namespace, ModelRequest.of("map", map, "all"))
                                .filter(ModelResult::isOk)
                                .map(ModelResult::value)
                                .orElse(null)
                        instanceof Map<?, ?> entries
                ? entries.entrySet()
                : Set.of();
    }
}
