package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.entry.EntryBatch;
import io.muster.node.env.Ticker;
import io.muster.node.flow.FollowerOffers;
import io.muster.node.flow.MemoryBudget;
import io.muster.node.flow.RoundLeftovers;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import io.muster.replication.Leader;
import io.muster.state.api.GroupState;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.storage.Store;
import java.util.ArrayDeque;
import java.util.Deque;

/** A group's front door for one term: takes writes for its {@link Proposer}, and holds reads until they are confirmed. */
final class Primary {
    private static final byte[] BUSY = Status.LATER.result("the group has too many calls under way");

    /** Audits read the whole state, so they come more rarely on a node that holds much. */
    private static final long AUDITED_BYTES_PER_MILLI = 5_000;

    /** Replicas that differ are compared so many times as often, even if nothing changes. */
    private static final int HASTE_WHILE_DIFFERING = 12;

    private static final long FAULT_AUDIT_MILLIS = 500;

    /** Time enters a group only with an entry, so the next primary loses what has passed since the last. */
    private static final long CLOCK_ENTRY_MILLIS = 1000;

    /** A timer this far off is mostly a mere mark on a set or a piece, and a minute more or less is nothing to it. */
    private static final long DISTANT_MILLIS = 1L << 31;

    private static final long DISTANT_CLOCK_ENTRY_MILLIS = 60_000;

    /** So that the time which a failover loses is not taken for a step of a wall clock, and left out of waits' ages. */
    private static final long WAITING_CLOCK_ENTRY_MILLIS = GroupClocks.LONGEST_GAP_MILLIS / 2;

    final Leader leader;
    final FollowerOffers offers = new FollowerOffers();
    final FollowerLags lags = new FollowerLags();
    final Proposer proposer;
    final VouchedReplies answers;
    final TrialPrimary onTrial;

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final GroupReplica group;
    private final Envelopes envelopes = new Envelopes();
    private final RetryLookup lookup;

    private final Deque<Reads> reads = new ArrayDeque<>();

    /** Retries are looked up in the state, so they wait here while another thread has that, or it is behind. */
    private final Deque<ByteReader> retries = new ArrayDeque<>(0);

    /** Of both. */
    private long readBytes;

    /** Whether the other thread was given reads the last time that any could be served. */
    private boolean readAside;

    /** The totals among its writes. They have room of their own, or a stream of them would keep all other calls out. */
    private long totalBytes;

    private long keptRoomBytes;
    private long keptRoomTicket;
    private long nextAuditAt;
    private long lastAuditAt;
    private long nextFaultAuditAt;
    private long auditedIndex;
    private long nextClockCheckAt;

    /** When a limit or a timer of the group runs out, if that is before the node's next tick. */
    private long dueAt = Long.MAX_VALUE;

    private record Reads(long round, long index, byte[] bytes, int offset, int length) {}

    Primary(NodeView view, Store store, ReplicaOutbox outbox, NodeBudget budget, GroupReplica group, Leader leader) {
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.budget = budget;
        this.group = group;
        this.leader = leader;
        answers = new VouchedReplies(group.eras, group, group.audit);
        lookup = new RetryLookup(group.eras);
        proposer = new Proposer(view, group, leader, this::room);

        nextAuditAt = view.now()
                + view.random().nextLong(view.settings().auditMillis())
                + view.settings().auditMillis() / 2;
        onTrial = new TrialPrimary(view, outbox, group.audit, leader, proposer);
    }

    boolean hasWork() {
        return proposer.hasWork() || !reads.isEmpty() || !retries.isEmpty() || dueAt != Long.MAX_VALUE;
    }

    long dueAt() {
        return dueAt;
    }

    /** The bytes are kept, and must not change. */
    void accept(CallSection calls) {
        Envelopes.Kind kind = calls.kind();
        byte[] bytes = calls.bytes();
        int offset = calls.offset();
        int length = calls.length();
        boolean busy = isOverloaded(length);
        long queuedBefore = queuedBytes();
        if (kind.isRead() && !busy) {
            CallSection.Endorsement endorsement = calls.endorsement();
            boolean isConfirmed = endorsement != null && leader.isConfirmedBy(endorsement.node(), endorsement.term());
            read(new ByteReader(bytes, offset, length), isConfirmed ? 0 : leader.nextRound());
        } else if (kind == Envelopes.Kind.WRITES && !busy) {
            log(bytes, offset, length);
        } else if (kind == Envelopes.Kind.RETRIES && group.isBusy() && !busy) {
            retries.add(new ByteReader(bytes, offset, length));
            readBytes += length;
        } else {
            sift(kind == Envelopes.Kind.RETRIES && mayLookUp(), busy, bytes, offset, length);
        }
        budget.memory().onQueued(queuedBytes() - queuedBefore);
        proposer.proposeIfFull();
    }

    private void log(byte[] bytes, int offset, int length) {
        proposer.add(Payload.of(bytes, offset, length), null);
    }

    /** Whether to pull an offered call now. Half of the queues is left for the calls that come unasked. */
    boolean isReadyFor(CallSection offer) {
        long limit = view.settings().queuedBytes();
        return queuedBytes() <= limit / 2
                && proposer.hasRoomFor(offer.wholeLength())
                && budget.memory().isQueueHalfFree()
                && store.unsyncedBytes() <= 2 * limit
                && !(offer.kind() == Envelopes.Kind.RETRIES && group.isBusy());
    }

    boolean answersFromRecord(CallSection offer) {
        return offer.kind() == Envelopes.Kind.RETRIES && mayLookUp() && lookup.answers(group.state(), offer.first());
    }

    /** For writes that room has been made for. */
    void log(Payload run, Runnable applied) {
        proposer.add(run, applied);
        budget.memory().onQueued(run.length());
    }

    /** Stricter than for other bulk, which therefore gets in first. */
    boolean isReadyForTotals() {
        return proposer.hasRoomFor(Payload.BULK_BYTES)
                && store.unsyncedBytes() <= view.settings().queuedBytes();
    }

    void logTotals(Payload run, Runnable applied) {
        totalBytes += run.length();
        proposer.add(run, () -> {
            totalBytes -= run.length();
            applied.run();
        });
    }

    void read(ByteReader run) {
        read(run, leader.nextRound());
    }

    private void read(ByteReader run, long round) {
        reads.add(new Reads(round, leader.readIndex(), run.array(), run.position(), run.remaining()));
        readBytes += run.remaining();
    }

    void propose() {
        raiseGroup();
        proposer.propose();
        if (view.now() >= dueAt && mayLogTime()) {
            proposer.proposeGathered();
        }
        dueAt = Long.MAX_VALUE;
    }

    /** Ticks alone would make a wait limit of a few milliseconds three times as long. */
    void noteDue(GroupState state) {
        long left = state.view().millisUntilDue() - (view.now() - proposer.lastProposalAt());
        dueAt = left > 0 && left < Ticker.BUSY_MILLIS && mayLogTime() ? view.now() + left : Long.MAX_VALUE;
    }

    /** An entry that is still to be applied brings a later time by itself. */
    private boolean mayLogTime() {
        return group.appliedIndex() == group.replica.log().lastIndex()
                && leader.acceptsProposals()
                && !view.trial().isOn();
    }

    /** Only an entry can raise a group's version, and reads wait for that, as they may be of the new version's methods. */
    private void raiseGroup() {
        if (isBelowCluster() && proposer.lastMark() < view.version().number() && leader.acceptsProposals()) {
            proposer.proposeGathered();
        }
    }

    /** A trial raises its groups in its own time. */
    private boolean isBelowCluster() {
        return group.lazyState().version() < view.version().number()
                && !view.trial().isOn();
    }

    /** A read sees the state only after a majority has confirmed, since it arrived, that this is the primary. */
    int serveReads(GroupState state) {
        // The log may hold a later time than any node has kept, and the group would refuse stamps from before it.
        view.clock().observe(state.clusterTime());
        proposer.onApplied();
        answers.releaseVouched();
        for (int left = retries.size(); left > 0; left--) {
            ByteReader run = retries.removeFirst();
            readBytes -= run.remaining();
            sift(mayLookUp(), false, run.array(), run.position(), run.remaining());
        }
        int served = 0;
        boolean justBack = readAside;
        readAside = false;
        long confirmed = reads.isEmpty() ? 0 : leader.confirmedRound();
        while (!reads.isEmpty()
                && !readAside
                && group.isVouchedFor()
                && !isBelowCluster()
                && reads.getFirst().round() <= confirmed
                && reads.getFirst().index() <= group.appliedIndex()) {
            Reads run = reads.getFirst();
            ByteReader calls = new ByteReader(run.bytes(), run.offset(), run.length());
            boolean isLong = group.lazyState().readsLong(calls);
            if (isLong && justBack) {
                view.nodeThread().execute(() -> {}); // Entries and snapshots get a turn between long reads.
                break;
            }
            readBytes -= reads.removeFirst().length();
            readAside = isLong;
            if (isLong) {
                group.applier.readAside(calls);
            } else {
                served += group.lazyState().readNow(calls, group.eras);
            }
        }
        return served;
    }

    void tick(GroupState state) {
        if (!leader.acceptsProposals()) {
            return;
        }
        long now = view.now();
        if (view.trial().isOn()) {
            onTrial.tick(now, auditMillis());
            return;
        }

        raiseGroup();
        long lastIndex = group.replica.log().lastIndex();
        if (group.appliedIndex() == lastIndex && needsClockEntry(state, now)) {
            proposer.proposeGathered();
        } else if (group.audit.isUrgent()
                ? now >= lastAuditAt + auditMillis() / HASTE_WHILE_DIFFERING
                : now >= nextAuditAt && lastIndex > auditedIndex) {
            leader.propose(new Commands.Audit(view.self(), false).encode());
            auditedIndex = lastIndex + 1;
            lastAuditAt = now;
            nextAuditAt = now + auditMillis();
        }
        if (!group.isVouchedFor() && now >= nextFaultAuditAt) {
            leader.propose(new Commands.Audit(view.self(), true).encode());
            nextFaultAuditAt = now + FAULT_AUDIT_MILLIS;
        }
    }

    private boolean needsClockEntry(GroupState state, long now) {
        long unloggedMillis = now - proposer.lastProposalAt();
        if (state.view().millisUntilDue() <= unloggedMillis) {
            return true;
        } else if (unloggedMillis < CLOCK_ENTRY_MILLIS || now < nextClockCheckAt) {
            return false;
        }
        nextClockCheckAt = now + CLOCK_ENTRY_MILLIS;
        if (state.view().waiterCount() > 0
                && view.clock().clusterTime() - state.clusterTime() >= WAITING_CLOCK_ENTRY_MILLIS) {
            return true;
        }
        long untilAlarm = state.view().millisUntilAlarm();
        return untilAlarm < DISTANT_MILLIS
                || (untilAlarm != Long.MAX_VALUE && unloggedMillis >= DISTANT_CLOCK_ENTRY_MILLIS);
    }

    private long auditMillis() {
        return Math.max(view.settings().auditMillis(), budget.condition().stateBytes() / AUDITED_BYTES_PER_MILLI);
    }

    /** Otherwise a retry goes through the log. Asking for the state first has it apply what it owes. */
    private boolean mayLookUp() {
        return !group.isBusy() && group.audit.vouchesFor(group.state().view().faults());
    }

    void split(int slot) {
        if (leader.isSettled() && group.canSplitAt(slot, group.replica.log().membership())) {
            proposer.proposeGathered(); // The child's clock starts from the last entry's.
            leader.propose(Commands.split(slot, view.version().rules()));
        }
    }

    /** Answers the retries that have a record, and gathers or puts off the other calls. */
    private void sift(boolean looksUp, boolean busy, byte[] bytes, int offset, int length) {
        Envelopes run = envelopes.wrap(bytes, offset, length);
        Replies replies = outbox.replies();
        while (run.next()) {
            if (looksUp && lookup.answers(group.state(), run)) {
                continue;
            }
            if (!busy) {
                log(run.array(), run.start(), run.end() - run.start());
            } else if (!run.isCombined()) {
                replies.send(run.origin(), run.tag(), BUSY);
            } else {
                CombinedView.read(run.body()).forEachSender((origin, tag) -> replies.send(origin, tag, BUSY));
            }
        }
        envelopes.release();
    }

    /** The calls that have been taken and not yet applied, apart from totals. */
    long queuedBytes() {
        return Math.max(0, proposer.queuedBytes() - totalBytes) + readBytes;
    }

    /** One long call can fill the queue by itself, so small ones are held only to what they would wait behind. */
    private boolean isOverloaded(int length) {
        long limit = view.settings().queuedBytes();
        return readBytes + proposer.queuedBytes() - Math.max(totalBytes, proposer.bytesPassedBy(length)) > limit
                || !proposer.hasRoomFor(length)
                || (Payload.isBulk(length) && !budget.memory().hasRoomForBulk())
                || (store.unsyncedBytes() > 4 * limit && !takesKeptRoom(length));
    }

    /** Bulk of any group can keep the disk behind for ever, so a few small calls get in each time that it has worked off a backlog. */
    private boolean takesKeptRoom(int length) {
        if (store.synced() >= keptRoomTicket) {
            keptRoomTicket = store.written();
            keptRoomBytes = Math.min(view.settings().queuedBytes(), EntryBatch.ENTRY_BYTES);
        }
        boolean takes = keptRoomBytes > 0 && !view.settings().isBulk(length);
        keptRoomBytes -= takes ? length : 0;
        return takes;
    }

    /** The least that the group's replicas offer, under the rules that the next entry is marked with. */
    Room room() {
        return offers.least(group.offer.room(), group.replica, heardSince())
                .under(view.version().rules());
    }

    /** The least that they offer the copies of an allreduce's contribution of this length. */
    long roomForContribution(int length) {
        return Math.min(
                offers.leastForRounds(group.offer.forRounds(), group.replica, heardSince()),
                room().forRecords() + MemoryBudget.grantableOf(RoundLeftovers.mostFor(length)));
    }

    private long heardSince() {
        return view.now() - view.settings().timing().electionMillis();
    }
}
