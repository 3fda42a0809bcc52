package io.muster.node;

import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.SystemCalls;
import io.muster.placement.directory.NamespaceQuotas;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.state.api.ResultHolder;
import io.muster.state.apply.Floors;
import io.muster.state.records.Claimants;
import java.util.List;
import java.util.Set;

/**
 * Has this node's groups free the results from before their clients' checkpoints: in namespaces that have a quota, and in
 * all while the node is more than half full.
 */
final class FloorSweep {
    private static final long EVERY_MILLIS = 500;

    private final Replicas groups;
    private final SystemCalls calls;
    private final long limitBytes;
    private long nextAt;
    private int underWay;
    private Set<Long> withQuotas = Set.of();
    private boolean isAskingOfQuotas;

    FloorSweep(Replicas groups, SystemCalls calls, long limitBytes) {
        this.groups = groups;
        this.calls = calls;
        this.limitBytes = limitBytes;
    }

    void tick(long now, long stateBytes) {
        if (now < nextAt || underWay > 0) {
            return;
        }
        nextAt = now + EVERY_MILLIS;
        for (GroupReplica group : List.copyOf(groups.all())) {
            if (group.hasState() && !group.isBusy()) {
                int start = group.state().start();
                group.state()
                        .view()
                        .nextHolders(stateBytes > limitBytes / 2, this::hasQuota)
                        .forEach(holder -> ask(start, holder));
            }
        }
    }

    /** As the directory last said. Its next answer serves a later search. */
    private boolean hasQuota(long generation) {
        if (generation != CallHeader.DEFAULT_NAMESPACE && !isAskingOfQuotas) {
            isAskingOfQuotas = true;
            calls.call(
                    SystemTypes.NAMESPACES,
                    SystemTypes.NAMESPACES_OBJECT,
                    NamespaceQuotas.ASK_METHOD,
                    List.of(),
                    false,
                    result -> {
                        isAskingOfQuotas = false;
                        if (Values.in(result) instanceof List<?> answer) {
                            withQuotas = NamespaceQuotas.limitedIn(answer);
                        }
                    });
        }
        return withQuotas.contains(generation);
    }

    /** A call that fails is made again by a later search. */
    private void ask(int start, ResultHolder holder) {
        underWay++;
        String slot = Integer.toString(holder.slotOfCheckpoint());
        List<?> client = List.of(holder.generation(), holder.name(), holder.choosesNumbers());
        calls.call(Operation.RANGE_TYPE, slot, Floors.ASK_METHOD, client, false, result -> {
            underWay--;
            if (Values.in(result) instanceof Long floor && floor > holder.floor()) {
                passOn(start, holder, floor);
            }
        });
    }

    /** Claims go first, since no search finds them once their holder has the floor. */
    private void passOn(int start, ResultHolder holder, long floor) {
        Runnable raiseOwn = () -> raise(start, holder.generation(), holder.name(), floor, () -> {});
        if (holder.choosesNumbers()) {
            String claimant = Claimants.nameFor(holder.name());
            raise(Claimants.slotOf(claimant), holder.generation(), Values.utf8(claimant), floor, raiseOwn);
        } else {
            raiseOwn.run();
        }
    }

    private void raise(int slot, long generation, byte[] name, long floor, Runnable ifTakenIn) {
        underWay++;
        List<?> arguments = List.of(generation, name, floor);
        calls.call(Operation.RANGE_TYPE, Integer.toString(slot), Floors.RAISE_METHOD, arguments, true, result -> {
            underWay--;
            if (Values.in(result) instanceof Boolean isTakenIn && isTakenIn) {
                ifTakenIn.run();
            }
        });
    }
}
