package io.muster.state.core;

import io.muster.objects.map.DroppedMerges;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Versions;
import io.muster.state.compat.evidence.OldNumbers;

/** A group's replicated numbers that only rise. */
public final class GroupClocks {
    public static final long NEVER = Long.MAX_VALUE;

    /** Far beyond any real time, and small enough that sums of a few cannot overflow. */
    public static final long MAX_MILLIS = 1L << 60;

    /** If the cluster's time jumps further ahead of the group's, a wall clock has been stepped, unless the log says otherwise. */
    public static final long LONGEST_GAP_MILLIS = 30_000;

    /** As an entry's cluster time, it says otherwise: the gap that follows has really passed. */
    public static final long AFTER_OUTAGE = 0;

    /** Above any number that a group reached under an earlier release. */
    private static final long FIRST_ALIGNED_NUMBER = 1L << 48;

    private static final long ALIGNED_NUMBERS_PER_MILLI = 1 << 16;

    public final long forgetAfterMillis;

    /** The highest mark that the group has applied, but no lower than the oldest that is served. Its reads and snapshots follow this. */
    public int version = Versions.VERSION_6;

    /** How long the group has had a primary. */
    public long now;

    public long clusterTime;

    public final Standstills standstills = new Standstills();

    /** The cluster time at which this replica last answered calls that had waited long for their commit. It decides nothing. */
    public long lateAnswerAt;

    /** A call stamped below this may belong to a client that was forgotten. */
    public long horizon;

    /** The number of the next waiter or timer. */
    public long nextNumber;

    /** The highest {@link io.muster.objects.core.LiveObject#highestNumber} of any object that has been deleted. */
    public long retiredNumber;

    /** The bytes that {@code RoomAccount} has charged calls. A snapshot has it in an entry of its own. */
    public long charged;

    /** How often objects' code has thrown while the log was applied. A replica that counts more than its peers is wrong. */
    public long faults;

    /** Whether a call has taken {@link #charged} past its entry's ceiling, and no ceiling has been seen to cover it. */
    public boolean overdrawn;

    /** As the directory last told it. */
    public QuotaRoom quotaRoom = QuotaRoom.PLENTY;

    /** See {@link io.muster.objects.core.Invocation#era}. */
    public int era;

    public OldNumbers oldNumbers = new OldNumbers();
    public DroppedMerges droppedMerges = new DroppedMerges();

    public GroupClocks(long forgetAfterMillis) {
        this.forgetAfterMillis = forgetAfterMillis;
    }

    public void advance(long elapsedMillis, long clusterTimeNow) {
        long elapsed = Math.clamp(elapsedMillis, 0, MAX_MILLIS);
        if (clusterTimeNow == AFTER_OUTAGE) {
            standstills.expectOutage(now);
        } else if (clusterTime > 0) {
            standstills.addGap(now, Math.max(0, clusterTimeNow - clusterTime) - elapsed);
        }
        now = Math.min(now + elapsed, MAX_MILLIS);
        clusterTime = Math.max(clusterTime, clusterTimeNow);
    }

    /** For measuring waits and rounds: unlike {@link #now}, it goes on through an outage. */
    public long steadyTime() {
        return clusterTime - standstills.skippedMillis();
    }

    /** The cluster time at which the calls in hand are answered, as far as this replica knows. */
    public long answerTime() {
        return Math.max(clusterTime, lateAnswerAt);
    }

    public void retire(long number) {
        retiredNumber = Math.max(retiredNumber, number);
    }

    public GroupClocks copy() {
        GroupClocks copy = new GroupClocks(forgetAfterMillis);
        copy.version = version;
        copy.now = now;
        copy.clusterTime = clusterTime;
        standstills.copyTo(copy.standstills);
        copy.horizon = horizon;
        copy.nextNumber = nextNumber;
        copy.retiredNumber = retiredNumber;
        copy.charged = charged;
        copy.faults = faults;
        copy.era = era;
        copy.overdrawn = overdrawn;
        copy.oldNumbers = oldNumbers.copy();
        copy.droppedMerges = droppedMerges.copy();
        copy.quotaRoom = quotaRoom;
        return copy;
    }

    public void write(ByteWriter out) {
        out.varint(now).varint(clusterTime).varint(horizon).varint(nextNumber);
    }

    public void restore(ByteReader in) {
        now = SnapshotFormat.readNumber(in);
        clusterTime = SnapshotFormat.readNumber(in);
        horizon = SnapshotFormat.readNumber(in);
        nextNumber = SnapshotFormat.readNumber(in);
        SnapshotFormat.require(now <= MAX_MILLIS, "its clock is out of range");
    }

    /** Entries name tickets and waiters by number, so replicas that an earlier release left apart must count alike again. */
    public void alignNumbers() {
        nextNumber = Math.max(nextNumber, FIRST_ALIGNED_NUMBER + now * ALIGNED_NUMBERS_PER_MILLI);
        oldNumbers.endDoubt();
    }

    public boolean areNumbersAligned() {
        return nextNumber >= FIRST_ALIGNED_NUMBER;
    }

    /** Comes after timers have rung, since one that only some replicas have takes a number there. */
    public void keepNumbersAligned() {
        if (areNumbersAligned()) {
            alignNumbers();
        }
    }
}
