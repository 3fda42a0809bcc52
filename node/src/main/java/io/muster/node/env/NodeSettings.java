package io.muster.node.env;

import io.muster.placement.map.HousekeepingSettings;
import io.muster.protocol.Limits;
import io.muster.protocol.Payload;
import io.muster.replication.Timing;
import io.muster.state.GroupStates;
import io.muster.state.core.Room;
import java.util.function.LongSupplier;

/**
 * A node's timeouts and budgets.
 *
 * @param stateLimit objects and records past so many bytes make the node refuse growth; only the simulator varies it
 * @param keptLogBytes log kept in memory for followers that are behind, or half as much on a full node; past it they get a snapshot
 * @param queuedBytes calls that one relay, or one group's primary, may have under way
 * @param deferredEntryBytes a follower gathers entries up to this, or for a tick, before it wakes the thread that applies them
 * @param snapshotAfterBytes the log on disk may grow to this, or to twice the snapshots; saves start earlier
 * @param bulkLogBytes that limit may rise to this while bulk keeps changing a large state
 * @param diskReserveBytes free disk below this makes the node refuse growth
 * @param auditMillis how often replicas of a changing group compare digests, at most
 * @param forgetAfterMillis as given to the groups' states; a first attempt's stamp may be half as old
 */
public record NodeSettings(
        Timing timing,
        LongSupplier stateLimit,
        long keptLogBytes,
        long queuedBytes,
        long deferredEntryBytes,
        long snapshotAfterBytes,
        long bulkLogBytes,
        long diskReserveBytes,
        long auditMillis,
        long forgetAfterMillis,
        JunctionSettings junctions,
        HousekeepingSettings housekeeping) {

    /** The copies of a largest call take the same room on any heap, so a small one has less than half for its state. */
    private static final long LARGE_CALL_BYTES = 24 << 20;

    /** How often a node may hold a large call at once: as it arrives from a client and two peers, is logged and is passed on. */
    private static final int COPIES_OF_A_CALL = 11;

    private static final long ALWAYS_TAKEN_BYTES = 2 << 20;

    /** With its headers, a whole mebibyte would take two of a small heap's regions. */
    private static final int LONGEST_PIECE_BYTES = 1023 << 10;

    private static final int PIECES_IN_WINDOW = 4;

    public static NodeSettings defaults(long memoryBytes) {
        return new NodeSettings(
                Timing.DEFAULT,
                () -> memoryBytes / 2 - LARGE_CALL_BYTES,
                Math.min(memoryBytes / 8, 512 << 20),
                Math.clamp(memoryBytes / 64, 8 << 20, 64 << 20),
                16 << 10,
                512 << 20,
                Math.min(memoryBytes / 2, 4L << 30),
                256 << 20,
                60_000,
                GroupStates.DEFAULT_FORGET_AFTER_MILLIS,
                JunctionSettings.DEFAULT,
                HousekeepingSettings.defaults());
    }

    public long stateBytes() {
        return stateLimit.getAsLong();
    }

    /** An entry of this size is applied off the node thread, and calls of over twice this are logged in such pieces. */
    public int pieceBytes() {
        return Math.clamp(queuedBytes / 8, 1 << 10, LONGEST_PIECE_BYTES);
    }

    /** Whether a run of calls is bulk. With budgets as small as the simulator's, so is any that is logged in pieces. */
    public boolean isBulk(int runBytes) {
        return Payload.isBulk(runBytes) || runBytes > 2 * pieceBytes();
    }

    /** The bulk that a node's primaries may have on its way to the disks. */
    public long bulkWindowBytes() {
        return (long) PIECES_IN_WINDOW * pieceBytes();
    }

    /** The window while small calls come. Less than such a call may itself take would only slow the bulk. */
    public long narrowBulkWindowBytes() {
        return Math.min(bulkWindowBytes(), Math.max(pieceBytes(), Payload.BULK_BYTES));
    }

    public long halfHeapBytes() {
        return stateBytes() + LARGE_CALL_BYTES;
    }

    /** The largest frame that this heap could ever take. */
    public int largestFrameBytes() {
        long payload = Math.clamp(largestCallBeside(0), Limits.MODEST_PAYLOAD_BYTES, Limits.MAX_PAYLOAD_BYTES);
        return (int) payload + Limits.MAX_FRAME_BYTES - Limits.MAX_PAYLOAD_BYTES;
    }

    /** A call that is more than modest must also find {@link Room#PER_BYTE_OF_LONG_CALL} in what its groups are offered. */
    public long largestCallBeside(long heldBytes) {
        long offered = (stateBytes() - heldBytes) * 3 / 4 / Room.PER_BYTE_OF_LONG_CALL;
        return Math.min(largestAttemptBeside(heldBytes), Math.max(Limits.MODEST_PAYLOAD_BYTES, offered));
    }

    /** All of a task's writes pass through the node together, and are copied about as often as one call. */
    public long largestAttemptBeside(long heldBytes) {
        return Math.max(ALWAYS_TAKEN_BYTES, (2 * stateBytes() + LARGE_CALL_BYTES - heldBytes) / COPIES_OF_A_CALL);
    }

    /** For a node's piles: about an eighth of its heap. */
    public long pileBytes() {
        return Math.max(queuedBytes, Math.min(halfHeapBytes() / 4, 32 * queuedBytes));
    }

    /** A total of this size is bulk. This and the next shrink only with the simulator's tiny queues. */
    public long bulkTotalBytes() {
        return Math.min(Payload.BULK_BYTES, queuedBytes / 128);
    }

    /** One key's totals, or one result's copies, go through junctions if they come to more than this. */
    public long heavyBytes() {
        return 128 * bulkTotalBytes();
    }

    public NodeSettings withStateBytes(long value) {
        return withStateLimit(() -> value);
    }

    public NodeSettings withStateLimit(LongSupplier value) {
        return with(timing, value, housekeeping);
    }

    public NodeSettings withTiming(Timing value) {
        return with(value, stateLimit, housekeeping);
    }

    public NodeSettings withHousekeeping(HousekeepingSettings value) {
        return with(timing, stateLimit, value);
    }

    private NodeSettings with(Timing timing, LongSupplier stateLimit, HousekeepingSettings housekeeping) {
        return new NodeSettings(
                timing,
                stateLimit,
                keptLogBytes,
                queuedBytes,
                deferredEntryBytes,
                snapshotAfterBytes,
                bulkLogBytes,
                diskReserveBytes,
                auditMillis,
                forgetAfterMillis,
                junctions,
                housekeeping);
    }
}
