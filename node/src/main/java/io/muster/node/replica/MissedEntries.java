package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.replication.Entry;
import io.muster.replication.RaftMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Keeps entries out of a follower's log if the others committed them without its offer of room, and they might not fit.
 * Once in the log, they would be applied at every start. Nor were they paced, so they wait while the node is swamped.
 */
final class MissedEntries {
    /** By then the entries that were taken have been applied, and count as state. */
    private static final long COUNTED_MILLIS = 300;

    private record Taken(long bytes, long at) {}

    private final ReplicaServices services;
    private final Int2ObjectMap<Taken> takenByGroup = new Int2ObjectOpenHashMap<>();

    MissedEntries(ReplicaServices services) {
        this.services = services;
    }

    /** The message as the replica is to receive it. */
    RaftMessage screen(GroupReplica group, RaftMessage message, boolean swamped) {
        if (!(message instanceof RaftMessage.Append append) || append.entries().isEmpty()) {
            return message;
        }
        group.offer.wantsSnapshot = false;
        if (append.previous().index() >= append.commit() || !group.hasState()) {
            return message;
        }
        if (swamped) {
            return append.withoutEntries();
        }
        long now = services.clock().now();
        long needed = mostGrowth(group, append.entries());
        long bearable = services.memory().bearableBytes();
        long others = 0;
        for (Int2ObjectMap.Entry<Taken> each : takenByGroup.int2ObjectEntrySet()) {
            Taken taken = each.getValue();
            others += each.getIntKey() != group.id && now - taken.at < COUNTED_MILLIS ? taken.bytes : 0;
        }
        if (needed + others > bearable) {
            group.offer.wantsSnapshot = needed > bearable && group.unappliedBytes() == 0;
            return append.withoutEntries();
        }
        takenByGroup.put(group.id, new Taken(needed, now));
        return message;
    }

    /** Calls add up to twice their own size, and beyond that what their entries' ceilings allow. */
    private static long mostGrowth(GroupReplica group, List<Entry> entries) {
        long bytes = group.replica.log().bytesAfter(group.appliedIndex());
        long ceiling = 0;
        for (Entry entry : entries) {
            bytes += entry.bytes().length;
            if (entry.kind() == Commands.CALLS || entry.kind() == Commands.LAST_PIECE) {
                ceiling = Math.max(ceiling, Commands.Calls.read(entry).room().ceiling());
            }
        }
        return 2 * bytes + Math.max(0, ceiling - group.offer.room().ceiling());
    }
}
