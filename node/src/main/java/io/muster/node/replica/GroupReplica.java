package io.muster.node.replica;

import static io.muster.protocol.Invariants.invariant;

import io.muster.node.entry.Commands;
import io.muster.node.entry.LazyState;
import io.muster.node.flow.RoomOffer;
import io.muster.node.flow.RoomReport;
import io.muster.node.flow.SplitRoom;
import io.muster.node.identity.GroupRecord;
import io.muster.node.relay.LoneCaller;
import io.muster.node.status.Absence;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Payload;
import io.muster.protocol.Versions;
import io.muster.replication.HardState;
import io.muster.replication.Leader;
import io.muster.replication.Log;
import io.muster.replication.Membership;
import io.muster.replication.RaftMessage;
import io.muster.replication.Replica;
import io.muster.state.api.GroupState;
import io.muster.state.core.Room;
import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's replica of one group: its Raft, its state and its role. */
public final class GroupReplica implements ReplicaView {
    public final int id;
    public final Replica replica;
    final GroupHost host;
    public final DigestAudit audit;
    final LeadershipNotices notices;
    final RoomOffer offer = new RoomOffer();
    final EntryApplier applier;
    final GroupEras eras;

    /** Groups split off this one whose state is on disk only as this one's snapshot and log. */
    public final List<GroupReplica> dependants = new ArrayList<>();

    long callsServed;
    boolean active;
    boolean retired;

    /** The job for whose sake committed entries wait to be applied. */
    @Nullable
    SnapshotJob holder;

    /** Whether a single call has spoilt a snapshot, so that the next must hold the group from its start. */
    boolean needsHeldSnapshot;

    /** What the node had too little of when it was last offered a snapshot, until the replica moves on. */
    Absence.@Nullable Cause lackedRoom;

    private long ledSince = -1;

    /** For {@link LeftOutGroups}. */
    long countedAtStartBytes;

    long wantedSavedIndex;
    boolean hasLeftOutChild;

    /** For {@link MissedEntries}. */
    long refusesEntriesUntil;

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final ReplicaKeeper groups;
    private final FolderTrust trust;

    private @Nullable LazyState state;
    private @Nullable Primary primary;
    private long savedIndex;
    private long savedStateBytes;
    private int savedVersion;
    private boolean missedTick;

    /** What a node's replicas have in common. */
    record Shared(
            ReplicaKeeper keeper,
            FolderTrust trust,
            FailedStarts starts,
            LoneCaller loneCaller,
            DigestAudit.Counts audits) {}

    GroupReplica(
            NodeView view,
            Store store,
            ReplicaOutbox outbox,
            NodeBudget budget,
            Shared shared,
            int id,
            GroupRecord record,
            Log log,
            @Nullable GroupState state,
            boolean durable) {
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.budget = budget;
        groups = shared.keeper;
        trust = shared.trust;
        this.id = id;
        this.state = state == null ? null : groups.hold(state);
        savedIndex = log.base().index();
        savedStateBytes = stateBytes();
        savedVersion = state == null ? Versions.CURRENT : state.view().version();
        eras = new GroupEras(outbox.replies(), this);
        applier = new EntryApplier(view, groups, shared.starts, shared.loneCaller, this, savedIndex);
        host = new GroupHost(view, store, outbox, budget, groups, trust, id, offer, record);
        replica = new Replica(view.self(), host, view.settings().timing(), record.hardState(), log, durable);
        audit = new DigestAudit(view, store, outbox, budget, shared.audits, this);
        notices = new LeadershipNotices(view, outbox, this);
    }

    @Override
    public Replica raft() {
        return replica;
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public long appliedIndex() {
        return applier.index;
    }

    public long commitIndex() {
        return replica.commit();
    }

    @Override
    public boolean hasState() {
        return state != null;
    }

    /** It waits while the group {@link #isBusy}, so work that can be left for later should look first. */
    public GroupState state() {
        return lazyState().get();
    }

    /** Whether another thread is applying a slow entry, which {@link #state} would wait for. */
    public boolean isBusy() {
        return state != null && state.isBusy();
    }

    boolean isHeld() {
        return holder != null;
    }

    /** Whether the state, as far as it has been applied, may give answers. */
    boolean isVouchedFor() {
        return state != null && audit.vouchesFor(state.faults());
    }

    @Override
    public LazyState lazyState() {
        return Objects.requireNonNull(state);
    }

    public void moveTo(long planVersion, List<Integer> voters) {
        asPrimary(leading -> leading.leader.moveTo(planVersion, voters));
    }

    public boolean handOver(int node) {
        groups.activate(this);
        Leader leader = replica.leader();
        return leader != null && leader.handOver(node);
    }

    /** Does nothing unless this is the primary, and another voter is fit to lead. */
    void handOverToAnyFit() {
        for (int voter : replica.log().membership().voters()) {
            if (voter != view.self() && handOver(voter)) {
                return;
            }
        }
    }

    public boolean lacksRoomToSplit() {
        return primary != null
                && (isBusy()
                        || !SplitRoom.suffices(
                                primary.room(), state().view(), groups.all().size()));
    }

    public void split(int slot) {
        asPrimary(leading -> leading.split(slot));
    }

    public ReplicaReport report() {
        Membership members = replica.log().membership();
        Leader leader = replica.leader();
        LazyState.Size size = size();
        return new ReplicaReport(
                id,
                end(),
                replica.term(),
                replica.leaderId(),
                members.version(),
                members.voters(),
                members.learners(),
                leader == null ? List.of() : leader.lagging(),
                replica.isRecovering(),
                replica.waitingFor(),
                replica.hardState().lost() || trust.isAsGoodAsLost(replica.isRecovering()),
                trust.isCopy(),
                size.restoring(),
                audit.differs(),
                applier.index,
                callsServed,
                size.objects(),
                size.waiters(),
                size.bytes());
    }

    /** A replica is sound if it has lost nothing, and has applied any split from before its recovery. */
    void noteIfSound() {
        HardState hardState = replica.hardState();
        if (state != null && !hardState.lost() && applier.index >= hardState.trustedAfter()) {
            trust.noteSound(this);
        }
    }

    void loseTrust(boolean dataLost) {
        replica.loseTrust(dataLost);

        noticeLeadership();
        groups.activate(this);
    }

    void restart() {
        replica.restart();
        noticeLeadership();
        groups.activate(this);
    }

    /** Whether a node that shares some group with this one has refused its folder. */
    public boolean isRefusedByPartner() {
        return trust.isRefusedByPartner();
    }

    long stateBytes() {
        return size().bytes();
    }

    /** The index of the state that is on disk. */
    long savedIndex() {
        return savedIndex;
    }

    /** What that state took on the heap. */
    long savedStateBytes() {
        return savedStateBytes;
    }

    /** The version of that state. No entry after it has a lower mark, unless the state is of the oldest that is served. */
    public int savedVersion() {
        return savedVersion;
    }

    /** While this holds, the group's snapshot and log must stay on disk as they are. */
    boolean isPinned() {
        dependants.removeIf(
                child -> child.host.base() != GroupRecord.Base.SPLIT || (child.retired && !child.isPinned()));
        return hasLeftOutChild || !dependants.isEmpty();
    }

    /** The cluster time at which this last became the primary, or -1. */
    public long ledSince() {
        return ledSince;
    }

    /** The term in which this is the primary, or 0. */
    public long ledTerm() {
        noticeLeadership();
        return primary == null || retired ? 0 : replica.term();
    }

    /** Returns the primary that can take the calls of a node, or tells the node where to look. */
    @Nullable
    Primary primaryFor(int node) {
        noticeLeadership();
        notices.subscribe(node);
        if (primary == null) {
            notices.tell(node);
        }
        return primary;
    }

    /**
     * Logs a run of calls that the caller has made room for, so it is never put off. Returns false, and does nothing, if
     * this is not the primary or its folder is on trial.
     *
     * @param applied runs on the node thread once the run has been applied, unless this has ceased to be the primary
     */
    public boolean log(Payload run, Runnable applied) {
        noticeLeadership();
        if (primary == null || view.trial().isOn()) {
            return false;
        }
        primary.logTotals(run, applied);
        groups.activate(this);
        return true;
    }

    public boolean isReadyForTotals() {
        return primary != null && primary.isReadyForTotals();
    }

    void onRoomReport(int from, RaftMessage.Ack ack, RoomReport report) {

        if (primary != null && ack.term() == replica.term()) {
            long now = view.now();
            primary.offers.onAck(from, ack, report, now);
            primary.lags
                    .of(from, now)
                    .onOffer(report.pace(), now + view.settings().timing().electionMillis());
            if (report.wantsSnapshot() && !ack.accepted()) {
                replica.log().trimThrough(applier.index); // It can take only a snapshot, once that is small enough.
            }
        }
    }

    /** The calls that this replica has taken as the primary, and has yet to apply. */
    long queuedBytes() {
        return primary == null ? 0 : primary.queuedBytes();
    }

    void tellLeadership(int node) {
        notices.subscribe(node);
        notices.tell(node);
    }

    void tick() {
        replica.tick();
        noticeLeadership();
        audit.tick();
        if (primary != null && host.isImpaired()) {
            handOverToAnyFit();
        }
        missedTick = isBusy() || isHeld();
        if (primary != null && !missedTick) {
            primary.tick(state());
        } else if (state != null) {
            state.handOver();
        }
    }

    @Nullable
    Primary primary() {
        return primary;
    }

    public boolean isPrimary() {
        return primary != null;
    }

    long unappliedBytes() {
        return replica.log().bytesAfter(applier.index) - replica.log().bytesAfter(replica.commit());
    }

    void propose() {
        replica.advance();
        noticeLeadership();
        if (primary != null) {
            primary.propose();
        }
    }

    /** The turn after a slow entry is for all that has waited, before the next takes the state away again. */
    void apply() {
        if (applier.takeStateBack()) {
            if (missedTick && primary != null) {
                missedTick = false;
                primary.tick(state());
            }
        } else if (!isHeld()) {
            applier.applySlice();
        }
        if (primary != null && !isBusy()) {
            callsServed += primary.serveReads(state()) + lazyState().takeCallsServed();
        }
        if (primary != null && !isBusy()) {
            primary.noteDue(state());
        }
        if (applier.takeCommitNotice()) {
            replica.saveCommit();
            if (primary != null) {
                primary.leader.announceCommit();
            }
        }
        proposeOutcomes();
        replica.flush();
        replica.log().trimThrough(Math.min(applier.index, replica.trimIndex()));
    }

    /** Whether the next turn may find something to do even if no message comes. */
    boolean isWaiting() {
        return replica.awaitsDisk() || applier.wentAside() || (primary != null && primary.hasWork());
    }

    /**
     * Comes before this replica gives up its log, for a snapshot or for good. A split counts as stored on the majority
     * that logged it, so each of those must make the child, or the child's only copy could be the primary's.
     */
    void applySplitsOf(Membership committed) {
        noticeLeadership();
        replica.commitSplitsOf(committed);
        applier.applyAll();
    }

    /** Makes a finished snapshot of this replica's own state its base on disk. */
    void adopt(Store.SnapshotWriter snapshot, long index, long stateBytes, int version) {
        adopt(snapshot, index, true);
        savedVersion = version;
        savedStateBytes = stateBytes;
    }

    /** Replaces the state by a peer's, whose snapshot is durable here. */
    void install(Store.SnapshotWriter snapshot, SnapshotHeader header, Supplier<GroupState> restored) {
        adopt(snapshot, header.position().index(), replica.holds(header.position()));
        applier.endWatchedStep();
        replica.install(header.position(), header.membership());
        state = null; // Both may not fit.
        state = groups.hold(restored.get());
        savedStateBytes = stateBytes();
        savedVersion = state.version();
        applier.index = header.position().index();
        applier.pieces.restore(header.pieces());
        eras.use(header.eras());
        groups.activate(this);
    }

    boolean canSplitAt(int slot, Membership membership) {
        return slot > id && slot < end() && membership.learners().isEmpty();
    }

    /** Tells those who send calls here to look elsewhere. */
    void retire() {
        retired = true;
        notices.tellAllToLookElsewhere();
    }

    /** Others may still point to a retired replica. */
    void letGoOfState() {
        state = null;
        primary = null;
        replica.log().trimThrough(applier.index);
    }

    private void adopt(Store.SnapshotWriter snapshot, long index, boolean keepLater) {
        invariant(!isPinned(), "no child depends on the snapshot that is replaced");
        store.adopt(id, snapshot, index, keepLater);
        savedIndex = index;
        if (host.base() != GroupRecord.Base.SNAPSHOT) {
            host.saveBase(GroupRecord.Base.SNAPSHOT, replica.hardState());
        }
    }

    private void wake() {
        if (!retired) {
            groups.activate(this);
        }
    }

    /** A primary runs deployed code under its group's rules, so it waits until those are the ones that it marks entries with. */
    private void proposeOutcomes() {
        Leader leader = replica.leader();
        if (state != null
                && !isBusy()
                && (leader == null
                        ? !state.owesCalls()
                        : leader.acceptsProposals()
                                && state.version() == view.version().number())) {
            Room room = primary == null ? offer.room() : primary.room();
            byte[] outcomes = state().proposeOutcomes(leader == null ? 0 : replica.term(), room, this::wake);
            if (leader != null && outcomes != null) {
                leader.propose(Commands.outcomes(outcomes, view.version().rules()));
            }
        }
    }

    private void noticeLeadership() {
        Leader leader = replica.leader();
        if (leader != (primary == null ? null : primary.leader)) {
            primary = leader == null ? null : new Primary(view, store, outbox, budget, this, leader);
            ledSince = leader == null ? ledSince : view.clock().clusterTime();
        }
        notices.tellAllOfNewPrimary();
    }

    void asPrimary(Consumer<Primary> action) {
        noticeLeadership();
        if (primary != null) {
            action.accept(primary);
            groups.activate(this);
        }
    }

    LazyState.Size size() {
        return state == null ? LazyState.Size.NONE : state.size();
    }

    @Override
    public int end() {
        return state == null ? -1 : state.end();
    }
}
