package io.muster.node.flow;

import io.muster.node.env.NodeSettings;
import io.muster.state.core.Room;
import java.util.List;

/**
 * What a node's replicas may hold in memory. A quarter of the room that is free for state is shared out among them in
 * advance, so that most calls find room at once. The rest is granted to the groups whose calls have been put off.
 */
public final class MemoryBudget {
    /** The reserve for records, which lies beyond the limit for data, is this share of that limit. */
    private static final int RESERVES_PER_LIMIT = 16;

    private static final int SHARED_OUT_ONE_IN = 4;

    private static final int QUEUES_PER_LIMIT = 12;

    /** A node that must take what the others hold goes this far past its limit, at the collector's expense. */
    private static final double MOST_LIMITS = 1.4;

    private final NodeSettings settings;
    private long stateBytes;
    private long queuedBytes;

    public MemoryBudget(NodeSettings settings) {
        this.settings = settings;
    }

    /** What the node could still take from its peers without danger. */
    public long bearableBytes() {
        return mostBytes() - stateBytes;
    }

    /** The most that it ever takes. */
    public long mostBytes() {
        return (long) (settings.stateBytes() * MOST_LIMITS);
    }

    public boolean isOverfull() {
        return bearableBytes() < 0;
    }

    /** For the logs that are kept for slow followers, and as much again for open snapshots. Both borrow free room. */
    public long spareBytes() {
        return (settings.keptLogBytes() + Math.max(0, freeBytes())) / 2;
    }

    /** Sets what all the node's primaries have taken and not yet applied. */
    public void setQueued(long bytes) {
        queuedBytes = bytes;
    }

    public void onQueued(long bytes) {
        queuedBytes += bytes;
    }

    public boolean hasRoomForBulk() {
        return queuedBytes <= queueLimit();
    }

    public boolean isQueueHalfFree() {
        return queuedBytes <= queueLimit() / 2;
    }

    /** For what the node's followers have yet to apply. Half of it is what a primary may commit at once. */
    public long unappliedLimit() {
        return 2 * queueLimit();
    }

    private long queueLimit() {
        return Math.max(settings.queuedBytes(), settings.stateBytes() / QUEUES_PER_LIMIT);
    }

    /** Counts a snapshot that has just begun to arrive, until the next {@link #divide}. */
    public void onExpected(long bytes) {
        stateBytes += bytes;
    }

    /** Up to the end of the reserve. It is negative if the node holds more. */
    long freeBytes() {
        return settings.stateBytes() + settings.stateBytes() / RESERVES_PER_LIMIT - stateBytes;
    }

    /** How much of so much free room one call may have. */
    public static long grantableOf(long freeBytes) {
        return freeBytes - Math.max(0, freeBytes) / SHARED_OUT_ONE_IN;
    }

    /** The offers are in order of group. Every node grants in that order, so the first gets room on all its replicas. */
    public void divide(long totalStateBytes, NodeCondition condition, List<RoomOffer> offers, long now) {
        stateBytes = totalStateBytes;
        long diskForRecords = condition.diskReserveBytes() / RESERVES_PER_LIMIT;
        // No lower than lets a small checkpoint through, since that frees results.
        long savable = Math.max(-diskForRecords, condition.savableBytes());
        long free = Math.min(freeBytes(), savable);
        long forData = Math.min(settings.stateBytes() - stateBytes, savable - diskForRecords);
        long grantable = grantableOf(free);
        long sharedOut = free - grantable;
        // Rounds' leftovers are overlooked on the heap alone, never on the disk or in a heap that is past its reserve.
        long forRounds = free <= 0 ? grantable : grantableOf(Math.min(freeBytes() + condition.leftByRounds(), savable));
        Room limits = new Room(0, Math.min(forData, grantable), grantable, condition.isDiskLow())
                .withCapacity(freeBytes() + stateBytes)
                .withExcess(Math.max(0, -freeBytes()));
        long unclaimed = Math.max(0, grantable);
        long unheld = unclaimed;
        for (RoomOffer offer : offers) {
            unheld -= offer.heldBytes(now);
        }
        for (RoomOffer offer : offers) {
            long claim = Math.min(offer.wantedBytes(now), unclaimed);
            long held = offer.heldBytes(now);
            long grant = Math.min(claim, held + Math.max(0, unheld));
            unclaimed -= claim;
            unheld -= Math.max(0, grant - held);
            offer.set(limits, forRounds, sharedOut / offers.size(), grant, now);
        }
    }
}
