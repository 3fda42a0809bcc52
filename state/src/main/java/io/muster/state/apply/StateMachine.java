package io.muster.state.apply;

import static io.muster.protocol.Invariants.invariant;

import io.muster.objects.core.LiveObject;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.api.HotObject;
import io.muster.state.api.LooseEnd;
import io.muster.state.api.ResultHolder;
import io.muster.state.api.RoundSummary;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.namespace.Alarm;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.OpenSnapshot;
import io.muster.state.namespace.RoundTimes;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.CombinedMembers;
import io.muster.state.records.Envelope;
import io.muster.state.records.Refusals;
import io.muster.state.types.TypeTable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A group's state, and the one place that decides whether a call runs. */
public final class StateMachine implements GroupState {
    /** The work of one advance, in alarms: enough for a full barrier's wait limits in a millisecond or two. */
    private static final int WORK_PER_ADVANCE = 8192;

    private static final int WORK_PER_REVIEW = 4;

    /** A client is kept until cluster time has passed its stamp. A restart of every node can set that time back. */
    private static final long MOST_MILLIS_AHEAD = 24 * 60 * 60 * 1000;

    private static final byte[] AWAITS_ROOM = Status.LATER.result("the replicas have yet to set room aside");

    private final int start;
    private int end;
    private final TypeTable types;
    private final GroupNamespaces namespaces;
    private final GroupClocks clocks;
    private final ObjectHost host;
    private final Dispatcher dispatcher;
    private final Extension extension;
    private final Gate gate;
    private final KnownCalls known;
    private final Withdrawals withdrawals;
    private final Floors floors;
    private final Staging staging;
    private final HotSampler sampler = new HotSampler();
    private final CallRecord record = new CallRecord();
    private final Prefetcher prefetcher = new Prefetcher();

    public StateMachine(
            int start, int end, TypeTable types, GroupNamespaces namespaces, Gate gate, Extension extension) {
        invariant(0 <= start && start < end && end <= Slots.DIRECTORY + 1, "a group owns some slots", start, end);
        this.start = start;
        this.end = end;
        this.types = types;
        this.namespaces = namespaces;
        this.gate = gate;
        clocks = namespaces.clocks;
        host = new ObjectHost(clocks, namespaces.snapshots);
        known = new KnownCalls(namespaces, host.account);
        withdrawals = new Withdrawals(namespaces, host);
        floors = new Floors(namespaces);
        this.extension = extension;
        dispatcher = new Dispatcher(types, namespaces, host, sampler, extension);
        staging = new Staging(types, namespaces, host, dispatcher);
    }

    @Override
    public void apply(Envelope envelope, boolean full, Replies replies) {
        CallView call = envelope.call();
        if (call.isRead()) {
            read(envelope, replies);
            return;
        }
        if (!admits(envelope, replies)) {
            return;
        }
        if (Withdrawals.isLapse(call)) {
            envelope.answer(withdrawals.applyLapse(call, replies), replies);
        } else if (Floors.handles(call)) {
            // A backup that is being taken must not have a floor without its checkpoint.
            envelope.answer(gate.isClosed() ? Values.result(false) : floors.run(call), replies);
        } else if (Staging.handles(call)) {
            envelope.answer(staging.run(envelope, full, replies), replies);
        } else if (RangeMethods.handles(call)) {
            host.letGo();
            envelope.answer(rangeMethods(envelope).apply(call, host.account.refusesRestore(full), replies), replies);
        } else if (call.kind() != CallHeader.UNRECORDED) {
            applyOnce(envelope, full, replies);
        } else if (call.isSystem()) {
            NamespaceState space = namespaces.change(call.namespace());
            dispatcher.apply(space, call, envelope.objectKey(), false, replies);
            finish(space, null, envelope, replies);
        } else {
            envelope.answer(Status.BAD_ARGUMENT.result(Dispatcher.needsIdentity(call)), replies);
        }
    }

    @Override
    public Combined applyCombined(List<Envelope> members, ByteReader total, boolean full, Replies replies) {
        Envelope first = members.getFirst();
        byte[] refusal = refusalOf(first);
        if (refusal != null) {
            return Status.of(refusal[0]).outcome() == Status.Outcome.SEND_AGAIN ? Combined.PUT_OFF : Combined.NOT_NEW;
        }
        if (!CombinedMembers.goTogether(members)) {
            return Combined.REFUSED;
        }
        NamespaceState space = namespaces.change(first.call().namespace());
        if (!areAllNew(space, members)) {
            known.reportRepeats(space.clients, members, replies);
            return Combined.NOT_NEW;
        }
        host.account.begin(first.call(), space.overQuota, members.size() * Client.bytesOfRecord(first.call(), true));
        host.account.standFor(members.size(), total.remaining());
        host.combineNext(total, members.size());
        boolean ran = dispatcher.apply(space, first.call(), first.objectKey(), full || space.overQuota, replies);
        if (host.endCombined() && ran && !host.hasFailed()) {
            recordMembers(space, members, replies);
            host.releaseResult();
            return Combined.RAN;
        }
        boolean putOff = host.account.wasPutOff();
        host.account.cancel();
        return putOff ? Combined.PUT_OFF : Combined.REFUSED;
    }

    @Override
    public boolean applyFold(List<Envelope> members, boolean full, Replies replies) {
        Envelope total = members.getFirst();
        if (total.call().method().toString().equals("merge")
                && refusalOf(total) == null
                && !host.hasSpentLegacyBudget()) {
            NamespaceState space = namespaces.change(total.call().namespace());
            if (areAllNew(space, members) && runs(space, null, total, full, replies) && !host.hasFailed()) {
                recordMembers(space, members, replies);
                return true;
            }
            host.account.cancel();
        }
        return false;
    }

    private void recordMembers(NamespaceState space, List<Envelope> members, Replies replies) {
        Envelope total = members.getFirst();
        StoredObject map = Objects.requireNonNull(space.objectOf(total.call(), total.objectKey()));
        for (Envelope member : members) {
            finish(space, space.clients.heardFrom(member), member, replies);
            host.parkNextMember();
        }
        for (int uncounted = members.size() - 1; uncounted > 0; uncounted--) {
            sampler.count(space.generation, map);
        }
    }

    /** Whether each member would run if they came one by one, in any order. */
    private boolean areAllNew(NamespaceState space, List<Envelope> members) {
        Envelope total = members.getFirst();
        for (Envelope member : members) {
            if (!member.isRecordedWith(total)
                    || isStampedFarAhead(member.call())
                    || known.include(space.clients.find(member), member)) {
                return false;
            }
        }
        return CombinedMembers.areIndependent(members);
    }

    private boolean isStampedFarAhead(CallView call) {
        return call.stamp() - clocks.clusterTime > MOST_MILLIS_AHEAD;
    }

    @Override
    public void prefetch(Envelope[] calls, int count) {
        NamespaceState space = namespaces.find(calls[0].call().namespace());
        if (space != null) {
            prefetcher.fetch(space, calls, count);
        }
    }

    @Override
    public void read(Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        if (!admits(envelope, replies)) {
            return;
        }
        if (RangeMethods.handles(call)) {
            envelope.answer(
                    Floors.handles(call)
                            ? floors.run(call)
                            : rangeMethods(envelope).read(call),
                    replies);
            return;
        }
        dispatcher.read(envelope, replies);
    }

    @Override
    public boolean answerRetry(Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        if (call.kind() == CallHeader.UNRECORDED || RangeMethods.handles(call) || call.isWithdrawal()) {
            return false;
        }
        if (!admits(envelope, replies)) {
            return true;
        }
        NamespaceState space = namespaces.find(call.namespace());
        return known.answer(space == null ? null : space.clients.find(envelope), envelope, replies);
    }

    private RangeMethods rangeMethods(Envelope envelope) {
        PieceLoader loader = new PieceLoader(start, end, types, namespaces, host);
        OperatorMethods operatorMethods = new OperatorMethods(dispatcher.hook, gate, loader);
        return new RangeMethods(namespaces, Slots.ofKey(envelope.objectKey()), end, operatorMethods);
    }

    /** Refuses a call that is not for this group, or whose namespace takes none. */
    private boolean admits(Envelope envelope, Replies replies) {
        byte[] refusal = refusalOf(envelope);
        if (refusal != null) {
            envelope.answer(refusal, replies);
        }
        return refusal == null;
    }

    private byte @Nullable [] refusalOf(Envelope envelope) {
        CallView call = envelope.call();
        try {
            int slot = Slots.ofKey(envelope.objectKey());
            if (slot < start || slot >= end) {
                return Status.WRONG_GROUP.result("group " + start + " ends at slot " + end + ", not owning " + slot);
            }
            byte[] refusal = RangeMethods.handles(call) ? null : namespaces.refusal(call.namespace());
            return refusal == null && gate.isClosed() ? gate.refusal(call) : refusal;
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result(String.valueOf(e.getMessage()));
        }
    }

    private void applyOnce(Envelope envelope, boolean full, Replies replies) {
        CallView call = envelope.call();
        NamespaceState space = namespaces.change(call.namespace());
        Clients clients = space.clients;
        Client client = clients.find(envelope);
        Waiter unwanted = call.isWithdrawal() ? known.waiterOf(client, envelope) : null;
        if (unwanted != null) {
            withdrawals.withdraw(space, unwanted, replies);
        }
        if (known.answerLogged(client, envelope, replies)) {
            return;
        }
        if (call.isWithdrawal() && call.kind() != CallHeader.GENERATED) {
            envelope.answer(Withdrawals.VACATED, replies);
            return;
        }
        if (isStampedFarAhead(call)) {
            envelope.answer(Status.EXPIRED.result(Refusals.describe(call) + " is stamped over a day ahead"), replies);
            return;
        }
        if (host.hasSpentLegacyBudget()) {
            envelope.answer(Status.LATER.result("the calls before this one took much memory"), replies);
            return;
        }
        if (client != null) {
            clients.heardFrom(client, call);
        }
        if (!runs(space, client, envelope, full, replies)) {
            byte[] refusal = refusalForWantOfRoom(space, call);
            host.account.cancel();
            if (Status.of(refusal[0]) != Status.FULL) {
                envelope.answer(refusal, replies);
                if (client != null) {
                    clients.table.reweigh(client.key, client);
                }
                return;
            }
            dispatcher.reportRefusal(space, call, envelope.objectKey(), refusal, replies);
            host.complete(refusal);
        }
        finish(space, client == null ? clients.create(call) : client, envelope, replies);
        host.releaseResult();
    }

    /** Returns false, having done nothing, if there is no room for the call. */
    private boolean runs(
            NamespaceState space, @Nullable Client client, Envelope envelope, boolean full, Replies replies) {
        CallView call = envelope.call();
        host.account.begin(call, space.overQuota, Client.bytesOfRecord(call, client == null));
        if (call.isWithdrawal()) {
            host.complete(Withdrawals.FINAL); // Recorded, in case an earlier copy is still on its way.
            return true;
        }
        return dispatcher.apply(space, call, envelope.objectKey(), full || space.overQuota, replies);
    }

    /** Only {@link Status#FULL} is recorded, or every rerun of a named worker would meet the same refusal for ever. */
    private byte[] refusalForWantOfRoom(NamespaceState space, CallView call) {
        if (host.account.wasPutOff()) {
            return AWAITS_ROOM;
        }
        String cause = space.overQuota ? "the namespace is over its quota" : "a node is short of memory or disk";
        Status status = call.kind() == CallHeader.GENERATED ? Status.FULL : Status.NO_ROOM;
        return status.result(cause + ", so '" + call.method() + "' may not add data");
    }

    /** Records how the call ended, if it has a client, and answers it or leaves it waiting. */
    private void finish(NamespaceState space, @Nullable Client client, Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        Waiter waiter = host.ending() == ObjectHost.Ending.PARKED ? host.addWaiter(client, envelope) : null;
        if (client != null) {
            record.sequence = envelope.sequence();
            record.fingerprint = envelope.fingerprint();
            record.slot = Slots.ofKey(envelope.objectKey());
            if (waiter != null) {
                record.set(CallRecord.PARKED, waiter.number);
            } else if (host.ending() == ObjectHost.Ending.LONG) {
                record.set(CallRecord.LONG, host.value());
            } else {
                record.setResult(host.result(), client.results);
                host.budget.onRecorded(host.result(), record.fingerprint);
                if (record.form == CallRecord.SHARED && client.results.get(record.value).holders == 1) {
                    host.account.addResult(host.result().length);
                }
            }
            client.addRecord(record);
            client.ran(call);
            space.clients.table.reweigh(client.key, client);
        }
        host.account.settle();
        if (waiter == null) {
            host.answer(envelope, replies);
            return;
        }
        waiter.attach(envelope.origin(), envelope.tag(), replies);
        if (call.waitLimitMillis() == 0
                || (waiter.waits.object.live instanceof LiveObject.Deferring && TaskCalls.isWriteOfFormat2(call))) {
            host.ring(space, waiter, replies);
        }
    }

    @Override
    public void allow(Room room) {
        host.account.allow(room);
    }

    @Override
    public void advance(long elapsedMillis, long clusterTime, Replies replies) {
        host.budget.renew();
        clocks.advance(elapsedMillis, clusterTime);
        if (!gate.opensBy(clocks.now)) {
            return;
        }
        for (int work = 0; work < WORK_PER_ADVANCE; ) {
            NamespaceState due = namespaces.nextDue();
            if (due == null || due.scheduledAt > clocks.now) {
                return;
            }
            NamespaceState space = namespaces.change(due.generation);
            long dueAt = due.scheduledAt;
            while (work < WORK_PER_ADVANCE && space.dueAt() == dueAt) {
                Alarm alarm = space.room.earliest();
                if (alarm != null && alarm.time == dueAt) {
                    host.ring(space, alarm, replies);
                    work++;
                } else {
                    space.clients.reviewNext();
                    work += WORK_PER_REVIEW;
                }
            }
        }
    }

    @Override
    public List<List<?>> checkLeases(boolean renewAll) {
        return WaitLeases.check(namespaces, renewAll || gate.isClosed());
    }

    @Override
    public List<ResultHolder> nextHolders() {
        return floors.nextHolders();
    }

    @Override
    public List<LooseEnd> looseEnds() {
        return gate.isClosed() ? List.of() : staging.looseEnds();
    }

    @Override
    public long millisUntilDue() {
        if (gate.isClosed()) {
            return gate.millisUntilDue(clocks.now);
        }
        NamespaceState due = namespaces.nextDue();
        return due == null ? Long.MAX_VALUE : Math.max(0, due.scheduledAt - clocks.now);
    }

    @Override
    public byte @Nullable [] proposeOutcomes(long term, Room room, Runnable whenReady) {
        return dispatcher.hook.proposeOutcomes(gate.isClosed() ? 0 : term, room, whenReady);
    }

    @Override
    public void applyOutcomes(ByteReader rounds, Replies replies) {
        dispatcher.hook.applyOutcomes(rounds, !gate.isClosed(), replies);
    }

    @Override
    public GroupState splitOff(int slot) {
        invariant(start < slot && slot < end, "a split leaves slots on both sides", start, slot);
        StateMachine upper =
                new StateMachine(slot, end, types.copy(), namespaces.splitOff(slot), gate.copy(), extension);
        end = slot;
        dispatcher.hook.forgetWhatIsDue();
        host.letGo();
        return upper;
    }

    @Override
    public Snapshot freeze() {
        return namespaces.snapshots.open(number -> new OpenSnapshot(number, start, end, namespaces, out -> {
            types.writeStored(out);
            gate.write(out);
        }));
    }

    @Override
    public boolean isPausedFor(long backup) {
        return gate.isPausedFor(backup);
    }

    @Override
    public boolean isRestoring() {
        return gate.isRestoring();
    }

    public TypeTable types() {
        return types;
    }

    public GroupNamespaces namespaces() {
        return namespaces;
    }

    @Override
    public int start() {
        return start;
    }

    @Override
    public int end() {
        return end;
    }

    @Override
    public long clusterTime() {
        return clocks.clusterTime;
    }

    @Override
    public long bytes() {
        return namespaces.bytes();
    }

    @Override
    public Charges charges() {
        return new Charges(clocks.charged, host.account.putOffBytes());
    }

    @Override
    public long objectCount() {
        return namespaces.objectCount();
    }

    @Override
    public long waiterCount() {
        return namespaces.waiterCount();
    }

    @Override
    public List<RoundSummary> takeRounds() {
        return RoundTimes.take(namespaces);
    }

    @Override
    public List<HotObject> takeHottest() {
        return sampler.take();
    }
}
