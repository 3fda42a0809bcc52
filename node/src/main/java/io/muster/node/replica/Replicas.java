package io.muster.node.replica;

import io.muster.node.entry.ApplyCost;
import io.muster.node.entry.CallRuns;
import io.muster.node.entry.LazyState;
import io.muster.node.flow.BulkWindow;
import io.muster.node.flow.RoomOffer;
import io.muster.node.flow.RoomReport;
import io.muster.node.identity.GroupRecord;
import io.muster.node.link.Leadership;
import io.muster.node.relay.LoneCaller;
import io.muster.node.status.Absence;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.ByteReader;
import io.muster.replication.ContradictionException;
import io.muster.replication.Entry;
import io.muster.replication.HardState;
import io.muster.replication.Log;
import io.muster.replication.LogPosition;
import io.muster.replication.Membership;
import io.muster.replication.RaftMessage;
import io.muster.state.api.AbandonedBatch;
import io.muster.state.api.GroupState;
import io.muster.state.api.Reminder;
import io.muster.state.api.StateView;
import io.muster.state.core.Arrivals;
import io.muster.state.records.Envelope;
import io.muster.storage.Store;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicas on this node: hands them their input and steps those that have work. */
public final class Replicas implements ReplicaKeeper {

    private static final long FAR_BEHIND_ENTRIES = 64;
    private static final long LOOK_FOR_COPIES_MILLIS = 1000;

    public final ReplicaTrust trust = new ReplicaTrust(this);
    public final FolderTrust folder;

    final ReplicaLifecycle lifecycle;
    final Snapshots snapshots;
    final LeftOutGroups leftOut;

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final GroupReplica.Shared shared;
    private final Throttle throttle;
    private final LongDeletes longDeletes;
    private final OfferedCalls offeredCalls;
    private final CallRuns runs = new CallRuns();
    private final MissedEntries missedEntries;
    private final LazyState.Worker followerWorker;
    private final NavigableMap<Integer, GroupReplica> inOrder = new TreeMap<>();
    private final Int2ObjectMap<GroupReplica> byId = new Int2ObjectOpenHashMap<>();

    private final List<GroupReplica> active = new ArrayList<>();
    private final List<Proposer> withBulk = new ArrayList<>();
    private final BulkWindow bulkWindow;
    private @Nullable GroupLoader loader;
    private long nextLookForCopiesAt;
    private long dueAt = Long.MAX_VALUE;

    public Replicas(NodeView view, Store store, ReplicaOutbox outbox, NodeBudget budget, Executor followerThread) {
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.budget = budget;
        folder = new FolderTrust(store, trust::isAnyTrusted);
        leftOut = new LeftOutGroups(view, store, budget, this);
        lifecycle = new ReplicaLifecycle(view, store, outbox, this);
        shared = new GroupReplica.Shared(this, folder, leftOut.starts, new LoneCaller(), new DigestAudit.Counts());
        bulkWindow = new BulkWindow(
                view.settings().bulkWindowBytes(), view.settings().narrowBulkWindowBytes());
        longDeletes = new LongDeletes(view, store, budget);
        offeredCalls = new OfferedCalls(view, outbox, new LongCalls(view, outbox, longDeletes));
        missedEntries = new MissedEntries(view, store, budget);
        followerWorker = new LazyState.Worker(
                followerThread,
                new CallRuns(),
                view.settings().deferredEntryBytes(),
                view.settings().queuedBytes(),
                view.nodeThread());
        snapshots = new Snapshots(view, store, outbox, budget, this);
        throttle = new Throttle(store, budget, snapshots);
    }

    /** Restores the snapshots and replays the log. */
    public void load(Store.Contents contents) {
        folder.load(contents);
        loader = new GroupLoader(view, store, this, contents);
        leftOut.starts.read(loader::loadAll);
        loader = null;
    }

    @Override
    public Collection<GroupReplica> all() {
        return inOrder.values();
    }

    @Override
    public @Nullable GroupReplica find(int id) {
        return byId.get(id);
    }

    public long digestsCompared() {
        return shared.audits().compared;
    }

    public long digestMismatches() {
        return shared.audits().mismatches;
    }

    public boolean hasLoneCaller() {
        return shared.loneCaller().isCalling(view.now());
    }

    public boolean isAnyFarBehind() {
        return all().stream()
                .anyMatch(group -> group.replica.groupCommit() - group.appliedIndex() > FAR_BEHIND_ENTRIES);
    }

    /** Whether a group that could have another primary still has this one. */
    public boolean hasGroupToHandOver() {
        return all().stream()
                .map(group -> group.replica.leader())
                .anyMatch(leader -> leader != null && leader.hasHeir());
    }

    public List<AbandonedBatch> abandonedBatches() {
        return askPrimaries(StateView::abandonedBatches);
    }

    public List<Reminder> reminders() {
        return askPrimaries(StateView::reminders);
    }

    private <T> List<T> askPrimaries(Function<StateView, List<T>> question) {
        return all().stream()
                .filter(group -> group.isPrimary() && group.hasState())
                .filter(group -> !group.isBusy())
                .flatMap(group -> question.apply(group.state().view()).stream())
                .toList();
    }

    public List<ReplicaReport> reports() {
        return all().stream().map(GroupReplica::report).toList();
    }

    public List<Absence> absences() {
        List<Absence> absences = new ArrayList<>(leftOut.absences());
        for (GroupReplica group : all()) {
            if (group.lackedRoom != null) {
                absences.add(new Absence(group.id, group.lackedRoom));
            }
        }
        return absences;
    }

    public long endorsedTermOf(int groupId) {
        GroupReplica group = find(groupId);
        return group == null ? 0 : group.replica.endorsedTerm();
    }

    public void onCalls(int from, CallSection calls) {
        if (bulkWindow.wantsNewsOfSmallCalls(view.now()) && areSmallAndPrompt(calls)) {
            bulkWindow.onSmallCalls(view.now());
        }
        GroupReplica group = find(calls.group());
        if (group == null) {
            onWhoLeads(from, calls.group());
            return;
        }
        Primary primary = group.primaryFor(from);
        if (primary != null && view.trial().isOn()) {
            primary.onTrial.accept(calls, served -> take(from, served, group, primary));
        } else if (primary != null) {
            take(from, calls, group, primary);
        }
        activate(group);
    }

    private void take(int from, CallSection calls, GroupReplica group, Primary primary) {
        if (calls.isOffer()) {
            offeredCalls.add(from, calls, group, primary);
        } else {
            primary.accept(calls);
        }
    }

    public long bulkWindowBytes() {
        return bulkWindow.widthBytes(view.now());
    }

    /** Arrivals wait for the round's totals, so slowing those for their sake would only delay them. */
    private boolean areSmallAndPrompt(CallSection calls) {
        if (calls.kind() == Envelopes.Kind.COMBINED
                || calls.isOffer()
                || view.settings().isBulk(calls.length())) {
            return false;
        }
        Envelopes run = new Envelopes().wrap(calls.bytes(), calls.offset(), calls.length());
        return run.next()
                && !run.isCombined()
                && !Arrivals.include(run.parseInto(new Envelope()).call());
    }

    /** The group, if this node leads it. Either way the other node hears who does, now or at the next change. */
    public @Nullable GroupReplica ledFor(int node, int id) {
        GroupReplica group = find(id);
        if (group == null) {
            onWhoLeads(node, id);
        }
        return group == null || group.primaryFor(node) == null ? null : group;
    }

    public void onWhoLeads(int from, int id) {
        GroupReplica group = find(id);
        if (group == null) {
            outbox.junctions().tellLeadership(from, id, Leadership.UNKNOWN);
        } else {
            group.tellLeadership(from);
        }
    }

    public void onMessage(int from, int id, RaftMessage message, @Nullable RoomReport report) {
        GroupReplica group = find(id);
        if (group == null && !leftOut.contains(id)) {
            group = lifecycle.greetStranger(from, id, message);
        }
        if (group != null) {
            try {
                group.replica.receive(from, missedEntries.screen(from, group, message, throttle.isSwamped()));
            } catch (ContradictionException e) {
                if (e.overrules()) {
                    group.audit.onOverruled();
                }
                throw e;
            }
            if (report != null) {
                group.onRoomReport(from, (RaftMessage.Ack) message, report);
            }
            activate(group);
        }
    }

    public void onSnapshotChunk(int from, ByteReader in) {
        snapshots.onChunk(from, in);
    }

    public void onSnapshotAck(int from, ByteReader in) {
        snapshots.onAck(from, in);
    }

    public void onDigest(int from, ByteReader in) {
        GroupReplica group = find(in.natural());
        DigestAudit.Message message = DigestAudit.Message.read(in);
        if (group != null) {
            group.audit.onMessage(from, message);
            activate(group);
        }
    }

    public void onLinkClosed(int node) {
        for (GroupReplica group : all()) {
            group.replica.onLinkClosed(node);
            Primary primary = group.primary();
            if (primary != null) {
                primary.lags.onLinkClosed(node);
            }
            activate(group);
        }
    }

    public void tick() {
        long now = view.now();
        List<RoomOffer> offers = new ArrayList<>();
        long stateBytes = snapshots.expectedBytes();
        long largestSnapshot = 0;
        long unsavedBytes = 0;
        long pieceBytes = 0;
        long keptTotalsBytes = 0;
        IntSet leaders = new IntOpenHashSet();
        for (GroupReplica group : all()) {
            group.tick();
            if (group.audit.isLeaving() && !group.isBusy()) {
                lifecycle.replace(group);
            }
            group.noteIfSound();
            activate(group);
            LazyState.Size size = group.size();
            stateBytes += size.bytes();
            keptTotalsBytes += size.keptTotalsBytes();
            pieceBytes += group.applier.pieces.bytes();
            group.offer.observe(size.charges(), now);
            group.offer.expect(group.applier.pieces.bytes());
            offers.add(group.offer);
            leaders.add(group.replica.leaderId());
            long snapshotBytes = store.snapshotBytes(group.id);
            largestSnapshot = Math.max(largestSnapshot, Math.max(snapshotBytes, group.stateBytes()));
            unsavedBytes += Math.max(0, group.stateBytes() - snapshotBytes);
        }
        // The log is freed only once every group has a new snapshot, and each is written beside its old one.
        budget.condition().update(now, stateBytes, keptTotalsBytes, unsavedBytes, largestSnapshot);
        budget.memory().divide(stateBytes + pieceBytes, budget.condition(), offers, now);
        missedEntries.tick(now);
        offeredCalls.tick();
        longDeletes.tick(leaders.size(), now);
        leftOut.tick(now);
        throttle.review(all(), now);
        offers.forEach(offer -> offer.setCommon(throttle.offeredPace(), longDeletes.offeredBytes()));
        KeptLogs.trim(all(), view, budget);
        if (now >= nextLookForCopiesAt) {
            nextLookForCopiesAt = now + LOOK_FOR_COPIES_MILLIS;
            store.outvotedCopies(); // So that a status knows of one that the operator has deleted.
        }
        snapshots.tick();
    }

    /** A turn's first step: commits, proposes and sends. Returns the bytes that primaries now have to apply. */
    public long replicate() {
        long unapplied = 0;
        long queued = 0;
        withBulk.clear();
        for (GroupReplica group : active) {
            if (!group.retired) {
                group.propose();
                Primary primary = group.primary();
                if (primary != null && primary.proposer.bulkBytes() > 0) {
                    withBulk.add(primary.proposer);
                }
                unapplied += group.isPrimary() ? group.unappliedBytes() : 0;
                queued += group.queuedBytes();
            }
        }
        bulkWindow.fill(withBulk, view.now());
        for (GroupReplica group : active) {
            if (!group.retired) {
                group.replica.flush();
            }
        }
        budget.memory().setQueued(queued);
        offeredCalls.pull(bulkWindowBytes());
        return unapplied;
    }

    /** Its second: primaries apply calls and answer them. */
    public void serve() {
        dueAt = Long.MAX_VALUE;
        for (int i = 0; i < active.size(); i++) { // A split adds to the list.
            GroupReplica group = active.get(i);
            if (!group.retired && group.isPrimary()) {
                group.apply();
                Primary primary = group.primary();
                dueAt = primary == null ? dueAt : Math.min(dueAt, primary.dueAt());
            }
        }
    }

    /** When a primary needs a turn, unless a tick will do. As of the last turn. */
    public long dueAt() {
        return dueAt;
    }

    /** Its last. Returns whether any group has more to apply. */
    public boolean applyAsFollower() {
        boolean more = false;
        int kept = 0;
        for (int i = 0; i < active.size(); i++) {
            GroupReplica group = active.get(i);
            if (!group.retired && !group.isPrimary()) {
                group.apply();
            }
            boolean behind = !group.retired && group.unappliedBytes() > 0;
            more |= behind && !group.isBusy() && !group.isHeld();
            group.active = behind || (!group.retired && group.isWaiting());
            if (group.active) {
                active.set(kept++, group);
            }
        }
        active.subList(kept, active.size()).clear();
        if (leftOut.needsRoom()) {
            leftOut.makeRoom(0);
        }
        return more || bulkWindow.hasWork();
    }

    /** Works on snapshots and audits, and returns whether there is more to do at once. */
    public boolean stepBackground(boolean idle) {
        return snapshots.step(idle);
    }

    @Override
    public void activate(GroupReplica group) {
        if (!group.active) {
            group.active = true;
            active.add(group);
        }
    }

    @Override
    public LazyState hold(GroupState state) {
        return new LazyState(
                state,
                runs,
                followerWorker,
                new ApplyCost(view.clock()::nanos, view.settings().pieceBytes()));
    }

    @Override
    public boolean needsRoom() {
        return leftOut.needsRoom();
    }

    @Override
    public void countLoaded(GroupReplica group) {
        leftOut.count(group);
    }

    @Override
    public void takeDigest(GroupReplica group) {
        snapshots.audit(group);
    }

    @Override
    public void split(GroupReplica parent, Entry entry) {
        new SplitEntries(view, this, parent).apply(entry);
    }

    @Override
    public void sendSnapshot(int id, int node) {
        snapshots.requestTransfer(id, node);
    }

    @Override
    public void remove(int id, Membership proof) {
        lifecycle.remove(id, proof);
    }

    @Override
    public void discard(int id, long term, String reason) {
        lifecycle.discard(id, term, reason);
    }

    @Override
    public boolean isLoading() {
        return loader != null;
    }

    /** Whether the start that is under way will make this child itself. */
    boolean loaderTakes(GroupReplica parent, GroupState child, SnapshotHeader birth) {
        return loader != null && loader.offer(parent, child, birth);
    }

    Collection<GroupReplica> before(int id) {
        return inOrder.headMap(id).values();
    }

    GroupReplica add(int id, GroupRecord record, Log log, @Nullable GroupState state, boolean durable) {
        GroupReplica group = new GroupReplica(view, store, outbox, budget, shared, id, record, log, state, durable);
        inOrder.put(id, group);
        byId.put(id, group);
        activate(group);
        return group;
    }

    GroupReplica addEmpty(int id, HardState hardState) {
        GroupRecord record = GroupRecord.of(GroupRecord.Base.NONE, hardState);
        store.saveRecord(id, record.encode());
        return add(id, record, new Log(LogPosition.NOTHING, Membership.UNKNOWN), null, true);
    }

    void retire(GroupReplica group) {
        group.applier.endWatchedStep();
        snapshots.cancel(group);
        snapshots.cancelDownload(group);
        group.retire();
        leftOut.onRetired(group);
        inOrder.remove(group.id);
        byId.remove(group.id);
    }
}
