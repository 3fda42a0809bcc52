package io.muster.node.replica;

import io.muster.node.compat.OldCalls;
import io.muster.node.compat.OldHolds;
import io.muster.node.entry.Commands;
import io.muster.objects.compat.LogRules;
import io.muster.replication.Entry;
import io.muster.replication.Log;
import io.muster.state.api.HoldEvidence;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Tells one replica's state what the log shows of {@link OldHolds}, before it applies them. A node's start searches its
 * whole disk. That may end sooner than the group's log, so a hold near its end also waits for the entries that follow.
 */
final class ReadAhead {
    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;

    // What the committed entries up to an index show.
    private OldHolds shown = new OldHolds();
    private OldCalls calls = new OldCalls(List.of());
    private long readIndex;

    /** Nothing that is still to come in this log can bear on the entries up to here. */
    private long finalIndex;

    // The holds of the entry that is next.
    private List<Long> holds = List.of();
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
        if (!OldCalls.areIn(entry)) {
            forgetIfPassed(index);
            return true;
        }
        if (holdsIndex != index) {
            holdsIndex = index;
            holds = OldHolds.in(entry, group.applier.pieces.toList());
        }
        if (!holds.stream().allMatch(this::isShownGranted)) {
            readFrom(index);
            if (!holds.stream().allMatch(this::isShownGranted) && mayWait(index)) {
                return false;
            }
        }
        if (!holds.isEmpty()) {
            group.state().foreseeHolds(holds.stream().distinct().collect(Collectors.toMap(id -> id, this::evidenceOf)));
        }
        return true;
    }

    private boolean isShownGranted(long hold) {
        return evidenceOf(hold) == HoldEvidence.GRANTED;
    }

    private HoldEvidence evidenceOf(long hold) {
        return Collections.max(List.of(shown.of(hold), groups.evidenceOnDisk(hold)));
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
            shown = new OldHolds(); // It must not take the entries that it skipped for silence.
            calls = new OldCalls(group.applier.pieces.toList());
        }
        while (readIndex < group.replica.commit()) {
            Entry entry = group.replica.log().entryAt(++readIndex);
            shown.read(entry, calls);
            // A start must get past each split, to find the child's state.
            if (entry.kind() == Commands.SPLIT
                    || Commands.hasCallsUnder(LogRules.VERSION_4, entry)
                    || Commands.hasCallsUnder(LogRules.CURRENT, entry)) {
                finalIndex = Math.max(finalIndex, readIndex);
            }
        }
    }

    private void forgetIfPassed(long index) {
        if (readIndex != 0 && readIndex < index) {
            readIndex = 0;
            shown = new OldHolds();
            calls = new OldCalls(List.of());
        }
    }
}
