package io.muster.node.replica;

import io.muster.node.combine.PrimaryCombiner;
import io.muster.node.entry.CallRuns;
import io.muster.node.entry.Commands;
import io.muster.node.entry.EntryBatch;
import io.muster.node.env.NodeClock;
import io.muster.node.flow.FollowerOffers;
import io.muster.node.status.PathEvent;
import io.muster.node.tasks.OfferedPieces;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.SystemCall;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.replication.Leader;
import io.muster.state.api.GroupState;
import io.muster.state.apply.WaitLeases;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A group's front door for one term: gathers calls into log entries, and holds reads until they are confirmed. */
final class Primary {
    private static final byte[] BUSY = Status.LATER.result("the group has too many calls under way");

    /** While this many batches await their commit, calls gather: so batches grow with load, without a timer. */
    private static final int BATCHES_IN_FLIGHT = 2;

    private static final int PIECES_IN_FLIGHT = 4;

    /** A batch takes this part of the totals that wait, so that most stay open for the nodes that are still sending. */
    private static final int TOTALS_PARTS = 4;

    private static final int LEAST_TOTALS_BYTES = 128 << 10;

    /** Audits read the whole state, so they come more rarely on a node that holds much. */
    private static final long AUDITED_BYTES_PER_MILLI = 5_000;

    /** Smaller runs of calls are taken while bulk has filled the node's log, so that they need not wait behind it. */
    static final int BULK_BYTES = 16 << 10;

    final Leader leader;
    final FollowerOffers offers = new FollowerOffers();
    final FollowerLags lags = new FollowerLags();
    final HeldCalls held = new HeldCalls(this::gather);

    private final ReplicaServices services;
    private final GroupReplica group;
    private final Envelopes envelopes = new Envelopes();
    private final RetryLookup lookup;
    private final EntryBatch gathered = new EntryBatch();
    private final BulkCalls bulk = new BulkCalls();

    private final LogWindow.User window;
    private final PrimaryCombiner totals;
    private final OfferedPieces offered;
    /** The last index of each batch that is not known to be committed. */
    private final LongArrayFIFOQueue batchEnds = new LongArrayFIFOQueue();

    private final Deque<Reads> reads = new ArrayDeque<>();

    /** Retries are looked up in the state, so they wait here while another thread has that. */
    private final Deque<BulkCalls.Run> retries = new ArrayDeque<>(0);

    /** Of both. */
    private long readBytes;

    private long lastProposalAt;
    private long lastTotalsIndex;
    private long nextAuditAt;
    private long auditedIndex;
    private long nextLeaseCheckAt;

    private record Reads(long round, long index, byte[] bytes, int offset, int length) {}

    Primary(ReplicaServices services, GroupReplica group, Leader leader) {
        this.services = services;
        this.group = group;
        this.leader = leader;
        lookup = new RetryLookup(services.replies());
        window = services.logWindow().new User();
        totals = new PrimaryCombiner(services.clock()::nanos);
        offered = new OfferedPieces(services.clock()::nanos, services.settings().queuedBytes() / 2, held::add);
        lastProposalAt = services.clock().now();
        nextAuditAt = lastProposalAt
                + services.random().nextLong(services.settings().auditMillis())
                + services.settings().auditMillis() / 2;
    }

    boolean hasWork() {
        return !gathered.isEmpty()
                || !reads.isEmpty()
                || held.bytes() > 0
                || !bulk.isEmpty()
                || !retries.isEmpty()
                || !offered.isEmpty()
                || !totals.isEmpty();
    }

    /** The bytes of reads are kept, and must not change. */
    void accept(int from, Envelopes.Kind kind, byte[] bytes, int offset, int length) {
        if (kind == Envelopes.Kind.COMBINED
                && !group.isBusy()
                && lookup.answersTotals(group.state(), bytes, offset, length)) {
            return;
        }
        boolean busy = isOverloaded(length);
        long queuedBefore = queuedBytes();
        if (kind.isRead() && !busy) {
            reads.add(new Reads(leader.nextRound(), leader.readIndex(), bytes, offset, length));
            readBytes += length;
        } else if (kind == Envelopes.Kind.WRITES && !busy) {
            offered.sift(bytes, offset, length);
        } else if (kind == Envelopes.Kind.COMBINED && !busy) {
            services.counters().add(PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY, totals.add(from, bytes, offset, length));
        } else if (kind == Envelopes.Kind.RETRIES && group.isBusy() && !busy) {
            retries.add(new BulkCalls.Run(bytes, offset, length));
            readBytes += length;
        } else {
            sift(kind == Envelopes.Kind.RETRIES && !group.isBusy(), busy, bytes, offset, length);
        }
        services.memory().onQueued(queuedBytes() - queuedBefore);
        if (gathered.isFull() && leader.acceptsProposals()) {
            proposeGathered();
        }
    }

    void propose() {
        offered.sendOverdue();
        while (!batchEnds.isEmpty() && batchEnds.firstLong() <= group.replica.commit()) {
            batchEnds.dequeueLong();
        }
        if (leader.acceptsProposals() && batchEnds.size() < BATCHES_IN_FLIGHT) {
            if (!totals.isEmpty() && bulk.isEmpty() && !held.holdsBulk()) {
                gatherTotals();
            }
            if (!gathered.isEmpty()) {
                proposeGathered();
            }
        }
        int pieceBytes = services.settings().pieceBytes();
        while (!bulk.isEmpty()
                && leader.acceptsProposals()
                && hasRoomForBulk()
                && window.admits(bulk.nextBytes(pieceBytes), group.replica.log().lastIndex() + 1)) {
            bulk.takeNext(pieceBytes, this::proposeBulk);
        }
    }

    /** A read sees the state only after a majority has confirmed, since it arrived, that this is the primary. */
    int serveReads(GroupState state, CallRuns runs) {
        window.onApplied(group.appliedIndex());
        while (!retries.isEmpty()) {
            BulkCalls.Run run = retries.removeFirst();
            readBytes -= run.length();
            sift(true, false, run.bytes(), run.offset(), run.length());
        }
        int served = 0;
        long confirmed = reads.isEmpty() ? 0 : leader.confirmedRound();
        while (!reads.isEmpty()
                && reads.getFirst().round() <= confirmed
                && reads.getFirst().index() <= group.appliedIndex()) {
            Reads run = reads.removeFirst();
            readBytes -= run.length();
            served += runs.run(state, run.bytes(), run.offset(), run.length(), services.replies());
        }
        return served;
    }

    void tick(GroupState state) {
        if (!leader.acceptsProposals()) {
            return;
        }
        long now = services.clock().now();
        if (now >= nextLeaseCheckAt) {
            checkLeases(state, now);
        }
        long lastIndex = group.replica.log().lastIndex();
        if (group.appliedIndex() == lastIndex && state.view().millisUntilDue() <= now - lastProposalAt) {
            proposeGathered();
        } else if (now >= nextAuditAt && lastIndex > auditedIndex) {
            leader.propose(Commands.audit());
            auditedIndex = lastIndex + 1;
            nextAuditAt = now
                    + Math.max(
                            services.settings().auditMillis(),
                            services.condition().stateBytes() / AUDITED_BYTES_PER_MILLI);
        }
    }

    void split(int slot) {
        if (leader.isSettled() && group.canSplitAt(slot, group.replica.log().membership())) {
            leader.propose(Commands.split(slot));
        }
    }

    private void checkLeases(GroupState state, long now) {
        for (List<?> lapsed : state.view().checkLeases(nextLeaseCheckAt == 0)) {
            String range = Integer.toString(state.start());
            byte[] call = Envelopes.unawaited(
                    services.self(),
                    new SystemCall(Operation.RANGE_TYPE, range, WaitLeases.LAPSE_METHOD, lapsed, true));
            gathered.add(call, 0, call.length);
        }
        nextLeaseCheckAt = now + WaitLeases.RENEW_EVERY_MILLIS;
        if (!gathered.isEmpty()) {
            propose();
        }
    }

    /** Answers the retries that have a record, and gathers or puts off the other calls. */
    private void sift(boolean looksUp, boolean busy, byte[] bytes, int offset, int length) {
        Envelopes run = envelopes.wrap(bytes, offset, length);
        Replies replies = services.replies();
        while (run.next()) {
            if (looksUp && lookup.answers(group.state(), run)) {
                continue;
            }
            if (!busy) {
                held.add(run.array(), run.start(), run.end() - run.start());
            } else if (!run.isCombined()) {
                replies.send(run.origin(), run.tag(), BUSY);
            } else {
                CombinedView.read(run.body()).forEachSender((origin, tag) -> replies.send(origin, tag, BUSY));
            }
        }
        envelopes.release();
    }

    /** The calls that have been taken and not yet applied. */
    long queuedBytes() {
        return totals.bytes()
                + offered.bytes()
                + held.bytes()
                + bulk.bytes()
                + gathered.bytes()
                + readBytes
                + unappliedBytes();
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

    /** One long call can fill the queue by itself, so small ones are held only to what they would wait behind. */
    private boolean isOverloaded(int length) {
        long limit = services.settings().queuedBytes();
        long passedBytes = length >= BULK_BYTES || isLong(length)
                ? 0
                : bulk.bytes() + group.lazyState().asideBytes();
        return queuedBytes() - passedBytes > limit
                || !held.hasRoomFor(length)
                || (length >= BULK_BYTES && !services.memory().hasRoomForBulk())
                || services.store().unsyncedBytes() > 4 * limit;
    }

    /** The least that the group's replicas offer. */
    Room room() {
        long heardSince = services.clock().now() - services.settings().timing().electionMillis();
        return offers.least(group.offer.room(), group.replica, heardSince);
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
                held.add(run.array(), 0, run.size());
            }
            wanted = services.logWindow().holdsBack(run.size()) ? 0 : wanted - run.size();
        }
    }

    /** A large run would be proposed at once anyway, so it is spared the copy. */
    private void gather(byte[] bytes, int offset, int length) {
        if (isLong(length)
                || services.logWindow().holdsBack(length)
                || (length >= BULK_BYTES && (!bulk.isEmpty() || !hasRoomForBulk()))) {
            bulk.add(bytes, offset, length);
            return;
        }
        if (length < EntryBatch.FULL_BYTES || !leader.acceptsProposals()) {
            gathered.add(bytes, offset, length);
            return;
        }
        if (!gathered.isEmpty()) {
            proposeGathered();
        }
        leader.propose(entryOf(room(), bytes, offset, offset + length));
        batchEnds.enqueue(group.replica.log().lastIndex());
    }

    private boolean isLong(int length) {
        return length > 2 * services.settings().pieceBytes();
    }

    private void proposeBulk(BulkCalls.Run run, int from, int to) {
        if (to < run.length()) {
            leader.propose(Commands.piece(run.bytes(), run.offset() + from, run.offset() + to));
        } else {
            byte[] calls = entryOf(room(), run.bytes(), run.offset() + from, run.offset() + to);
            leader.propose(from == 0 ? calls : Commands.asLastPiece(calls));
        }
    }

    private void proposeGathered() {
        Room room = room();
        gathered.drainTo((calls, from, to) -> leader.propose(entryOf(room, calls, from, to)));
        batchEnds.enqueue(group.replica.log().lastIndex());
    }

    private byte[] entryOf(Room room, byte[] calls, int from, int to) {
        NodeClock clock = services.clock();
        long elapsedMillis = clock.now() - lastProposalAt;
        lastProposalAt = clock.now();
        return Commands.calls(elapsedMillis, clock.clusterTime(), room, calls, from, to);
    }
}
