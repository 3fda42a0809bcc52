package io.muster.node;

import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.route.SystemCalls;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.state.api.GroupState;
import io.muster.state.api.WaitingReruns;
import io.muster.state.apply.LeaseLoans;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** While a rerun waits long for a lease in a group that this node leads, looks for the circles that {@link LeaseLoans} end. */
final class RerunDeadlocks {
    private static final long PAUSE_MILLIS = 1000;

    private final Replicas groups;
    private final SystemCalls calls;
    private Set<Object> waitedBefore = Set.of();
    private long nextAt;
    private boolean isSearching;

    RerunDeadlocks(Replicas groups, SystemCalls calls) {
        this.groups = groups;
        this.calls = calls;
    }

    void tick(long now) {
        if (isSearching) {
            nextAt = now + PAUSE_MILLIS;
        } else if (now >= nextAt) {
            nextAt = now + PAUSE_MILLIS;
            Set<Object> waiting = new HashSet<>();
            ledHere().forEach(state -> state.view().waitingReruns().forEach(at -> waiting.addAll(at.reruns())));
            isSearching = !Collections.disjoint(waiting, waitedBefore);
            waitedBefore = waiting;
            if (isSearching) {
                ask(0, new ArrayList<>());
            }
        }
    }

    /** If a group does not answer, the circles found so far are still ended. A later search makes up for any failed call. */
    private void ask(int slot, List<WaitingReruns> found) {
        calls.call(Operation.RANGE_TYPE, Integer.toString(slot), LeaseLoans.ASK_METHOD, List.of(), false, result -> {
            ByteReader in = new ByteReader(result);
            int end = Status.of(in.u8()) == Status.OK ? LeaseLoans.readAnswer(in, found) : Slots.COUNT;
            if (end < Slots.COUNT) {
                ask(end, found);
            } else {
                isSearching = false;
                lend(WaitingReruns.inCircles(found));
            }
        });
    }

    private void lend(List<WaitingReruns> circles) {
        for (GroupState state : ledHere()) {
            for (List<?> loan : state.view().loansTo(circles)) {
                calls.call(
                        Operation.RANGE_TYPE,
                        Integer.toString(state.start()),
                        LeaseLoans.LEND_METHOD,
                        loan,
                        true,
                        _ -> {});
            }
        }
    }

    private List<GroupState> ledHere() {
        return groups.all().stream()
                .filter(group -> group.isPrimary() && group.hasState() && !group.isBusy())
                .map(GroupReplica::state)
                .toList();
    }
}
