package io.muster.node.replica;

import io.muster.node.combine.PrimaryCombiner;
import io.muster.node.entry.Commands;
import io.muster.node.entry.EntryBatch;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.replication.Leader;
import io.muster.state.core.Room;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Makes log entries of the writes that a primary has taken: small ones in batches, and bulk as there is room for it. */
final class Proposer {
    /** While this many batches await their commit, calls gather: so batches grow with load, without a timer. */
    private static final int BATCHES_IN_FLIGHT = 2;

    private static final int PIECES_IN_FLIGHT = 4;

    /** A batch takes this part of the totals that wait, so that most stay open for the nodes that are still sending. */
    private static final int TOTALS_PARTS = 4;

    private static final int LEAST_TOTALS_BYTES = 128 << 10;

    final HeldCalls held = new HeldCalls(this::gather);
    final PrimaryCombiner totals;

    private final ReplicaServices services;
    private final GroupReplica group;
    private final Leader leader;
    private final Supplier<Room> room;
    private final LogWindow.User window;
    private final EntryBatch gathered = new EntryBatch();
    private final BulkCalls bulk = new BulkCalls();

    /** The last index of each batch that is not known to be committed. */
    private final LongArrayFIFOQueue batchEnds = new LongArrayFIFOQueue();

    /** The pieces in the log that were not yet applied when this was last looked at, and their bytes. */
    private final Queue<LoggedPiece> loggedPieces = new ArrayDeque<>(0);

    private long loggedPieceBytes;
    private long lastProposalAt;
    private long lastTotalsIndex;

    /** Totals go in even if the log is busy, once it has committed what it held when they last had a turn, or were none. */
    private long totalsDueIndex;

    /** The large runs that have gone into the log, and how many bytes those must be before totals get another place in line. */
    private long loggedBulkBytes;

    private long totalsTurnAt;

    private record LoggedPiece(long index, long bytes) {}

    Proposer(ReplicaServices services, GroupReplica group, Leader leader, Supplier<Room> room) {
        this.services = services;
        this.group = group;
        this.leader = leader;
        this.room = room;
        window = services.logWindow().new User();
        totals = new PrimaryCombiner(services.clock()::nanos, services.replies());
        lastProposalAt = services.clock().now();
    }

    boolean hasWork() {
        return !gathered.isEmpty() || held.bytes() > 0 || !bulk.isEmpty() || !totals.isEmpty();
    }

    boolean hasGathered() {
        return !gathered.isEmpty();
    }

    long lastProposalAt() {
        return lastProposalAt;
    }

    /** The writes that have been taken and not yet applied. */
    long queuedBytes() {
        return totals.bytes() + held.bytes() + bulk.bytes() + gathered.bytes() + unappliedBytes();
    }

    /** Those of them that a new run of this length would not wait for. */
    long bytesPassedBy(int length) {
        return isSmall(length)
                ? bulk.bytes() + unappliedPieceBytes() + group.lazyState().asideBytes()
                : 0;
    }

    boolean isSmall(int length) {
        return length < Primary.BULK_BYTES && !isLong(length);
    }

    private long unappliedPieceBytes() {
        while (!loggedPieces.isEmpty() && loggedPieces.element().index <= group.appliedIndex()) {
            loggedPieceBytes -= loggedPieces.remove().bytes;
        }
        return loggedPieceBytes;
    }

    /** For the primary's own calls, which no pace holds back. */
    void addOwn(byte[] call) {
        gathered.add(call, 0, call.length);
    }

    /** The time since the last entry never reaches the group's clock. */
    void skipTime() {
        lastProposalAt = services.clock().now();
    }

    void onApplied() {
        window.onApplied(group.appliedIndex());
    }

    void proposeIfFull() {
        if (gathered.isFull() && leader.acceptsProposals()) {
            proposeGathered();
        }
    }

    void propose() {
        while (!batchEnds.isEmpty() && batchEnds.firstLong() <= group.replica.commit()) {
            batchEnds.dequeueLong();
        }
        boolean logHasRoom = batchEnds.size() < BATCHES_IN_FLIGHT;
        boolean totalsGo = leader.acceptsProposals() && !totals.isEmpty() && isTurnOfTotals(logHasRoom);
        if (totalsGo) {
            gatherTotals();
        }
        if (leader.acceptsProposals() && (logHasRoom || totalsGo) && !gathered.isEmpty()) {
            proposeGathered();
        }
        if (totalsGo || totals.isEmpty()) {
            totalsDueIndex = group.replica.log().lastIndex() + 1;
        }
        int pieceBytes = services.settings().pieceBytes();
        while (!bulk.isEmpty()
                && leader.acceptsProposals()
                && hasRoomForBulk()
                && window.admits(bulk.nextBytes(pieceBytes), group.replica.log().lastIndex() + 1)) {
            bulk.takeNext(pieceBytes, this::proposeBulk);
        }
    }

    /** They combine best if they are left to wait, but no stream of other calls may keep them waiting for ever. */
    private boolean isTurnOfTotals(boolean logHasRoom) {
        return (logHasRoom || group.replica.commit() >= totalsDueIndex)
                && (waitingBulkBytes() == 0 || loggedBulkBytes >= totalsTurnAt);
    }

    private long waitingBulkBytes() {
        return bulk.bytes() + held.bulkBytes();
    }

    private long unappliedBytes() {
        return group.replica.log().bytesAfter(group.appliedIndex())
                + group.lazyState().asideBytes();
    }

    /** Bulk is let in by the time that it will take. Pieces take none, and go as fast as they are committed. */
    private boolean hasRoomForBulk() {
        if (bulk.isWithinRun()) {
            long uncommittedBytes = group.replica.log().bytesAfter(group.replica.commit());
            return uncommittedBytes
                    < (long) PIECES_IN_FLIGHT * services.settings().pieceBytes();
        }
        return !group.lazyState().cost.isBacklog(unappliedBytes() + gathered.bytes());
    }

    /** Each run becomes an entry, which is applied in one go. */
    private void gatherTotals() {
        boolean idle = !totals.hasFinished() && lastTotalsIndex <= group.replica.commit();
        long wanted = Math.max(LEAST_TOTALS_BYTES, totals.bytes() / TOTALS_PARTS);
        for (boolean more = true; more && wanted > 0; ) {
            ByteWriter run = new ByteWriter();
            while (more && run.size() < EntryBatch.ENTRY_BYTES) {
                more = totals.takeNext(run, idle);
            }
            if (!run.isEmpty()) {
                lastTotalsIndex = group.replica.log().lastIndex() + 1; // First, as a large run is proposed at once.
                long waitingBefore = waitingBulkBytes();
                held.add(run.array(), 0, run.size());
                if (waitingBulkBytes() > waitingBefore) {
                    totalsTurnAt = loggedBulkBytes + waitingBulkBytes();
                }
            }
            wanted = services.logWindow().holdsBack(run.size()) ? 0 : wanted - run.size();
        }
    }

    /** A large run would be proposed at once anyway, so it is spared the copy. */
    private void gather(byte[] bytes, int offset, int length) {
        if (isLong(length)
                || services.logWindow().holdsBack(length)
                || (length >= Primary.BULK_BYTES && (!bulk.isEmpty() || !hasRoomForBulk()))) {
            bulk.add(bytes, offset, length);
            return;
        }
        loggedBulkBytes += length >= Primary.BULK_BYTES ? length : 0;
        if (length < EntryBatch.FULL_BYTES || !leader.acceptsProposals()) {
            gathered.add(bytes, offset, length);
            return;
        }
        if (!gathered.isEmpty()) {
            proposeGathered();
        }
        leader.propose(entryOf(room.get(), Payload.of(bytes, offset, length).compact()));
        batchEnds.enqueue(group.replica.log().lastIndex());
    }

    private boolean isLong(int length) {
        return length > 2 * services.settings().pieceBytes();
    }

    private void proposeBulk(BulkCalls.Run run, int from, int to) {
        Payload part = Payload.of(run.bytes(), run.offset() + from, to - from);
        if (to < run.length()) {
            leader.propose(Commands.piece(part));
        } else {
            loggedBulkBytes += run.length();
            leader.propose(
                    from == 0
                            ? entryOf(room.get(), part)
                            : Commands.lastPiece(
                                    takeElapsedMillis(), services.clock().clusterTime(), room.get(), part));
        }
        if (to - from < run.length()) {
            long index = group.replica.log().lastIndex();
            LoggedPiece piece = new LoggedPiece(index, group.replica.log().bytesAfter(index - 1));
            loggedPieceBytes = unappliedPieceBytes() + piece.bytes;
            loggedPieces.add(piece);
        }
    }

    /** Even if nothing has gathered, as an empty entry moves the group's clock. */
    void proposeGathered() {
        Room offered = room.get();
        gathered.drainTo(run -> leader.propose(entryOf(offered, run)));
        batchEnds.enqueue(group.replica.log().lastIndex());
    }

    private Payload entryOf(Room offered, Payload run) {
        return Commands.calls(takeElapsedMillis(), services.clock().clusterTime(), offered, run);
    }

    private long takeElapsedMillis() {
        long before = lastProposalAt;
        skipTime();
        return lastProposalAt - before;
    }
}
