package io.muster.state.core;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * How much memory a group's calls may take. Each replica offers what its node can spare, and the primary writes the
 * least of the offers into each log entry, so that all replicas refuse the same calls.
 *
 * @param ceiling how far the group's count of charged bytes may rise; a call that would pass it is put off
 * @param forData the most that a call may add to objects; at 0 or below, the node is full
 * @param forRecords the same for records and results, which may also use a reserve
 * @param capacity what the smallest replica's node could hold if it were empty; entries before version 4 give none
 * @param excess by how much a replica's node is past its heap's reserve, whatever its disk holds; or 0
 * @param rules those of the entry's mark. An offer has this release's, which mean nothing
 */
public record Room(
        long ceiling, long forData, long forRecords, boolean diskLow, long capacity, long excess, LogRules rules) {
    /** About what a number or a name adds to an object, which a full node allows as it does a counter's growth. */
    public static final int SLIGHT_BYTES = 256;

    /** Each replica holds a long call's pieces, the whole call, its checked value and what is stored of that. */
    public static final int PER_BYTE_OF_LONG_CALL = 4;

    /** What a call may add for each of its own bytes without being charged. */
    public static final int PREPAID_PER_BYTE = 2;

    /** And beside that, enough for a record and a map's entry. */
    private static final int PREPAID_PER_CALL = 128;

    private static final long NO_LIMIT = 1L << 61;
    private static final int DISK_LOW = 1;
    private static final int HAS_CAPACITY = 2;
    private static final int HAS_EXCESS = 4;
    public static final Room UNLIMITED = new Room(NO_LIMIT, NO_LIMIT, NO_LIMIT, false);

    /** For an entry that holds only the start of a long call, which is then refused as the whole would be. */
    public static final Room NONE = new Room(0, Integer.MIN_VALUE, Integer.MIN_VALUE, true);

    /** Such an entry has no figures. */
    public static final Room OF_VERSION_1 = new Room(0, 0, 0, false, NO_LIMIT, 0, LogRules.VERSION_1);

    public Room(long ceiling, long forData, long forRecords, boolean diskLow) {
        this(ceiling, forData, forRecords, diskLow, NO_LIMIT, 0, LogRules.CURRENT);
    }

    /** What a call may add without being charged. */
    public static long prepaidFor(long operationBytes) {
        return PREPAID_PER_CALL + PREPAID_PER_BYTE * operationBytes;
    }

    public Room withCapacity(long bytes) {
        return new Room(ceiling, forData, forRecords, diskLow, bytes, excess, rules);
    }

    public Room withExcess(long bytes) {
        return new Room(ceiling, forData, forRecords, diskLow, capacity, bytes, rules);
    }

    /** Whether a heap is past even the reserves for checkpoints, and near the most that it can bear. */
    public boolean isOverfull() {
        return excess > capacity / 4;
    }

    /** Whether it holds more than a node ever takes from its peers, as only the records that are never refused can cause. */
    public boolean isPastBearing() {
        return excess > capacity / 8 * 3;
    }

    /** Whether a call could get so much beside what must stay, were all else deleted. A quarter is never offered to one call. */
    public boolean couldEverGrant(long wanted, long staying) {
        return wanted <= (capacity - staying) / 4 * 3;
    }

    public Room under(LogRules otherRules) {
        return new Room(ceiling, forData, forRecords, diskLow, capacity, excess, otherRules);
    }

    public boolean isFull() {
        return diskLow || forData <= 0;
    }

    /** Whether a deployed type's call may change its object's size by so much, and have a result of this length. */
    public boolean holds(long growth, int resultLength) {
        long total = Footprint.atMost(growth + resultLength);
        return total <= Math.max(SLIGHT_BYTES, forRecords)
                && Footprint.atMost(growth) <= Math.max(SLIGHT_BYTES, forData);
    }

    /** A task's write cannot be refused once it has been staged, so it may also take half of the reserve. */
    public Room forStagedWrites() {
        return new Room(ceiling, (forData + forRecords) / 2, forRecords, diskLow, capacity, excess, rules);
    }

    public Room least(Room other) {
        return new Room(
                        Math.min(ceiling, other.ceiling),
                        Math.min(forData, other.forData),
                        Math.min(forRecords, other.forRecords),
                        diskLow || other.diskLow)
                .withCapacity(Math.min(capacity, other.capacity))
                .withExcess(Math.max(excess, other.excess));
    }

    public Room withCeiling(long newCeiling) {
        return new Room(newCeiling, forData, forRecords, diskLow, capacity, excess, rules);
    }

    public Room withoutCeiling() {
        return withCeiling(NO_LIMIT);
    }

    public ByteWriter write(ByteWriter out) {
        out.varint(ceiling).signed(forData).signed(forRecords);
        int flags = (diskLow ? DISK_LOW : 0) | (excess > 0 ? HAS_EXCESS : 0);
        if (capacity == NO_LIMIT) {
            out.u8(flags);
        } else {
            out.u8(flags | HAS_CAPACITY).varint(capacity);
        }
        return excess > 0 ? out.varint(excess) : out;
    }

    public static Room read(ByteReader in) {
        long ceiling = in.varint();
        long forData = in.signed();
        long forRecords = in.signed();
        int flags = in.upTo(DISK_LOW | HAS_CAPACITY | HAS_EXCESS);
        long capacity = (flags & HAS_CAPACITY) == 0 ? NO_LIMIT : in.varint();
        long excess = (flags & HAS_EXCESS) == 0 ? 0 : in.varint();
        return new Room(ceiling, forData, forRecords, (flags & DISK_LOW) != 0, capacity, excess, LogRules.CURRENT);
    }
}
