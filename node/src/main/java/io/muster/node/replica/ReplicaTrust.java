package io.muster.node.replica;

import io.muster.node.identity.FolderEvidence;
import io.muster.node.identity.GroupVote;
import io.muster.node.identity.LocalReplicas;
import io.muster.replication.Membership;
import io.muster.replication.Replica;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** How far this node's replicas can be trusted, taken together.  */
public final class ReplicaTrust implements LocalReplicas {
    private final Replicas groups;

    ReplicaTrust(Replicas groups) {
        this.groups = groups;
    }

    /** The operator says that the disk was current when this run began, so replicas need not wait for these nodes' word. */
    public void trustDisk(Set<Integer> absent) {
        groups.folder.excuse(absent, Membership.NOBODY);
    }

    @Override
    public void trustDiskByTicket(Set<Integer> absent, int holder) {
        groups.folder.excuse(absent, holder);
    }

    @Override
    public Set<Integer> partners() {
        Set<Integer> nodes = new TreeSet<>();
        replicas().forEach(replica -> nodes.addAll(replica.log().membership().everyone()));
        return nodes;
    }

    /** Of each replica that knows its group's. */
    public List<List<Integer>> voters() {
        return replicas()
                .map(replica -> replica.log().membership().voters())
                .filter(voters -> !voters.isEmpty())
                .toList();
    }

    @Override
    public boolean areAllLost() {
        return replicas().allMatch(replica -> replica.hardState().lost());
    }

    @Override
    public boolean areAllTrusted() {
        return replicas().noneMatch(Replica::isRecovering);
    }

    public boolean isAnyTrusted() {
        return !replicas().allMatch(Replica::isRecovering);
    }

    @Override
    public boolean isAnyServing() {
        // One that is vouched for may be trusted and counted within a turn, before its packets could say so.
        boolean isVouchedFor = groups.folder.excusedWitnesses() != null;
        return replicas()
                .anyMatch(replica ->
                        (isVouchedFor || !replica.isRecovering()) && replica.leaderId() != Membership.NOBODY);
    }

    @Override
    public boolean canOutvote(int node) {
        List<Replica> shared = replicas()
                .filter(replica -> replica.log().membership().isVoter(node))
                .toList();
        return shared.isEmpty() ? isAnyTrusted() : !shared.stream().allMatch(Replica::isRecovering);
    }

    @Override
    public void restart() {
        groups.folder.forgetProof();
        groups.all().forEach(GroupReplica::restart);
    }

    @Override
    public boolean isDiskProven() {
        return isAnyTrusted()
                && replicas()
                        .noneMatch(replica ->
                                replica.isRecovering() && !replica.hardState().lost());
    }

    @Override
    public void suspend() {
        groups.folder.suspend();
        doubtDisk(false);
    }

    /** Every replica must recover, whatever the mark, a ticket or the operator has said. */
    private void doubtDisk(boolean dataLost) {
        groups.folder.doubt(dataLost);
        groups.all().forEach(group -> group.loseTrust(dataLost));
        groups.leftOut.loseTrust(dataLost);
    }

    @Override
    public boolean hasVoter(int node) {
        return replicas().anyMatch(replica -> replica.log().membership().isVoter(node));
    }

    @Override
    public boolean areVotersTogether(int one, int other) {
        return replicas()
                .anyMatch(replica -> replica.log().membership().voters().containsAll(List.of(one, other)));
    }

    @Override
    public List<GroupVote> votesOnRefilling(int node, List<Integer> ids) {
        return ids.stream().flatMap(id -> voteOnRefilling(node, id).stream()).toList();
    }

    /** A node that missed a group's split is only a voter that lags, though it does not know who the others are. */
    private Optional<GroupVote> voteOnRefilling(int node, int id) {
        GroupReplica group = groups.find(id);
        if (group != null && group.hasState()) {
            return Optional.of(new GroupVote(id, group.replica.log().membership(), group.replica.canRefill(node)));
        }
        return groups.folder.isMarked(id) && !groups.lifecycle.hasHad(id)
                ? Optional.of(new GroupVote(id, Membership.UNKNOWN, true))
                : Optional.empty();
    }

    @Override
    public void useEvidence(FolderEvidence latest) {
        if (latest.isRefusedByPartner() && !groups.folder.isRefusedByPartner()) {
            doubtDisk(false);
        }
        groups.folder.useEvidence(latest);
    }

    @Override
    public void onPeerReplaced(int node) {
        groups.snapshots.cancelUploadsTo(node);
        for (GroupReplica group : groups.all()) {
            group.replica.onPeerReplaced(node);
            groups.activate(group);
        }
    }

    @Override
    public void loseTrust() {
        doubtDisk(true);
    }

    private Stream<Replica> replicas() {
        return groups.all().stream().map(group -> group.replica);
    }
}
