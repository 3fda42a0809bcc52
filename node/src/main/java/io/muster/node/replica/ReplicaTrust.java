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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far this node's replicas can be trusted, taken together. They share a disk, so they share what is learned of it. */
public final class ReplicaTrust implements LocalReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTrust.class);

    private final Replicas groups;
    private final IntactSlots intact;
    private final MarkedSlots marked;

    /** The slots that trusted replicas have held in this run. */
    private final SlotRanges proven = new SlotRanges();

    private @Nullable Set<Integer> excusedWitnesses;
    private FolderEvidence evidence = FolderEvidence.NONE;
    private boolean suspended;
    private boolean staysAlone;
    private boolean hasAskedOperator;

    ReplicaTrust(Replicas groups, IntactSlots intact, MarkedSlots marked) {
        this.groups = groups;
        this.intact = intact;
        this.marked = marked;
    }

    @Override
    public void trustDisk(Set<Integer> absent) {
        if (!evidence.isRefusedByPartner()) {
            excusedWitnesses = absent;
        }
    }

    void noteRangeOf(GroupReplica group) {
        if (group.isSound()) {
            intact.add(group.id, group.end());
            if (group.replica.isMarked()) {
                marked.add(group.id, group.end());
            }
            if (!group.replica.isRecovering()) {
                proven.add(group.id, group.end());
            }
        }
    }

    /** A trusted partner that refuses the folder may have shared calls with a later one, and nobody else's word outweighs that. */
    boolean isSuspended() {
        return suspended || evidence.isRefusedByPartner();
    }

    boolean isRefusedByPartner() {
        return evidence.isRefusedByPartner();
    }

    /** Whether the folder is as good as lost, though it keeps its data until a vote lets it start over. */
    boolean isRefused() {
        return evidence.isRefusedByPartner() || (evidence.isRefused() && !isAnyTrusted());
    }

    /**
     * Old copies could agree among themselves, so peers that know better first get a chance to say so. A sole voter does
     * not count on that: its disk may be a snapshot from before the cluster grew.
     */
    boolean mayRecoverUnaided(boolean isSoleVoter) {
        if (evidence.isRefused()) {
            return false;
        } else if (excusedWitnesses != null) {
            return true;
        } else if (evidence.isListening()) {
            return false;
        }
        boolean needsOperator = isSoleVoter && evidence.isRestart() && !staysAlone;
        if (needsOperator && !hasAskedOperator) {
            hasAskedOperator = true;
            LOG.warn(
                    "After a reboot, a cluster of one cannot tell its disk from an old snapshot. It serves once you run"
                            + " `muster trust-disk`, or if it is started with --stays-alone");
        }
        return !needsOperator;
    }

    /** The operator says that no other node has joined this one, or will. */
    public void stayAlone(boolean stated) {
        staysAlone = stated;
    }

    public boolean staysAlone() {
        return staysAlone;
    }

    boolean isCopy() {
        return evidence.isCopy();
    }

    boolean isMarked(int group) {
        return marked.contains(group);
    }

    boolean isProven(int group) {
        return proven.contains(group);
    }

    @Nullable
    Set<Integer> excusedWitnesses() {
        return excusedWitnesses;
    }

    @Override
    public Set<Integer> partners() {
        Set<Integer> nodes = new TreeSet<>();
        replicas().forEach(replica -> nodes.addAll(replica.log().membership().everyone()));
        return nodes;
    }

    @Override
    public boolean areAllLost() {
        return replicas().allMatch(replica -> replica.hardState().lost());
    }

    @Override
    public boolean areAllTrusted() {
        return replicas().noneMatch(Replica::isRecovering);
    }

    @Override
    public boolean isAnyTrusted() {
        return !replicas().allMatch(Replica::isRecovering);
    }

    @Override
    public boolean isAnyServing() {
        return replicas().anyMatch(replica -> replica.leaderId() != Replica.NOBODY);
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
        suspended = true;
        doubtDisk();
    }

    /** Every replica must recover, whatever the mark, a ticket or the operator has said. */
    private void doubtDisk() {
        excusedWitnesses = null;
        proven.clear();
        marked.clear();
        groups.all().forEach(group -> group.loseTrust(false));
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
        return isMarked(id) && !groups.lifecycle.hasHad(id)
                ? Optional.of(new GroupVote(id, Membership.UNKNOWN, true))
                : Optional.empty();
    }

    @Override
    public void useEvidence(FolderEvidence latest) {
        if (latest.isRefusedByPartner() && !evidence.isRefusedByPartner()) {
            doubtDisk();
        }
        evidence = latest;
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
        excusedWitnesses = null;
        intact.clear();
        proven.clear();
        marked.clear();
        groups.all().forEach(group -> group.loseTrust(true));
    }

    private Stream<Replica> replicas() {
        return groups.all().stream().map(group -> group.replica);
    }
}
