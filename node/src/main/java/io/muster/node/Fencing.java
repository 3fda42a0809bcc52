package io.muster.node;

import io.muster.node.route.SystemCalls;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.state.api.Divergence;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has every group fence off a deployed type that this node has found not to be deterministic. */
final class Fencing {
    private static final Logger LOG = LoggerFactory.getLogger(Fencing.class);

    private final GroupState.Factory states;
    private final SystemCalls calls;
    private final Set<Divergence> underWay = new HashSet<>();

    Fencing(GroupState.Factory states, SystemCalls calls) {
        this.states = states;
        this.calls = calls;
    }

    void tick() {
        for (Divergence divergence : states.takeDivergences()) {
            if (underWay.add(divergence)) {
                LOG.warn("Fencing off a type that is not deterministic: {}", divergence);
                fenceFrom(0, divergence);
            }
        }
    }

    private void fenceFrom(long slot, Divergence divergence) {
        if (slot >= Slots.COUNT) {
            underWay.remove(divergence);
            return;
        }
        List<?> arguments = List.of(divergence.type(), divergence.version(), divergence.method());
        calls.call(Operation.RANGE_TYPE, Long.toString(slot), "$fence", arguments, true, result -> {
            long next =
                    Values.in(result) instanceof Map<?, ?> group && group.get("end") instanceof Long end ? end : slot;
            fenceFrom(next, divergence);
        });
    }
}
