package io.muster.node.group;

import io.muster.replication.HardState;
import io.muster.replication.LegacyForces;
import io.muster.replication.Log;
import io.muster.replication.Membership;
import io.muster.replication.Message;
import io.muster.replication.Position;
import io.muster.replication.Standing;
import io.muster.state.GroupState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a replica comes to this node, by a split or a move, and when it goes. */
final class GroupLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(GroupLifecycle.class);

    private final Services services;
    private final Groups groups;
    private final IntactSlots intact;
    private final Map<Integer, GroupRecord> removed = new HashMap<>();

    /** Empty replicas made in this run for groups that the node had never heard of: perhaps a split's children. */
    private final Set<Integer> unborn = new HashSet<>();

    GroupLifecycle(Services services, Groups groups, IntactSlots intact) {
        this.services = services;
        this.groups = groups;
        this.intact = intact;
    }

    void addRemoved(int id, GroupRecord marker) {
        removed.put(id, marker);
    }

    /** A child that has spoken before the split was applied here keeps its term, and any data that it has (M4). */
    void addChild(Group parent, GroupState state, SnapshotHeader birth) {
        int id = state.start();
        if (groups.loaderTakes(parent, state, birth)) {
            return;
        }
        Group early = groups.find(id);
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
        services.store().saveRecord(id, record.encode());
        Group child = groups.add(id, record, new Log(birth.position(), birth.membership()), state, false);
        parent.dependants.add(child);
        if (parent.replica.leader() != null) {
            child.replica.standNow();
        } else {
            child.replica.awaitCandidate();
        }
        LOG.info("Group {} split off group {}", id, parent.id);
    }

    /** Deletes a replica on its own group's word, never because a map lacks it (M6). */
    void remove(int id, Membership proof) {
        Group group = Objects.requireNonNull(groups.find(id));
        group.applySplitsOf(proof);
        if (group.isPinned()) {
            return; // It will be told again.
        }
        GroupRecord marker = new GroupRecord(GroupRecord.Base.REMOVED, HardState.empty(group.replica.term()), 0, proof);
        retire(group);
        services.store().saveRecord(id, marker.encode());
        services.store().erase(id);
        removed.put(id, marker);
        LOG.info("Group {} has moved away", id);
    }

    /** Replaces a replica by an empty one, which its peers refill. */
    void discard(int id, long term, String reason) {
        Group group = Objects.requireNonNull(groups.find(id));
        if (!group.isPinned()) {
            LOG.error("Group {}: discarding this replica, because {}", id, reason);
            retire(group);
            groups.addEmpty(id, HardState.empty(term));
            services.store().erase(id);
        }
    }

    /** Makes an empty replica if the sender counts this node as a member, later than any removal. */
    @Nullable
    Group greetStranger(int from, int id, Message message) {
        if (splitAgainIfUndone(id, message.term())) {
            return null;
        }
        long memberAtVersion = switch (message) {
            case Message.Append append -> append.membershipVersion();
            case Message.Inquiry inquiry when inquiry.asVoter() -> inquiry.membershipVersion();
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
            return groups.addEmpty(id, intact.contains(id) ? HardState.unfilled() : HardState.empty(0));
        }
        if (proof != null && message instanceof Message.Inquiry inquiry) {
            GroupHost.send(
                    services.peers(),
                    from,
                    id,
                    new Message.Testimony(0, inquiry.life(), Position.NOTHING, Standing.LOST, proof, proof));
        }
        return null;
    }

    /** A child whose split was undone would be a second owner of its slots. The first owner's new child replaces it. */
    private boolean splitAgainIfUndone(int id, long term) {
        for (Group owner : groups.before(id)) {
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

    private void retire(Group group) {
        groups.retire(group);
        unborn.remove(group.id);
    }
}
