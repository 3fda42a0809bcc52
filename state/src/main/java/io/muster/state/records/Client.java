package io.muster.state.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.state.table.Item;
import io.muster.state.table.SavedItem;
import io.muster.state.table.SharedResult;
import java.util.Arrays;
import java.util.Comparator;

/**
 * What a group knows of one caller. A step is kept as a client of its own, whose name includes the step key and whose
 * one call has number 0.
 */
public abstract class Client extends Item {
    /** Made of replicated fields only, so that a restored replica forgets in the same order. */
    static final Comparator<Client> REVIEW_ORDER = (first, second) -> {
        if (first.reviewAt != second.reviewAt) {
            return Long.compare(first.reviewAt, second.reviewAt);
        }
        return first.key != second.key ? Long.compare(first.key, second.key) : Arrays.compare(first.name, second.name);
    };

    private static final byte[] CHECKPOINT_PREFIX = TurnCalls.CHECKPOINT_PREFIX.getBytes(UTF_8);
    private static final long[] NO_WITHDRAWALS = {};

    /** Short enough to be packed into its record. */
    private static final byte[] FREED_RESULT = Status.EXPIRED.result("was freed");

    private static final int OVERHEAD_BYTES = 180;
    public static final int BYTES_PER_RECORD = 48;

    public final long key;

    /** Where its long results are. */
    public final ResultPool results;

    /** How many records of its own it has. */
    protected int count;

    protected long floor;

    /** Its parked calls, also those below the floor. Like the time below, it is not kept for a named worker, which is never forgotten. */
    public int waits;

    /** Its place in the last list in which a crowd was looked for. */
    int listedAt;

    /** The highest stamp of its calls. */
    public long stamp;

    /** The group time of its last call or release. */
    public long touchedAt;

    /** When to see whether a generated client can be forgotten. Calls leave it alone, so they reorder nothing. */
    public long reviewAt;

    /** The latest withdrawals whose records other runs have replaced: each a call's number and an attempt. Never changed in place. */
    public long[] replacedWithdrawals = NO_WITHDRAWALS;

    protected Client(int kind, byte[] name, ResultPool results) {
        super(name);
        this.results = results;
        key = ClientKeys.of(kind, name, 0, name.length);
    }

    public static Client of(int kind, byte[] name, ResultPool results) {
        return kind == CallHeader.NUMBERED ? new NamedWorker(name, results) : new NumberedClient(kind, name, results);
    }

    /** Whether a record may have this number. */
    public abstract boolean mayHold(long sequence);

    /** Copies the record out, if there is one. */
    public abstract boolean findRecord(long sequence, CallRecord found);

    /** Adds a record whose number it {@link #mayHold}, and which is new or takes the place of a vacated one. */
    public abstract void addRecord(CallRecord record);

    /** Takes the place of the record with its number, whose result the caller must release. */
    public abstract void replaceRecord(CallRecord record);

    /** Frees the records whose numbers are below the new floor, if it is higher. */
    public abstract void raiseFloor(long newFloor);

    /** Gives back the room that it has kept for records to come. */
    public void trim() {}

    /** The cells of all the records. */
    public abstract long[] copyRecords();

    /** Removes all the records, and returns their cells, which still hold their shared results. */
    protected abstract long[] takeRecords();

    /** What it has set aside for records, which may be more than they need. */
    protected abstract long allocatedBytes();

    @Override
    public long touch(int depth) {
        return name.length;
    }

    /** It comes before any look at all its records, since it makes them all its own. */
    public int recordCount() {
        return count;
    }

    public long floor() {
        return floor;
    }

    /** Its part of the long results that it holds, each divided among its holders. It looks at every record. */
    public long resultBytes() {
        long[] cells = copyRecords();
        CallRecord record = new CallRecord();
        long bytes = 0;
        for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
            record.readFrom(cells, at);
            if (record.form == CallRecord.SHARED) {
                SharedResult shared = results.get(record.value);
                bytes += ResultPool.footprint(shared) / shared.holders;
            }
        }
        return bytes;
    }

    /** About what recording the call adds, apart from a long result. */
    public static long bytesOfRecord(CallView call, boolean isFirstOfClient) {
        return BYTES_PER_RECORD + (isFirstOfClient ? bytesOfClient(call.client().length()) : 0);
    }

    /** What a client is charged before it has any record. */
    public static long bytesOfClient(int nameLength) {
        return (long) OVERHEAD_BYTES + nameLength;
    }

    public int kind() {
        return ClientKeys.kindOf(key);
    }

    public boolean isGenerated() {
        return kind() == CallHeader.GENERATED;
    }

    /** Whether its floor has passed the call. */
    public boolean hasPassed(CallView call) {
        return call.sequence() < floor();
    }

    /** Takes in a call's floor and stamp. */
    void heard(long callsStamp, long callsFloor) {
        stamp = Math.max(stamp, callsStamp);
        takeFloor(callsFloor);
    }

    /** Frees what the client will never ask for again. */
    protected void takeFloor(long newFloor) {
        raiseFloor(newFloor);
    }

    /** Frees the long result of a call in that slot. Its record stays, or a late copy would run. */
    public void freeResult(long sequence, int slot, CallRecord scratch) {
        if (findRecord(sequence, scratch) && scratch.form == CallRecord.SHARED && scratch.slot == slot) {
            results.release(results.get(scratch.value));
            scratch.setPacked(FREED_RESULT);
            replaceRecord(scratch);
        }
    }

    /** The group's horizon must refuse the other calls' copies from now on. */
    void keepOnlyWaits() {
        long[] cells = takeRecords();
        CallRecord record = new CallRecord();
        for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
            record.readFrom(cells, at);
            if (record.form == CallRecord.PARKED) {
                addRecord(record);
            } else {
                CallRecord.releaseResult(cells, at, results);
            }
        }
    }

    /** The name of the object that holds this client's checkpoint. */
    public static byte[] checkpointOf(byte[] client) {
        return new ByteWriter().raw(CHECKPOINT_PREFIX).raw(client).toArray();
    }

    /** Whether a group would act the same had it never heard of this client. */
    boolean isBlank() {
        return !isGenerated() && floor() == 0 && recordCount() == 0;
    }

    void onRemoved() {}

    protected Client emptyCopy(ResultPool pool) {
        return of(kind(), name, pool);
    }

    Client copyWithoutCalls(ResultPool pool) {
        Client copy = emptyCopy(pool);
        copy.raiseFloor(floor());
        copy.stamp = stamp;
        copy.touchedAt = touchedAt;
        copy.reviewAt = reviewAt;
        copy.replacedWithdrawals = replacedWithdrawals;
        return copy;
    }

    @Override
    public long bytes() {
        return OVERHEAD_BYTES
                + name.length
                + (long) Long.BYTES * replacedWithdrawals.length
                + Math.max((long) count * BYTES_PER_RECORD, allocatedBytes());
    }

    @Override
    public SavedItem save(long namespace) {
        return new SavedClient(namespace, this, floor(), copyRecords(), results::get);
    }
}
