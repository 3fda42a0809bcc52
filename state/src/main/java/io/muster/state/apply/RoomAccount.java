package io.muster.state.apply;

import static io.muster.state.core.Room.PREPAID_PER_BYTE;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.Refusal;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Room;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.namespace.StoredObject;
import io.muster.state.records.CallRecord;
import io.muster.state.records.ResultPool;
import org.jspecify.annotations.Nullable;

/**
 * Checks each call against its log entry's {@link Room}. A call that adds no more than about its own size has been paid
 * for by its place in the log, which a node bounds. What it adds beyond that is charged, and must fit under the ceiling.
 * What no check foresaw is charged afterwards, and no ordinary call starts until the ceiling has caught up with that.
 * Every replica must decide alike, so nothing here may depend on a node's heap or caches.
 */
final class RoomAccount {

    /** Enough for a new client and a short result. */
    private static final int SLIGHT_RECORD_BYTES = 1 << 10;

    /** Even a refusal takes a record, so an overfull node puts off a call that is so far above its client's floor. */
    private static final int MOST_REFUSALS_WHEN_OVERFULL = 128;

    private static final int RESERVE_SHARES = 8;

    /** Larger checkpoints leave some room for those that add no more than this. */
    private static final int SMALL_CHECKPOINT_BYTES = 4 << 10;

    private final GroupClocks clocks;

    private Room room;

    private long putOffBytes;
    private boolean reading;

    // The call in hand. Its purpose is kept as flags, since storing a pointer in an old object is costly under G1.
    private boolean checked;
    private boolean freeing;
    private boolean checkpoint;
    private boolean overQuota;
    private int quotaStep;
    private boolean named;
    private boolean isStoppedByQuota;
    private boolean farAboveFloor;
    private boolean waiting;
    private boolean hasNoTimeLeft;
    private long prepaid;
    private long reserved;
    private long data;
    private long records;
    /** The cost of the result that the call is about to give. It is charged only once it has been recorded. */
    private long expected;
    /** What a freeing call has moved from its object to its result. */
    private long freed;

    private boolean wasShort;
    private boolean wasPutOff;
    private long refusedBytes;
    private @Nullable String cause;

    RoomAccount(GroupClocks clocks) {
        this.clocks = clocks;
        room = Room.UNLIMITED.under(LogRules.served(clocks.version));
    }

    void allow(Room entryRoom) {
        room = entryRoom;
    }

    LogRules rules() {
        return reading ? LogRules.served(clocks.version) : room.rules();
    }

    /** A read leaves no trace, so it follows rules that are served even if the last entry's are only replayed. */
    void setReading(boolean isReading) {
        reading = isReading;
    }

    long freeForData() {
        boolean isMadeUp = room.forData() == Room.NONE.forData() && rules().keepsTotalsThroughFailures();
        return rules().tellsObjectsTheirRoom() && !isMadeUp ? room.forData() : Long.MAX_VALUE;
    }

    /** A backup of a full cluster holds records that were in the reserve, so a restore may use that too. */
    boolean refusesRestore(boolean full) {
        return rules().countsRoom() ? room.diskLow() || room.forRecords() <= 0 : full;
    }

    /** Whether the replicas could hold the copies of a call of this length. */
    boolean takesCallOf(long bytes) {
        return bytes <= Limits.MODEST_PAYLOAD_BYTES + SnapshotFormat.CHUNK_BYTES
                || room.forRecords() >= Room.PER_BYTE_OF_LONG_CALL * bytes;
    }

    /**
     * Charges a restore's batch, if it is admitted. A quarter of the free room is never offered to one call, but a backup
     * of a full cluster needs that too, so only three quarters of the batch must be granted.
     */
    RoomVerdict admitBatch(int length, long unpackedBytes) {
        long charge = Math.max(0, unpackedBytes - (long) PREPAID_PER_BYTE * length);
        long wanted = charge / 4 * 3;
        if (wanted > 0 && wanted > room.forRecords()) {
            return RoomVerdict.REFUSED;
        } else if (wanted > 0 && wanted > room.ceiling() - clocks.charged) {
            putOffBytes += wanted;
            return RoomVerdict.PUT_OFF;
        }
        clocks.charged += charge;
        return RoomVerdict.ADMITTED;
    }

    /** The sum of what the calls that were put off would have been charged. It is not replicated. */
    long putOffBytes() {
        return putOffBytes;
    }

    /** Starts a call, whose record takes so many bytes. Nothing is checked until it has a purpose. */
    void begin(CallView call, boolean inNamespaceOverQuota, long recordBytes) {
        checked = false;
        overQuota = inNamespaceOverQuota;
        named = call.kind() != CallHeader.GENERATED;
        isStoppedByQuota = overQuota && call.kind() > CallHeader.GENERATED && rules().hasTurns();
        farAboveFloor = !named && call.sequence() - call.floor() >= MOST_REFUSALS_WHEN_OVERFULL;
        waiting = false;
        hasNoTimeLeft = call.waitLimitMillis() == 0;
        prepaid = Room.prepaidFor(call.end() - call.operationOffset());
        data = reserved = expected = freed = refusedBytes = 0;
        records = recordBytes;
    }

    /** The call that was begun is a combined one, whose members are alike. */
    void standFor(int members, int totalBytes) {
        prepaid = prepaid * members + PREPAID_PER_BYTE * (long) totalBytes;
    }

    /** The call that was begun is a staged write, which may add this much however little room is left. */
    void drawOn(long reservedBytes) {
        reserved = reservedBytes;
        prepaid += reservedBytes;
    }

    boolean drawsOnReserved() {
        return reserved > 0;
    }

    /** Only a checkpoint or a loan can tell the steps apart. No entry before version 4 names a step past the first. */
    void limitByQuota(int step) {
        quotaStep = step;
    }

    /** Throws {@link Refusal} if there is no room even for the call's record. */
    void admit(Purpose purpose) {
        checked = purpose != Purpose.UNCHECKED && rules().countsRoom();
        freeing = purpose == Purpose.FREEING;
        checkpoint = purpose == Purpose.CHECKPOINT;
        check(0, 0);
        if (purpose == Purpose.ORDINARY && reserved == 0) {
            requireChargesWithinCeiling(records);
        }
    }

    /** Throws {@link Refusal} if the call has no room to wait. It then frees nothing, and may stay for good. */
    void admitWait() {
        if (freeing && !named && rules().needsRoomToWait()) {
            waiting = true;
            check(0, 0);
        }
    }

    /** Returns whether the withdrawal that was begun may be recorded. A named client's stays, so it needs the room that its take would. */
    boolean admitWithdrawal(CallView call) {
        if (named && rules().boundsEveryRecord()) {
            try {
                admit(call.kind() == CallHeader.POSITIONAL ? Purpose.FREEING : Purpose.ORDINARY);
            } catch (Refusal shortage) {
                return false;
            }
        }
        wasPutOff = mustWaitForFloor();
        return !wasPutOff;
    }

    /** Charges a name's turn to the reserve, if that has room. A run needs it even to replay its calls up to a checkpoint. */
    boolean admitTurn(CallView call, long bytes) {
        begin(call, false, bytes);
        prepaid = 0; // The call is for many names.
        return admitToReserve();
    }

    /** The same for an old log's fence. */
    boolean admitFence(CallView call, long bytes) {
        begin(call, false, bytes);
        return admitToReserve();
    }

    private boolean admitToReserve() {
        boolean admitted = admitWork(Purpose.CHECKPOINT, 0, 0) == RoomVerdict.ADMITTED;
        if (admitted) {
            settle();
        }
        cancel();
        return admitted;
    }

    /** As {@link ObjectHost#admitWork}. */
    RoomVerdict admitWork(Purpose purpose, long growthFootprint, long resultLength) {
        wasShort = wasPutOff = false;
        try {
            admit(purpose);
            reserveResult(resultLength);
            check(growthFootprint, 0);
            return RoomVerdict.ADMITTED;
        } catch (Refusal shortage) {
            wasShort = false;
            return wasPutOff ? RoomVerdict.PUT_OFF : RoomVerdict.REFUSED;
        } finally {
            expected = freed = 0;
        }
    }

    /** Whether a small object may be made to tell others of a refusal. That may go as far as a small checkpoint. */
    boolean hasRoomForNotice(int step) {
        return step < QuotaSteps.PAST_ALL_GROWTH
                && (room.forRecords() == Room.NONE.forRecords() || room.forRecords() + 2 * reserveBytes() > 0);
    }

    /** A named client's records stay, so none may pass a quota, even if its call would free something. */
    boolean isStoppedByQuota() {
        return isStoppedByQuota;
    }

    /** Whether known clients' calls that add only a record would pass as the call in hand has, and like it be charged nothing. */
    boolean admitsAlike() {
        return checked && !freeing && !checkpoint && data == 0 && expected == 0 && records <= prepaid;
    }

    boolean isChecking() {
        return checked;
    }

    /** Throws {@link Refusal} if objects may not grow by so much. */
    void reserveData(long bytes) {
        reserveFootprint(rules().footprint(bytes));
    }

    void reserveFootprint(long bytes) {
        if (bytes > 0) {
            check(bytes, 0);
            data += bytes;
        }
    }

    void addData(long footprint) {
        data += footprint;
    }

    /** Throws {@link Refusal} unless so much more would fit. Nothing is charged. */
    void requireFree(long bytes) {
        if (bytes > 0 && checked && !isForecast() && !fits(data + bytes, data + bytes + records)) {
            refusedBytes = data + bytes + records;
            throw shortage();
        }
    }

    /** Throws {@link Refusal} if a new result of this length may not be recorded. */
    void checkResult(int length) {
        check(0, costOfResult(length));
        if (freeing && records + costOfResult(length) > prepaid) {
            requireChargesWithinCeiling(costOfResult(length));
        }
    }

    /**
     * Throws {@link Refusal} unless there is room for a new result of this length beside whatever the call goes on to
     * reserve. A freeing call's result is what it took out, so that call waits at worst, and always gets its turn.
     */
    void reserveResult(long length) {
        if (!checked || length <= CallRecord.MAX_PACKED) {
            return;
        }
        if (!freeing) {
            expected = costOfResult(length);
            check(0, 0);
            return;
        }
        freed = length;
        if (rules().footprint(length) > length) {
            requireChargesWithinCeiling(costOfResult(length) - length);
        }
    }

    /**
     * As {@code Invocation.reserveLoan}. A lease is paid for by its call's place in the log. The copy of a long item is charged,
     * though only its reply holds it, so that a burst of them is made no faster than the replicas make room.
     */
    void reserveLoan(long length, boolean isOnlyLoan) {
        boolean isFarOverQuota = quotaStep >= QuotaSteps.PAST_ALL_GROWTH && rules().holdsLoansToQuotas();
        if (checked && (room.isOverfull() || isFarOverQuota) && !isOnlyLoan) {
            // Not WAIT_LIMIT, which would tell a consumer that the queue has no item for it.
            throw hasNoTimeLeft && rules().refusesOverdueLoans() && !isHeldByFloor() ? shortage() : putOff(0);
        }
        if (checked && rules().footprint(length) > length) {
            requireChargesWithinCeiling(length);
            records += length;
        }
    }

    void addResult(int length) {
        records += costOfResult(length) - Math.min(freed, length);
    }

    /** Charges the call that has run. */
    void settle() {
        if (rules().countsRoom()) {
            long charge = Math.max(0, data + records - prepaid);
            clocks.charged += charge;
            if (charge > Room.SLIGHT_BYTES && clocks.charged > room.ceiling() && rules().admitsEveryCall()) {
                clocks.overdrawn = true;
            }
        }
        cancel();
    }

    void chargeOutcomes(long charge, long putOff) {
        clocks.charged += charge;
        putOffBytes += putOff;
    }

    /** Ends a call that did not run. */
    void cancel() {
        checked = false;
        prepaid = reserved = data = records = expected = freed = refusedBytes = 0;
        wasShort = wasPutOff = false;
        cause = null;
    }

    /** For a call that the nodes have room for, and its payer has not. */
    Refusal shortageFor(String payersLack) {
        cause = payersLack;
        return shortage();
    }

    /** What {@link #shortageFor} was given. */
    @Nullable
    String cause() {
        return cause;
    }

    /** Whether the call's {@link Refusal} came from here. */
    boolean wasShort() {
        return wasShort;
    }

    /** Whether the call that was short of room may find it when it comes again. */
    boolean wasPutOff() {
        return wasPutOff;
    }

    /** Whether the call may not even be refused until it comes with a higher floor. */
    boolean isHeldByFloor() {
        return farAboveFloor && room.isOverfull();
    }

    /** Whether the call that was refused would be so even if the replicas held nothing but these bytes. */
    boolean couldNeverFitBeside(long bytes) {
        return !room.couldEverGrant(refusedBytes, bytes);
    }

    private void check(long moreData, long moreRecords) {
        if (!checked) {
            return;
        }
        if (isForecast()) {
            requireExcess(data + moreData - prepaid);
            return;
        }
        long total = data + moreData + records + expected + moreRecords;
        if ((reserved > 0 && total <= reserved) || isSlightOnLowDisk(data + moreData, total)) {
            return;
        }
        long charge = total - prepaid;
        if (!fits(data + moreData, total)) {
            refusedBytes = total;
            throw isHeldByFloor() ? putOff(0) : shortage();
        }
        // A node that is past its reserve grants nothing, so calls that free room would wait for ever.
        boolean needsGrant = !checkpoint && (!freeing || data + moreData > 0);
        if (charge > 0 && needsGrant && charge > room.ceiling() - clocks.charged) {
            throw putOff(charge);
        }
    }

    /** An unnamed client's records go by themselves, and one replica's full disk must not stop every counter. */
    private boolean isSlightOnLowDisk(long allData, long total) {
        return room.diskLow()
                && room.excess() == 0
                && room.forRecords() != Room.NONE.forRecords()
                && !named
                && allData == 0
                && total <= SLIGHT_RECORD_BYTES
                && rules().takesSlightCallsOnLowDisks();
    }

    /**
     * The backstop. A replica offers at least what it has been charged, so the ceiling catches up as they all apply. A
     * ceiling that is low only because a replica is new or behind stops nothing.
     */
    private void requireChargesWithinCeiling(long wantedBytes) {
        if (clocks.overdrawn && rules().admitsEveryCall()) {
            if (clocks.charged > room.ceiling()) {
                throw putOff(wantedBytes);
            }
            clocks.overdrawn = false;
        }
    }

    /** Whether the call is a staged write, which passed its checks when it was staged, and whose result is not kept. */
    private boolean isForecast() {
        return reserved > 0 && rules().forecastsStagedWrites();
    }

    /** Its object has changed since it was staged, as when a key has been removed. It waits rather than fail. */
    private void requireExcess(long bytes) {
        if (bytes > 0 && bytes > room.forStagedWrites().forData()) {
            throw putOff(0); // No grant would help, and asking for one would keep all others from theirs.
        }
        if (bytes > 0 && bytes > room.ceiling() - clocks.charged) {
            throw putOff(bytes);
        }
    }

    private Refusal putOff(long wantedBytes) {
        wasPutOff = true;
        putOffBytes += wantedBytes;
        return shortage();
    }

    private boolean fits(long allData, long total) {
        long reserve = reserveBytes();
        if (isStoppedByQuota) {
            return false;
        }
        if (checkpoint) {
            boolean small = allData <= SMALL_CHECKPOINT_BYTES;
            return total <= room.forRecords() + (small ? 2 * reserve : reserve)
                    && (small || quotaStep < QuotaSteps.PAST_LARGE_CHECKPOINTS)
                    && (allData < StoredObject.NEW_OBJECT_BYTES || quotaStep < QuotaSteps.PAST_ALL_GROWTH);
        }
        if (freeing) {
            // An unnamed client's records go by themselves, so its calls can always empty a node.
            return total <= room.forRecords() + (allData == 0 ? reserve / 2 : 0)
                    || (!named && !waiting && allData == 0 && !mustWaitForFloor());
        }
        return total <= room.forRecords() - reserve / RESERVE_SHARES
                && (allData == 0 || allData <= room.forData())
                && !(overQuota && (named || allData > 0));
    }

    /** Such records go by themselves, but idle clients keep those of their last burst for minutes. */
    private boolean mustWaitForFloor() {
        return farAboveFloor && room.isPastBearing() && rules().boundsEveryRecord();
    }

    private long reserveBytes() {
        return Math.max(0, room.forRecords() - room.forData());
    }

    private Refusal shortage() {
        wasShort = true;
        return new Refusal(Status.FULL, "there is no room");
    }

    private long costOfResult(long length) {
        return ResultPool.OVERHEAD_BYTES + rules().footprint(length);
    }
}
