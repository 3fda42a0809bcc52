package io.muster.node.replica;

import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;

/** The methods of {@code $node} by which an operator's backup takes this node's replicas' snapshots. */
public record Exports(Replicas groups) {
    /** {@code backup-open GROUP BACKUP}: opens the snapshot of a group that is paused for it. Gives the group's end. */
    public byte[] open(ByteReader arguments) {
        GroupReplica group = groups.find((int) number(arguments));
        long backup = number(arguments);
        if (group == null || !group.hasState() || !group.state().view().isPausedFor(backup)) {
            return Status.FAILED.result("a group has moved, or its pause has run out");
        }
        groups.snapshots.export(group, backup);
        return Values.result(group.state().end());
    }

    /** {@code backup-fetch GROUP BACKUP TAKEN}: as {@link Export#fetch}. */
    public byte[] fetch(ByteReader arguments) {
        GroupReplica group = groups.find((int) number(arguments));
        long backup = number(arguments);
        Export export = group == null ? null : groups.snapshots.exportOf(group);
        return export != null && export.backup == backup
                ? Values.result(export.fetch(number(arguments)))
                : Status.FAILED.result(
                        "a group has split or moved, its node is short of room, or another backup has begun");
    }

    private static long number(ByteReader arguments) {
        if (!(Values.readFlat(arguments) instanceof Long number)) {
            throw new MalformedException("expected a whole number");
        }
        return number;
    }
}
