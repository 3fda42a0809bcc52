package io.muster.replication;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Chooses a leader's next step towards a target set of voters. It adds before it removes, so no step lowers safety. A
 * newcomer takes the place of the voter that leaves the others best spread, so no step puts more of a quorum in one zone.
 */
record Move(Leader leader, RaftState state, long planVersion, List<Integer> target) {
    void step() {
        Membership now = state.log.membership();
        if (now.isSwap()) {
            List<Integer> unwanted = surplusAmong(now.swapping());
            // If neither is wanted, the leader may have nobody to hand over to.
            Comparator<Integer> selfLast = Comparator.comparing(node -> node == state.self);
            drop(now, unwanted.stream().min(selfLast).orElse(now.swapping().getFirst()));
            return;
        }
        for (int learner : now.learners()) {
            if (!target.contains(learner)) {
                leader.changeMembership(now.without(learner, planVersion));
                return;
            }
        }
        if (now.voters().size() > target.size() && !mustAddFirst(now) && drop(now, bestToLeave(now.voters()))) {
            return;
        }
        List<Integer> ready = now.learners().stream().filter(this::isReady).toList();
        List<Integer> due = hasChoiceOfZones(now) ? nextToAdd(now, ready) : ready;
        if (!due.isEmpty()) {
            promote(now, due.getFirst(), progressOf(due.getFirst()).life);
            return;
        }
        target.stream()
                .filter(node -> !now.has(node))
                .findFirst()
                .ifPresent(node -> leader.changeMembership(now.withLearner(node, planVersion)));
    }

    private boolean isReady(int learner) {
        Progress progress = progressOf(learner);
        return leader.keepsUp(progress) && progress.admittedLife == progress.life;
    }

    private Progress progressOf(int learner) {
        return Objects.requireNonNull(leader.progressOf(learner));
    }

    /** Four voters in two zones would leave a majority in one of them. */
    private boolean mustAddFirst(Membership now) {
        return target.size() >= 3
                && now.voters().size() == target.size() + 1
                && crowdingWithout(bestToLeave(now.voters()), now.voters()) > state.host.crowdingOf(target);
    }

    /** In a swap, it is the voter that leaves that is chosen. */
    private boolean hasChoiceOfZones(Membership now) {
        return now.voters().size() >= 3 && target.size() >= 3 && now.voters().size() != target.size();
    }

    /**
     * Ready learners that spread the voters as well as any could, or none. Four voters cannot do without a zone that has two
     * of them, so the fourth waits until the fifth is ready to follow.
     */
    private List<Integer> nextToAdd(Membership now, List<Integer> ready) {
        List<Integer> missing =
                target.stream().filter(node -> !now.isVoter(node)).toList();
        boolean inPairs = now.voters().size() % 2 == 1 && now.voters().size() + 2 <= target.size();
        Stream<List<Integer>> choices = inPairs
                ? missing.stream()
                        .flatMap(one ->
                                missing.stream().filter(other -> other > one).map(other -> List.of(one, other)))
                : missing.stream().map(List::of);
        Comparator<List<Integer>> byCrowding = Comparator.comparingInt(added -> state.host.crowdingOf(
                Stream.concat(now.voters().stream(), added.stream()).toList()));
        return choices.min(byCrowding.thenComparing(added -> !ready.containsAll(added)))
                .filter(ready::containsAll)
                .orElse(List.of());
    }

    /** One more voter raises the majority only if their number was odd. */
    private void promote(Membership now, int learner, long life) {
        Membership added = now.withVoter(learner, life, planVersion);
        boolean swaps = now.voters().size() == target.size() && target.size() % 2 == 1;
        leader.changeMembership(
                swaps ? now.withVoterInPlaceOf(bestToLeave(added.voters()), learner, life, planVersion) : added);
    }

    private int bestToLeave(List<Integer> voters) {
        Comparator<Integer> byCrowdingLeft = Comparator.comparingInt(leaving -> crowdingWithout(leaving, voters));
        return Collections.min(
                surplusAmong(voters),
                byCrowdingLeft.thenComparing(this::isHealthy).thenComparing(node -> node == state.self));
    }

    private int crowdingWithout(int leaving, List<Integer> voters) {
        return state.host.crowdingOf(
                voters.stream().filter(node -> node != leaving).toList());
    }

    private List<Integer> surplusAmong(List<Integer> voters) {
        return voters.stream().filter(node -> !target.contains(node)).toList();
    }

    private boolean drop(Membership now, int leaving) {
        if (leaving == state.self) {
            leader.handOverToAny(target);
            return false;
        }
        Membership next = now.without(leaving, planVersion);
        if (!next.isQuorum(this::isHealthy)) {
            return false;
        }
        leader.changeMembership(next);
        return true;
    }

    private boolean isHealthy(int node) {
        Progress progress = leader.progressOf(node);
        return progress == null || (progress.trusted && leader.keepsUp(progress));
    }
}
