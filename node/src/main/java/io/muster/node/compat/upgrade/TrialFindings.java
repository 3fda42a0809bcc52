package io.muster.node.compat.upgrade;

import io.muster.node.replica.GroupReplica;
import io.muster.node.replica.Replicas;
import io.muster.node.status.Absence;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node's replicas have shown since their folder went on trial. */
public record TrialFindings(Replicas groups) {
    /** Why the upgrade must be refused, or null. */
    public @Nullable String fault() {
        for (GroupReplica group : groups.all()) {
            if (group.hasState() && group.state().view().restsOnEstimate()) {
                return "the log of group " + group.id + " does not say what release 0.3.0 did with a Redis pipeline";
            } else if (group.audit.differs()) {
                return "the replicas of group " + group.id
                        + " differ, and a backup holds only one side, which may be the wrong one."
                        + " First stop the nodes and run `muster salvage` on all their folders, which names the objects and keys to put right after the restore";
            }
        }
        return null;
    }

    /** Empty once each replica has applied all the earlier release's entries, and has been found equal to all its peers. */
    public String obstacle() {
        List<Absence> absences = groups.absences();
        if (!absences.isEmpty()) {
            return absences.getFirst().describe();
        }
        return groups.all().stream()
                .filter(group -> !group.audit.hasAgreed())
                .map(group -> "has yet to compare its replica of group " + group.id + " with the others")
                .findFirst()
                .orElse("");
    }

    /** Replicas replay from snapshots of their own, so each may know of other keys. */
    public List<String> keysInDoubt() {
        return groups.all().stream()
                .filter(GroupReplica::hasState)
                .flatMap(group -> group.state().view().keysInDoubt().stream())
                .sorted()
                .toList();
    }

    /** A later entry may settle a contest, so this counts only once there is no {@link #obstacle}. */
    public boolean hasContestedKey() {
        return groups.all().stream()
                .anyMatch(group -> group.hasState() && group.state().view().hasContestedKey());
    }

    /** Each group is in the share of its first voter. */
    public HalfDoneWorkers workersInShareOf(int node) {
        HalfDoneWorkers workers = new HalfDoneWorkers();
        for (GroupReplica group : groups.all()) {
            if (group.hasState()
                    && Collections.min(group.replica.log().membership().voters()) == node) {
                group.state().view().surveyOldWorkers(workers);
            }
        }
        return workers;
    }
}
