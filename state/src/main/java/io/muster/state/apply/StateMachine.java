package io.muster.state.apply;

import static io.muster.protocol.Invariants.invariant;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.api.StateView;
import io.muster.state.compat.Fences;
import io.muster.state.compat.Format2Sets;
import io.muster.state.compat.Format4Lessor;
import io.muster.state.compat.Withdrawals;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.namespace.Alarm;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.OpenSnapshot;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import io.muster.state.types.TypeTable;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes each step of a group's log to the part of the state that it is for, unless the group may not serve it. */
public final class StateMachine implements GroupState {
    /** The work of one advance, in alarms: enough for a full barrier's wait limits in a millisecond or two. */
    private static final int WORK_PER_ADVANCE = 8192;

    private static final int WORK_PER_REVIEW = 4;

    private static final byte[] LOCKED = Status.LOCKED.result("");

    private final int start;
    private int end;
    private final TypeTable types;
    private final GroupNamespaces namespaces;
    private final GroupClocks clocks;
    private final ObjectHost host;
    private final Dispatcher dispatcher;
    private final Extension extension;
    private final Gate gate;
    private final ExactlyOnce once;
    private final Withdrawals withdrawals;
    private final Floors floors;
    private final Turns turns;
    private final Fences fences;
    private final Staging staging;
    private final StateView view;
    private final Prefetcher prefetcher = new Prefetcher();

    public StateMachine(
            int start, int end, TypeTable types, GroupNamespaces namespaces, Gate gate, Extension extension) {
        invariant(0 <= start && start < end && end <= Slots.DIRECTORY + 1, "a group owns some slots", start, end);
        this.start = start;
        this.end = end;
        this.types = types;
        this.namespaces = namespaces;
        this.gate = gate;
        this.extension = extension;
        clocks = namespaces.clocks;
        types.follow(LogRules.served(clocks.version));
        host = new ObjectHost(clocks, namespaces.snapshots);
        withdrawals = new Withdrawals(namespaces, host);
        floors = new Floors(namespaces);
        turns = new Turns(namespaces, floors, host.account);
        fences = new Fences(
                namespaces,
                (generation, name) -> floors.savedFloor(generation, name, host.rules()),
                host.account::admitFence);
        HotSampler sampler = new HotSampler();
        dispatcher = new Dispatcher(types, namespaces, host, sampler, extension);
        staging = new Staging(types, namespaces, host, dispatcher);
        once = new ExactlyOnce(dispatcher, sampler);
        view = new StateReport(
                namespaces,
                gate,
                host.account,
                floors,
                staging,
                sampler,
                host.rounds.slowest,
                new WholeReads(namespaces, extension));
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
        } else if (Turns.handles(call)) {
            envelope.answer(guarded(call, () -> turns.run(envelope, end)), replies);
        } else if (Floors.handles(call)) {
            // A backup that is being taken must not have a floor without its checkpoint.
            envelope.answer(gate.isClosed() ? Values.result(false) : floors.run(call, host.rules()), replies);
        } else if (Fences.handles(call) && host.rules().marksRecords()) {
            envelope.answer(fences.run(call, end), replies);
        } else if (Staging.handles(call) && host.rules().hasStaging()) {
            envelope.answer(staging.run(envelope, full, replies), replies);
        } else if (Slots.isRangeCall(call)) {
            host.letGo();
            envelope.answer(
                    guarded(call, () -> rangeMethods(envelope).apply(call, host.account.refusesRestore(full), replies)),
                    replies);
        } else if (call.kind() != CallHeader.UNRECORDED) {
            once.apply(envelope, full, replies);
        } else if (call.isSystem()) {
            once.applyUnrecorded(envelope, replies);
        } else {
            envelope.answer(Status.BAD_ARGUMENT.result(Dispatcher.needsIdentity(call)), replies);
        }
    }

    @Override
    public void applyAll(CallList calls, boolean full, Replies replies) {

        for (int next = 0; next < calls.size(); ) {
            Envelope call = calls.moveTo(next);
            boolean isOrdinary = !call.call().isSystem() && refusalOf(call) == null;
            next = isOrdinary ? once.applyAlike(calls, next, full, replies) : next;
            if (next < calls.size()) {
                apply(calls.moveTo(next++), full, replies);
            }
        }
    }

    @Override
    public Combined applyCombined(CallList members, ByteReader total, boolean full, Replies replies) {
        byte[] refusal = refusalOf(members.moveTo(0));
        if (refusal != null) {
            return Status.of(refusal[0]).outcome() == Status.Outcome.SEND_AGAIN ? Combined.PUT_OFF : Combined.NOT_NEW;
        }
        return once.applyCombined(members, total, full, replies);
    }

    @Override
    public boolean applyFold(CallList members, boolean full, Replies replies) {
        return refusalOf(members.getFirst()) == null && once.applyFold(members, full, replies);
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
        if (Slots.isRangeCall(call)) {
            envelope.answer(
                    Floors.handles(call)
                            ? floors.run(call, host.rules())
                            : guarded(call, () -> rangeMethods(envelope).read(call)),
                    replies);
            return;
        }
        long faults = clocks.faults; // Only this replica runs the read, so it must leave no trace even if it throws.
        host.account.setReading(true);
        dispatcher.read(envelope, replies);
        host.account.setReading(false);
        clocks.faults = faults;
    }

    @Override
    public boolean answerRetry(Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        byte[] loaded = gate.isUnderWay() && Slots.isRangeCall(call) && refusalOf(envelope) == null
                ? rangeMethods(envelope).others().answerToCopy(call)
                : null;
        if (loaded != null) {
            envelope.answer(loaded, replies);
            return true;
        }
        if (call.kind() == CallHeader.UNRECORDED || Slots.isRangeCall(call) || call.isWithdrawal()) {
            return false;
        }
        return !admits(envelope, replies) || once.answerRetry(envelope, replies);
    }

    /**
     * A method of {@code $range} that throws fails as an object's does, since halting would stop every replica at each replay. A
     * logged one counts as a fault, so its answer waits until the replicas have found that they all threw.
     */
    private byte[] guarded(CallView call, Supplier<byte[]> method) {
        long faults = clocks.faults;
        try {
            return method.get();
        } catch (RuntimeException e) {
            host.countFault();
            Status status = call.isRead() ? Status.FAILED : Status.NO_ANSWER;
            return status.result("'" + call.method() + "' threw " + e.getClass().getName());
        } finally {
            if (call.isRead()) {
                clocks.faults = faults;
            }
        }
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
            byte[] refusal = Slots.isRangeCall(call) ? null : namespaces.refusal(call.namespace());
            if (refusal == null && namespaces.isLocked(call.namespace(), slot) && !passesLocks(call)) {
                return LOCKED;
            }
            return refusal == null && gate.isClosed() ? gate.refusal(call) : refusal;
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result(String.valueOf(e.getMessage()));
        }
    }

    private boolean passesLocks(CallView call) {
        return Slots.isRangeCall(call) ? !Staging.handles(call) : dispatcher.hook.passesLocks(call);
    }

    @Override
    public void allow(Room room) {
        LogRules rules = types.follow(room.rules());
        clocks.version = Math.max(clocks.version, rules.version());
        host.account.allow(rules == room.rules() ? room : room.under(rules));
        if (!rules.dropsExtremesOfZeros()) {
            clocks.droppedMerges.endReplay();
        }
    }

    @Override
    public void foreseeHolds(Map<Long, HoldEvidence> byId) {
        dispatcher.foreseenHolds = byId;
    }

    @Override
    public void advance(long elapsedMillis, long clusterTime, Replies replies) {
        if (types.takeFormat2Sets()) {
            Format2Sets.upgradeAll(namespaces);
        }
        // An object that a restore has only begun must take its other parts first.
        if (!gate.isRestoring() && types.takeFormat4Lessors()) {
            Format4Lessor.upgradeAll(namespaces, host);
        }
        host.budget.renew();
        clocks.advance(gate.absorb(elapsedMillis, clocks.now, host.rules()), clusterTime);
        if (gate.opensBy(clocks.now)) {
            doWhatIsDue(replies);
        }
        clocks.keepNumbersAligned();
    }

    private void doWhatIsDue(Replies replies) {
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
                    space.clients.reviewNext(host.rules().freesResultsBesideWaits());
                    work += WORK_PER_REVIEW;
                }
            }
        }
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

    public TypeTable types() {
        return types;
    }

    public Gate gate() {
        return gate;
    }

    public GroupNamespaces namespaces() {
        return namespaces;
    }

    @Override
    public StateView view() {
        return view;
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
    public void beginEra(int random) {
        clocks.era = random;
    }

    @Override
    public long clusterTime() {
        return clocks.clusterTime;
    }
}
