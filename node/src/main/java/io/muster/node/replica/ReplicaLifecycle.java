package io.muster.node.replica;

import io.muster.node.identity.GroupRecord;
import io.muster.replication.HardState;
import io.muster.replication.LegacyForces;
import io.muster.replication.Log;
import io.muster.replication.LogPosition;
import io.muster.replication.Membership;
import io.muster.replication.RaftMessage;
import io.muster.replication.Trust;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a replica comes to this node, by a split or a move, and when it goes. */
final class ReplicaLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final Replicas groups;

    private final Map<Integer, GroupRecord> removed = new HashMap<>();

    /** Empty replicas made in this run for groups that the node had never heard of: perhaps a split's children. */
    private final Set<Integer> unborn = new HashSet<>();

    ReplicaLifecycle(NodeView view, Store store, ReplicaOutbox outbox, Replicas groups) {
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.groups = groups;
    }

    void addRemoved(int id, GroupRecord marker) {
        removed.put(id, marker);
    }

    /** A child that has spoken before the split was applied here keeps its term, and any data that it has. */
    void addChild(GroupReplica parent, GroupState state, SnapshotHeader birth) {
        int id = state.start();
        parent.hasLeftOutChild |= groups.leftOut.dependsOnParent(id);
        if (groups.leftOut.contains(id) || groups.loaderTakes(parent, state, birth)) {
            return;
        }
        GroupReplica early = groups.find(id);
        if (early != null && early.hasState() && early.replica.log().last().isBefore(birth.position())) {
            discard(id, early.replica.term(), "version 0.1.0 forced its parent back to before their split");
            early = groups.find(id);
        }
        if (proofOfRemoval(id, birth.position().term()) != null || (early != null && early.hasState())) {
            return;
        }
        removed.remove(id);
        HardState hardState = early == null || unborn.contains(id)
                ? parent.replica.childState(parent.appliedIndex(), early == null ? 0 : early.replica.term())
                : early.replica.hardState();
        if (early != null) {
            retire(early);
        }
        GroupRecord record = GroupRecord.of(GroupRecord.Base.SPLIT, hardState.bornAt(birth.position()));
        store.saveRecord(id, record.encode());
        GroupReplica child = groups.add(id, record, new Log(birth.position(), birth.membership()), state, false);
        child.eras.use(birth.eras());
        parent.dependants.add(child);
        child.replica.inheritTrustOf(parent.replica);
        if (parent.replica.leader() != null) {
            child.replica.standNow();
        } else {
            child.replica.awaitCandidate();
        }
        LOG.info("Group {} split off group {}", id, parent.id);
    }

    /** Deletes a replica on its own group's word, never because a map lacks it. */
    void remove(int id, Membership proof) {
        GroupReplica group = Objects.requireNonNull(groups.find(id));
        group.applySplitsOf(proof);
        group.noteIfSound();
        if (group.isPinned() || group.audit.isOverruled()) {
            return; // It will be told again.
        }
        GroupRecord marker = GroupRecord.removed(group.replica.term(), proof);
        retire(group);
        store.saveRecord(id, marker.encode());
        store.erase(id);
        removed.put(id, marker);
        LOG.info("Group {} has moved away", id);
    }

    /** Takes the next step for a replica that is outvoted. A copy that gave way to other work begins again. */
    void replace(GroupReplica group) {
        group.handOverToAnyFit();
        if (!group.audit.needsCopy()) {
            view.nodeThread().execute(() -> {
                if (!group.retired) {
                    discard(group.id, group.replica.term(), "its state differs from its peers'");
                }
            });
        } else if (!(groups.snapshots.jobOf(group) instanceof SnapshotJob.OutvotedCopy)) {
            groups.snapshots.start(group, () -> new SnapshotJob.OutvotedCopy(group, store));
        }
    }

    /** Replaces a replica by an empty one, which its peers refill. */
    void discard(int id, long term, String reason) {
        GroupReplica group = Objects.requireNonNull(groups.find(id));
        if (!group.isPinned()) {
            LOG.error("Group {}: discarding this replica, because {}", id, reason);
            retire(group);
            groups.addEmpty(id, HardState.empty(term));
            store.erase(id);
        }
    }

    /** Makes an empty replica if the sender counts this node as a member, later than any removal. */
    @Nullable
    GroupReplica greetStranger(int from, int id, RaftMessage message) {
        if (splitAgainIfUndone(id, message.term())) {
            return null;
        }
        long memberAtVersion = switch (message) {
            case RaftMessage.Append append -> append.membershipVersion();
            case RaftMessage.RecoveryRequest recoveryRequest
            when recoveryRequest.asVoter() -> recoveryRequest.membershipVersion();
            default -> 0;
        };
        Membership proof = proofOfRemoval(id, message.term());
        if (memberAtVersion > (proof == null ? 0 : proof.version())) {
            GroupRecord marker = removed.remove(id);
            if (marker != null) {
                // If the removal was undone, the history that went on has never counted on this node.
                return groups.addEmpty(id, proof == null ? HardState.unfilled() : marker.hardState());
            }
            unborn.add(id);
            return groups.addEmpty(id, groups.folder.isIntact(id) ? HardState.unfilled() : HardState.empty(0));
        }
        if (proof != null && message instanceof RaftMessage.RecoveryRequest recoveryRequest) {
            outbox.send(
                    from,
                    id,
                    new RaftMessage.RecoveryResponse(
                            0, recoveryRequest.life(), LogPosition.NOTHING, Trust.LOST, proof, proof));
        }
        return null;
    }

    /** False if this node has never had, and so never lost, any of the group as a replica of its own. */
    boolean hasHad(int id) {
        GroupReplica early = groups.find(id);
        return early == null
                ? removed.containsKey(id) || groups.leftOut.contains(id)
                : early.hasState() || early.replica.hardState().lost();
    }

    /** A child whose split was undone would be a second owner of its slots. The first owner's new child replaces it. */
    private boolean splitAgainIfUndone(int id, long term) {
        for (GroupReplica owner : groups.before(id)) {
            if (id < owner.end()
                    && LegacyForces.mayBeUndone(term, owner.replica.log().termAt(owner.appliedIndex()))) {
                owner.split(id);
                return true;
            }
        }
        return false;
    }

    /** Null if this node's replica was not removed, or its removal was undone before that term. */
    private @Nullable Membership proofOfRemoval(int id, long term) {
        GroupRecord marker = removed.get(id);
        return marker == null || LegacyForces.mayBeUndone(marker.hardState().term(), term) ? null : marker.membership();
    }

    private void retire(GroupReplica group) {
        groups.retire(group);
        unborn.remove(group.id);
    }
}
