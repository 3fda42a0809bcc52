package io.muster.replication;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Chooses a leader's next step towards a target set of voters. It adds before it removes, so no step lowers safety. */
record Move(Leader leader, RaftState state, long planVersion, List<Integer> target) {
    void step() {
        Membership now = state.log.membership();
        for (int learner : now.learners()) {
            if (!target.contains(learner)) {
                leader.changeMembership(now.without(learner, planVersion));
                return;
            }
        }
        if (now.voters().size() > target.size() && dropSurplusVoter(now)) {
            return;
        }
        for (int learner : now.learners()) {
            Progress progress = Objects.requireNonNull(leader.progressOf(learner));
            if (leader.keepsUp(progress) && progress.admittedLife == progress.life) {
                leader.changeMembership(now.withVoter(learner, progress.life, planVersion));
                return;
            }
        }
        target.stream()
                .filter(node -> !now.has(node))
                .findFirst()
                .ifPresent(node -> leader.changeMembership(now.withLearner(node, planVersion)));
    }

    private boolean dropSurplusVoter(Membership now) {
        List<Integer> surplus = now.voters().stream()
                .filter(node -> !target.contains(node))
                .sorted(Comparator.comparing(this::isHealthy).thenComparing(node -> node == state.self))
                .toList();
        int leaving = surplus.getFirst();
        if (leaving == state.self) {
            leader.handOverToAny(target);
            return false;
        }
        Membership next = now.without(leaving, planVersion);
        if (next.voters().stream().filter(this::isHealthy).count() < next.majority()) {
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
