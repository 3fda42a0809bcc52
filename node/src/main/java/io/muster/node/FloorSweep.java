package io.muster.node;

import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.SystemCalls;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.state.api.ResultHolder;
import io.muster.state.apply.Floors;
import java.util.List;

/** While this node is more than half full, has its groups free the results from before their clients' checkpoints. */
final class FloorSweep {
    private static final long EVERY_MILLIS = 500;

    private final Replicas groups;
    private final SystemCalls calls;
    private final long limitBytes;
    private long nextAt;
    private int underWay;

    FloorSweep(Replicas groups, SystemCalls calls, long limitBytes) {
        this.groups = groups;
        this.calls = calls;
        this.limitBytes = limitBytes;
    }

    void tick(long now, long stateBytes) {
        if (now < nextAt || underWay > 0 || stateBytes <= limitBytes / 2) {
            return;
        }
        nextAt = now + EVERY_MILLIS;
        for (GroupReplica group : List.copyOf(groups.all())) {
            if (group.hasState() && !group.isBusy()) {
                String start = Integer.toString(group.state().start());
                group.state().view().nextHolders().forEach(holder -> ask(start, holder));
            }
        }
    }

    /** A call that fails is made again by a later search. */
    private void ask(String start, ResultHolder holder) {
        underWay++;
        String slot = Integer.toString(holder.slotOfCheckpoint());
        List<?> client = List.of(holder.generation(), holder.name());
        calls.call(Operation.RANGE_TYPE, slot, Floors.ASK_METHOD, client, false, result -> {
            if (Values.in(result) instanceof Long floor && floor > holder.floor()) {
                List<?> arguments = List.of(holder.generation(), holder.name(), floor);
                calls.call(Operation.RANGE_TYPE, start, Floors.RAISE_METHOD, arguments, true, _ -> underWay--);
            } else {
                underWay--;
            }
        });
    }
}
