package io.muster.node.replica;

import io.muster.node.compat.OldHolds;
import io.muster.node.entry.Commands;
import io.muster.node.entry.Pieces;
import io.muster.objects.compat.LogRules;
import io.muster.replication.Entry;
import io.muster.replication.Log;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Tells one replica's state which {@link OldHolds} were granted, before it applies them. A node's start searches its
 * whole disk. That may end sooner than the group's log, so a hold near its end also waits for the entries that follow.
 */
final class ReadAhead {
    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;

    // What the committed entries up to an index show.
    private OldHolds shown = new OldHolds();
    private final Pieces pieces = new Pieces();
    private long readIndex;

    /** Nothing that is still to come in this log can bear on the entries up to here. */
    private long finalIndex;

    // The holds of the entry that is next.
    private List<OldHolds.Hold> holds = List.of();
    private long holdsIndex;

    ReadAhead(ReplicaServices services, Replicas groups, GroupReplica group) {
        this.services = services;
        this.groups = groups;
        this.group = group;
    }

    /** No entries will come but those on disk. */
    void expectNoMore() {
        finalIndex = Long.MAX_VALUE;
    }

    /** Comes before each entry is applied. Returns false if it must wait until more has been committed. */
    boolean prepare(long index, Entry entry) {
        if (!OldHolds.mayBeIn(entry)) {
            forgetIfPassed(index);
            return true;
        }
        if (holdsIndex != index) {
            holdsIndex = index;
            holds = OldHolds.in(entry, group.applier.pieces);
        }
        if (!holds.stream().allMatch(this::isShownGranted)) {
            readFrom(index);
            if (!holds.stream().allMatch(this::isShownGranted) && mayWait(index)) {
                return false;
            }
        }
        if (!holds.isEmpty()) {
            group.state()
                    .foreseeGrants(holds.stream()
                            .filter(this::isShownGranted)
                            .map(OldHolds.Hold::id)
                            .collect(Collectors.toSet()));
            holds.forEach(shown::forget);
        }
        return true;
    }

    private boolean isShownGranted(OldHolds.Hold hold) {
        return shown.showsGranted(hold) || groups.diskShowsGranted(hold);
    }

    /** Nothing follows a hold that was refused, so the wait must end before the entries fill the heap. */
    private boolean mayWait(long index) {
        Log log = group.replica.log();
        long waitingBytes = log.bytesAfter(index) - log.bytesAfter(group.replica.commit());
        return index > finalIndex
                && waitingBytes
                        < services.settings().keptLogBytes() / 2 / groups.all().size();
    }

    private void readFrom(long index) {
        if (readIndex < index) {
            readIndex = index - 1;
            pieces.restore(group.applier.pieces.toList());
        }
        while (readIndex < group.replica.commit()) {
            Entry entry = group.replica.log().entryAt(++readIndex);
            shown.read(entry, pieces);
            // A start must get past each split, to find the child's state.
            if (entry.kind() == Commands.SPLIT || Commands.hasCallsUnder(LogRules.CURRENT, entry)) {
                finalIndex = Math.max(finalIndex, readIndex);
            }
        }
    }

    private void forgetIfPassed(long index) {
        if (readIndex != 0 && readIndex < index) {
            readIndex = 0;
            shown = new OldHolds();
            pieces.restore(List.of());
        }
    }
}
