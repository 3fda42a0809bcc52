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

    /** A failover may put the cluster's time so far ahead of the group's. More is not counted as waiting. */
    public static final long LONGEST_GAP_MILLIS = 30_000;

    /** Above any number that a group reached under an earlier release. */
    private static final long FIRST_ALIGNED_NUMBER = 1L << 48;

    private static final long ALIGNED_NUMBERS_PER_MILLI = 1 << 16;

    public final long forgetAfterMillis;

    /** The highest mark that the group has applied, but no lower than the oldest that is served. Its reads and snapshots follow this. */
    public int version = Versions.PREVIOUS;

    /** How long the group has had a primary. */
    public long now;

    public long clusterTime;

    /** What wall clocks' steps and long outages have added to {@link #clusterTime}. It is not replicated, and decides nothing. */
    public long skippedMillis;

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
        now = Math.min(now + Math.clamp(elapsedMillis, 0, MAX_MILLIS), MAX_MILLIS);
        long gap = clusterTimeNow - clusterTime - Math.clamp(elapsedMillis, 0, MAX_MILLIS);
        skippedMillis += gap > LONGEST_GAP_MILLIS ? gap : 0;
        clusterTime = Math.max(clusterTime, clusterTimeNow);
    }

    /** For measuring waits and rounds: unlike {@link #now}, it goes on through a failover. */
    public long steadyTime() {
        return clusterTime - skippedMillis;
    }

    public void retire(long number) {
        retiredNumber = Math.max(retiredNumber, number);
    }

    public GroupClocks copy() {
        GroupClocks copy = new GroupClocks(forgetAfterMillis);
        copy.version = version;
        copy.now = now;
        copy.clusterTime = clusterTime;
        copy.skippedMillis = skippedMillis;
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
