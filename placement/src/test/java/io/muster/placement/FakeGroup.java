package io.muster.placement;

import io.muster.placement.map.ReplicaReport;
import io.muster.state.api.GroupState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A group whose replicas share one state. It elects, moves and splits as a real one would, a step at a time. */
public final class FakeGroup {
    private static final long CATCH_UP_MILLIS = 300;

    public GroupState state;
    final List<Integer> voters;
    final Map<Integer, Long> learnersSince = new TreeMap<>();
    public int primary;
    long term = 1;
    public long appliedIndex;
    long membershipVersion;
    long followedPlan;
    long callsPerSecond;
    long bytes;

    FakeGroup(GroupState state, List<Integer> voters, int primary) {
        this.state = state;
        this.voters = new ArrayList<>(voters);
        this.primary = primary;
    }

    public int id() {
        return state.start();
    }

    boolean isHeldBy(int node) {
        return voters.contains(node) || learnersSince.containsKey(node);
    }

    void elect(BiPredicate<Integer, Integer> reaches) {
        Predicate<Integer> hasMajority = node ->
                2 * voters.stream().filter(voter -> reaches.test(node, voter)).count() > voters.size();
        if (primary < 0 || !hasMajority.test(primary)) {
            lead(voters.stream().filter(hasMajority).findFirst().orElse(-1));
        }
    }

    public void lead(int node) {
        term += node == primary ? 0 : 1;
        primary = node;
    }

    /** Takes one step, and returns the node that became a learner or -1. */
    int moveTo(long plan, List<Integer> target, IntPredicate reachable, long now) {
        if (plan < followedPlan) {
            return -1;
        }
        followedPlan = plan;
        learnersSince.keySet().retainAll(target);
        for (int node : target) {
            if (!voters.contains(node)) {
                if (learnersSince.putIfAbsent(node, now) == null) {
                    return node;
                }
                if (now - learnersSince.get(node) >= CATCH_UP_MILLIS && reachable.test(node)) {
                    learnersSince.remove(node);
                    voters.add(node);
                    membershipVersion++;
                }
                return -1;
            }
        }
        if (!target.contains(primary)) {
            target.stream().filter(reachable::test).findFirst().ifPresent(this::lead);
        } else if (voters.retainAll(target)) {
            membershipVersion++;
        }
        return -1;
    }

    ReplicaReport report(IntPredicate reachable, long calls) {
        return new ReplicaReport(
                id(),
                state.end(),
                term,
                primary >= 0 && reachable.test(primary) ? primary : -1,
                membershipVersion,
                List.copyOf(voters),
                List.copyOf(learnersSince.keySet()),
                voters.stream().filter(voter -> !reachable.test(voter)).toList(),
                false,
                List.of(),
                false,
                false,
                state.view().isRestoring(),
                false,
                appliedIndex,
                calls,
                0,
                0,
                bytes);
    }
}
