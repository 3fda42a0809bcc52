package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.Latecomers;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.leases.Lessor;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.compat.Format4Semaphore;
import io.muster.state.compat.LegacyEntryBudget;
import io.muster.state.compat.ObjectChanges;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.namespace.Alarm;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.CallCrowd;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;
import io.muster.state.records.MemberResults;
import io.muster.state.records.ResultPool;
import io.muster.state.table.CopyOnWrite;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs objects' code, one method or alarm at a time, and is all that they see of the group. Whatever exception that
 * code throws becomes the call's result; an Error is left to halt the node.
 */
public final class ObjectHost implements Invocation, ObjectChanges {
    /** How the last method ended. */
    public enum Ending {
        NOT_YET,
        LONG,
        BYTES,
        PARKED
    }

    private static final byte[] NO_BYTES = {};
    private static final int LARGE_RESULT_BYTES = 64 << 10;
    private static final int LARGE_OBJECT_BYTES = 32 << 10;
    private static final long NOT_PARKED = -1;

    final LegacyEntryBudget budget = new LegacyEntryBudget();
    final RoomAccount account;
    final RoundEnds rounds;

    private final GroupClocks clocks;
    private final CopyOnWrite snapshots;
    private final ByteReader arguments = new ByteReader(NO_BYTES);

    /** Valid only while it runs. No other type asks who its caller is. */
    private @Nullable CallView callOnQueue;

    private final WaitEnder waitEnder;

    // Storing a pointer in an old object is costly under G1, so these are stored only when they differ, and the
    // ending is told from flags.
    private @Nullable NamespaceState space;
    private @Nullable StoredObject object;
    private Replies replies = Replies.NONE;
    private String method = "";
    private byte[] result = NO_BYTES;

    private long key;
    private boolean mayChange;
    private boolean partial;
    private boolean hasValue;
    private boolean hasResult;
    private long value;
    private long parkedAs;
    private long grantNumber;
    /** The arguments of the combined call that the next update stands for, until it runs. */
    private @Nullable ByteReader combined;

    private int callsInOne = 1;

    /** While a list is applied: how many callers, up to a limit, the call in hand may stand for. */
    private @Nullable LongToIntFunction alike;

    private long step;

    /** Null unless the last method stood for several callers, and gave each other bytes. */
    private @Nullable IntFunction<byte[]> resultOfCaller;

    private boolean timerChanged;
    private long timerTime;
    private boolean changedOutsideCalls;

    ObjectHost(GroupClocks clocks, CopyOnWrite snapshots) {
        this.clocks = clocks;
        this.snapshots = snapshots;
        account = new RoomAccount(clocks);
        rounds = new RoundEnds(clocks);
        waitEnder = new WaitEnder(clocks, snapshots, account);
    }

    public Ending ending() {
        if (hasValue || hasResult) {
            return hasResult ? Ending.BYTES : Ending.LONG;
        }
        return parkedAs == NOT_PARKED ? Ending.NOT_YET : Ending.PARKED;
    }

    public long value() {
        return value;
    }

    public byte[] result() {
        return result;
    }

    /** What is recorded in place of the {@link #result} if that grants a lease, and otherwise 0. */
    long grantNumber() {
        return hasResult ? grantNumber : 0;
    }

    /** Sends how the last method ended, which must not have parked its call. */
    public void answer(Envelope call, Replies to) {
        if (ending() == Ending.LONG) {
            to.send(call.origin(), call.tag(), value);
        } else {
            call.answer(result, to);
        }
    }

    /** For deferred calls, whose primary has already checked them against the room. */
    public void chargeOutcomes(long charge, long putOff) {
        account.chargeOutcomes(charge, putOff);
    }

    /**
     * For a hook, before the first of the calls that it makes in place of one: whether they may add so much to objects,
     * and have a result of this length. They are charged as they run. If the hook then says that there was no room, its
     * call is put off or refused as this says.
     */
    public RoomVerdict admitWork(Purpose purpose, long growthFootprint, long resultLength) {
        return account.admitWork(purpose, growthFootprint, resultLength);
    }

    /** For work that has been admitted, and is left to a later call. */
    public void chargeAhead(long footprint) {
        account.addData(footprint);
    }

    /** Whether recording the result of the call in hand would add to the pool, and that is subject to a check. */
    boolean needsRoomFor(byte[] candidate, ResultPool results) {
        return candidate.length > CallRecord.MAX_PACKED
                && account.isChecking()
                && results.intern(candidate).holders == 0;
    }

    /** Runs a method that only reads, or throws {@link Refusal}. */
    void read(StoredObject target, String name, CallView call) {
        mayChange = false;
        invoke(target, name, call);
    }

    /** Runs a method that may change the object, or throws {@link Refusal}. */
    void update(NamespaceState in, long targetKey, StoredObject target, String name, CallView call, Replies to) {
        enter(in, targetKey, target, to);
        budget.onChange();
        if (target.weight >= LARGE_OBJECT_BYTES) {
            snapshots.limitBeforeCall(in.generation, target, freeBytes());
        }
        ByteReader total = combined;
        if (total == null) {
            invoke(target, name, call);
        } else {
            combined = null;
            arguments.wrap(total.array(), total.position(), total.remaining());
            invokeAndReport(target, Combiner.METHOD, call);
        }
        if (target.weight >= LARGE_OBJECT_BYTES) {
            snapshots.limitByRoom(freeBytes());
        }
        applyTimer();
    }

    /** Has the next update run a combined call in place of its own, which is the first member. */
    void combineNext(ByteReader total, int members) {
        combined = total;
        callsInOne = members;
    }

    /** Returns whether the combined call reached its object. */
    boolean endCombined() {
        boolean reached = combined == null;
        combined = null;
        callsInOne = 1;
        return reached;
    }

    void offerCallers(@Nullable LongToIntFunction count) {
        alike = count;
    }

    @Override
    public int takeCallers(long most) {
        if (alike != null && account.admitsAlike()) {
            callsInOne = alike.applyAsInt(most);
        }
        return callsInOne;
    }

    /** For how many callers the last method stood. It is asked once. */
    int callersTaken() {
        int taken = callsInOne == 1 || hasFailed() ? 1 : callsInOne;
        callsInOne = 1;
        return taken;
    }

    MemberResults resultsOfCallers() {
        return switch (ending()) {
            case PARKED -> MemberResults.from(parkedAs, 1);
            case LONG -> MemberResults.from(value, step);
            default -> resultOfCaller == null ? MemberResults.EQUAL : MemberResults.of(resultOfCaller);
        };
    }

    long nextWaiter() {
        return parkedAs;
    }

    boolean hasFailed() {
        return hasResult && result[0] != Status.OK.code();
    }

    boolean hasLostLease() {
        return hasResult && result[0] == Status.LEASE_LOST.code();
    }

    /** Makes a waiter of the call that the last method parked. A combined call has taken a number for each member. */
    Waiter addWaiter(@Nullable Client client, Envelope call) {
        Waiter waiter = new Waiter(openWaits(), parkedAs++, endOfLimit(call.call()), client, call.sequence());
        space().room.add(waiter);
        if (client != null) {
            client.waits++;
        }
        return waiter;
    }

    /** Answers the crowd that the last method stood for, or makes one waiter of it. The call is any member's. */
    void answerOrPark(CallCrowd crowd, CallView call, Replies to) {
        switch (ending()) {
            case LONG -> crowd.answer(value, step, to);
            case BYTES -> {
                if (resultOfCaller == null) {
                    crowd.answer(result, to);
                } else {
                    crowd.answerEach(resultOfCaller, to);
                }
            }
            default -> {
                space().room.add(new Waiter(openWaits(), parkedAs, endOfLimit(call), crowd));
                parkedAs += crowd.size();
                crowd.park(to);
            }
        }
    }

    private Waits openWaits() {
        Waits waits = space().room.open(key, object());
        if (waits.waiterCount() == 0) {
            waits.since = clocks.steadyTime();
        }
        return waits;
    }

    void extendLimit(NamespaceState in, Waiter waiter, CallView copy) {
        snapshots.beforeChange(in.generation, waiter.waits.object);
        if (rules().hasTurns()) {
            in.room.setLimit(waiter, endOfLimit(copy));
        } else {
            in.room.extendLimit(waiter, endOfLimit(copy));
        }
    }

    private long endOfLimit(CallView call) {
        return call.waitLimitMillis() < 0 ? GroupClocks.NEVER : clocks.now + call.waitLimitMillis();
    }

    /** Ends a wait whose limit has passed, if the object agrees, or runs the object's timer. */
    void ring(NamespaceState in, Alarm alarm, Replies to) {
        StoredObject target = alarm.waits.object;
        enter(in, alarm.waits.key, target, to);
        parkedAs = NOT_PARKED;
        if (alarm instanceof Waiter) {
            in.room.silence(Objects.requireNonNull(alarm.waits.find(alarm.number))); // Without the rest of its crowd.

            if (withdraws(target, alarm.number)) {
                wake(alarm.number, Status.WAIT_LIMIT.result("the wait limit passed"));
            }
        } else {
            in.room.remove(alarm);
            runTimer(target);
            changedOutsideCalls = true;
        }
        applyTimer();
        in.objects.reweigh(key, target);
    }

    @Override
    public void change(NamespaceState in, long targetKey, StoredObject target, Replies to, Consumer<Context> change) {
        enter(in, targetKey, target, to);
        parkedAs = NOT_PARKED;
        change.accept(this);
        changedOutsideCalls = true;
        applyTimer();
        in.objects.reweigh(key, target);
    }

    /** Whether a timer has been due or {@link #change} has run since this was last asked. */
    boolean takeChangedOutsideCalls() {
        boolean was = changedOutsideCalls;
        changedOutsideCalls = false;
        return was;
    }

    LiveObject create(ObjectType type) {
        LiveObject created = type.create();
        created.startAbove(clocks.retiredNumber);
        if (created instanceof Lessor lessor && rules().knowsDeletedLeases()) {
            lessor.rememberStart();
        }
        return created;
    }

    public void delete(NamespaceState in, long targetKey, StoredObject target, Replies to) {
        if (target.live instanceof StagedWrites piece) {
            clocks.oldNumbers.noteGone(OldNumbers.idOf(in.generation, targetKey), piece.ticket);
        } else if (target.waits != null && target.live instanceof LiveObject.Deferring) {
            clocks.oldNumbers.noteGone(OldNumbers.idOf(in.generation, targetKey), OldNumbers.NO_TICKET);
        }
        enter(in, targetKey, target, to);
        wakeAll(Status.DELETED.result("the object was deleted"));
        wakeAt(-1);
        applyTimer();
        if (rules().retiresNumbers()) {
            clocks.retire(target.live.highestNumber());
        }
        snapshots.onRemoved(target);
        in.objects.remove(targetKey, target);
        letGo();
    }

    /** Whether an entry of version 1 put off the rest of its calls here. */
    boolean hasSpentLegacyBudget() {
        return !rules().countsRoom() && budget.isSpent();
    }

    /** Once a call has been answered: a large result may be a copy that nothing else holds. */
    void releaseResult() {
        if (result.length >= LARGE_RESULT_BYTES) {
            result = NO_BYTES;
        }
    }

    /** Notes an exception that no code should throw. Its cause may be this replica's alone. */
    void countFault() {
        clocks.faults += rules().countsFaults() ? 1 : 0;
    }

    /** Drops the pointers kept from the last call, so that what was deleted can be collected. */
    void letGo() {
        space = null;
        object = null;
        result = NO_BYTES;
    }

    @Override
    public String method() {
        return method;
    }

    @Override
    public boolean isByHolder(long holder) {
        return callOnQueue != null && LeaseCalls.holderOf(callOnQueue.client().toArray()) == holder;
    }

    @Override
    public ByteReader arguments() {
        return arguments;
    }

    @Override
    public void complete(byte[] newResult) {
        byte[] checked = withinLimit(newResult);
        if (result != checked) {
            result = checked;
        }
        hasResult = true;
        grantNumber = 0;
        resultOfCaller = null;
    }

    @Override
    public void completeEach(IntFunction<byte[]> results) {
        complete(results.apply(0));
        resultOfCaller = callsInOne > 1 ? results : null;
    }

    @Override
    public void completeWithGrant(long number, byte[] grant) {
        complete(grant);
        grantNumber = number;
    }

    @Override
    public void complete(long newValue) {
        completeEach(newValue, 0);
    }

    @Override
    public void completeEach(long first, long newStep) {
        value = first;
        step = newStep;
        hasValue = true;
        hasResult = false;
    }

    @Override
    public void reserveFootprint(long bytes) {
        account.reserveFootprint(bytes);
    }

    @Override
    public byte[] reserveResult(byte[] candidate) {
        // A read has no namespace here, and its result is checked once it has ended.
        if (mayChange && rules().admitsEveryCall() && needsRoomFor(candidate, space().clients.results)) {
            account.reserveResult(candidate.length);
        }
        return candidate;
    }

    @Override
    public void reserveResult(long length) {
        if (rules().admitsEveryCall()) {
            account.reserveResult(length);
        }
    }

    @Override
    public void reserveLoan(long length, boolean isOnlyLoan) {
        account.reserveLoan(length, isOnlyLoan);
    }

    @Override
    public void chargeUnforeseen(long bytes) {
        account.addData(Math.max(0, bytes));
    }

    @Override
    public void recordAs(byte[] wide, Accumulator sum) {
        if (sum.bytes() < wide.length && account.isChecking()) {
            space().clients.results.intern(wide).mayBeKeptAs(sum);
        }
    }

    @Override
    public void requireFree(long bytes) {
        account.requireFree(bytes);
    }

    @Override
    public long freeBytes() {
        return account.freeForData();
    }

    @Override
    public long freeBytesWithinQuota() {
        return Math.min(freeBytes(), clocks.quotaRoom.bytesFor(space().generation));
    }

    @Override
    public LogRules rules() {
        return account.rules();
    }

    /** For a hook, which must then see to the waiters itself. */
    public void setPartial(boolean isPartial) {
        partial = isPartial;
    }

    @Override
    public boolean isPartial() {
        return partial;
    }

    @Override
    public boolean isStaged() {
        return account.drawsOnReserved();
    }

    @Override
    public void grew(long bytes) {
        budget.spend(bytes);
    }

    @Override
    public long park() {
        requireMayChange();
        account.admitWait();
        parkedAs = clocks.nextNumber;
        clocks.nextNumber += callsInOne;
        return parkedAs;
    }

    @Override
    public int era() {
        return clocks.era;
    }

    @Override
    public long now() {
        return clocks.now;
    }

    @Override
    public long clusterTime() {
        return clocks.clusterTime;
    }

    @Override
    public void wake(long number, byte[] wakeResult) {
        requireMayChange();
        if (number == parkedAs) {
            complete(wakeResult);
        } else {
            byte[] answer = withinLimit(wakeResult);
            endWait(number, answer, answer);
        }
    }

    @Override
    public void wakeWithGrant(long waiter, long number, byte[] grant) {
        requireMayChange();
        endWait(waiter, grant, Values.result(number));
    }

    private void endWait(long number, byte[] answer, byte[] recorded) {
        Waits waits = object().waits;
        Waiter waiter = waits == null ? null : waits.find(number);
        if (waiter != null) {
            waitEnder.end(space(), key, waiter, answer, recorded, replies);
        }
    }

    @Override
    public void wakeAll(byte[] wakeResult) {
        requireMayChange();
        Waits waits = object().waits;
        if (waits != null) {
            waitEnder.endAll(space(), key, waits, withinLimit(wakeResult), replies);
        }
    }

    @Override
    public void wakeAt(long time) {
        requireMayChange();
        timerChanged = true;
        // Never at once, or a timer that sets itself again could keep the group from doing anything else.
        timerTime = time < 0 ? GroupClocks.NEVER : Math.max(time, clocks.now + 1);
    }

    @Override
    public void roundBegan() {
        space().roundTimes().starts.noteFirstArrival(key, object().name, clocks);
    }

    @Override
    public void roundEnded(long round, Latecomers latecomers) {
        rounds.noteRound(space().roundTimes().starts, key, object().waits, round, latecomers);
    }

    @Override
    public void onlyRoundEnded(long millis, Latecomers latecomers) {
        rounds.noteOnlyRound(space().roundTimes().starts, key, millis, latecomers);
    }

    private void enter(NamespaceState in, long targetKey, StoredObject target, Replies to) {
        snapshots.beforeChange(in.generation, target);
        if (space != in || replies != to) {
            space = in;
            replies = to;
        }
        if (object != target) {
            object = target;
        }
        key = targetKey;
        mayChange = true;
        timerChanged = false;
    }

    private void invoke(StoredObject target, String name, CallView call) {
        arguments.wrap(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        if (target.live instanceof Format4Semaphore old) {
            old.noteCaller(call, rules());
        }
        if (target.live instanceof LiveQueue) {
            callOnQueue = call;
        }
        invokeAndReport(target, name, call);
    }

    private void invokeAndReport(StoredObject target, String name, CallView call) {
        rounds.beforeCall();
        invoke(target, name);
        if (rounds.hasEndedRound()) {
            rounds.report(space(), call);
        }
    }

    private void invoke(StoredObject target, String name) {
        if (!method.equals(name)) {
            method = name;
        }
        hasValue = hasResult = false;
        parkedAs = NOT_PARKED;
        try {
            if (rules().dropsExtremesOfZeros() && target.live instanceof LiveMap map) {
                clocks.droppedMerges.apply(map, this);
            } else {
                target.live.apply(this);
            }
        } catch (Refusal refusal) {
            throw refusal;
        } catch (MalformedException e) {
            throw Refusal.ofMalformed(name, e);
        } catch (RuntimeException e) {
            countFault();
            // Not its message, which the JVM leaves out once code is compiled, and so differs between replicas.
            throw new Refusal(
                    Status.FAILED, "'" + name + "' threw " + e.getClass().getName());
        } finally {
            arguments.release();
            callOnQueue = null;
        }
        if (ending() == Ending.NOT_YET) {
            throw new Refusal(Status.FAILED, "'" + name + "' neither completed its call nor parked it");
        }
    }

    private boolean withdraws(StoredObject target, long number) {
        try {
            return target.live.withdraw(number, this);
        } catch (RuntimeException e) {
            countFault();
            wake(
                    number,
                    Status.FAILED.result("withdrawing threw " + e.getClass().getName()));
            return false;
        }
    }

    private void runTimer(StoredObject target) {
        try {
            target.live.onTime(this);
        } catch (RuntimeException e) {
            // There is no caller to tell, and stopping would stop every replica, again on each replay.
            countFault();
            timerChanged = false;
        }
    }

    /** Done after the object's code has returned, so that a refused call sets no timer. */
    private void applyTimer() {
        if (!timerChanged) {
            return;
        }
        Waits waits = object().waits;
        Alarm timer = waits == null ? null : waits.timer;
        if (timer != null && timer.time == timerTime) {
            return;
        }
        if (timer != null) {
            changedOutsideCalls |= timer.time <= clocks.now; // It was due, and will not ring.
            space().room.remove(timer);
        }
        if (timerTime != GroupClocks.NEVER) {
            space().room.add(new Alarm(space().room.open(key, object()), clocks.nextNumber++, timerTime));
        }
    }

    private void requireMayChange() {
        if (!mayChange) {
            throw new Refusal(Status.FAILED, "'" + method + "' only reads, so it cannot wait, wake or set a timer");
        }
    }

    private NamespaceState space() {
        return Objects.requireNonNull(space);
    }

    private StoredObject object() {
        return Objects.requireNonNull(object);
    }

    private static byte[] withinLimit(byte[] result) {
        return result.length <= Limits.MAX_PAYLOAD_BYTES
                ? result
                : Status.TOO_LARGE.result(
                        "a result of " + result.length + " bytes is over the limit of " + Limits.MAX_PAYLOAD_BYTES);
    }
}
