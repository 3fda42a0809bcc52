package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.wire.EraTable;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.replication.Entry;
import io.muster.replication.LegacyForces;
import io.muster.replication.LogPosition;
import io.muster.replication.Membership;
import io.muster.state.api.GroupState;
import java.util.List;

/** Applies the log entries that give the upper part of a group's range to a new group. */
record SplitEntries(NodeView view, Replicas groups, GroupReplica parent) {
    void apply(Entry entry) {
        if (entry.kind() == Commands.SPLIT) {
            applySplit(entry);
        } else {
            applyCession(entry);
        }
    }

    private void applySplit(Entry entry) {
        Commands.Split split = Commands.Split.read(entry);
        if (parent.canSplitAt(split.slot(), membership())) {
            splitOff(split.slot(), split.rules(), LegacyForces.birthBy(entry));
        }
    }

    /** Only version 0.1.0 logged these, after a forced recovery. */
    private void applyCession(Entry entry) {
        LogPosition standIn =
                LegacyForces.standIn(parent.replica.log().termAt(parent.appliedIndex() - 1), parent.id, entry);
        for (ByteReader slots = entry.body(); slots.hasMore(); ) {
            int slot = slots.natural();
            if (slot < parent.end()) {
                splitOff(slot, Commands.UNMARKED, standIn);
            }
        }
    }

    private void splitOff(int slot, LogRules rules, LogPosition birth) {
        Membership membership = membership();
        groups.snapshots.cancel(parent);
        // Before anything of the child's, so that a restart replays this far and finds its state.
        parent.replica.saveCommit();
        parent.state().follow(rules);
        GroupState upper = parent.state().splitOff(slot);
        if (membership.isVoter(view.self())) {
            Membership founders = Membership.founding(membership.voters(), membership.planVersion());
            EraTable inherited = parent.eras.table().endingAt(parent.appliedIndex());
            groups.lifecycle.addChild(parent, upper, new SnapshotHeader(birth, founders, inherited, List.of()));
        }
        Primary primary = parent.primary();
        if (primary != null) {
            primary.leader.announceCommit();
            parent.notices.tellAll();
        }
    }

    private Membership membership() {
        return parent.replica.log().membershipAt(parent.appliedIndex());
    }
}
