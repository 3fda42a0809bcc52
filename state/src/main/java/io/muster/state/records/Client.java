package io.muster.state.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.core.Hashes;
import io.muster.state.table.Item;
import io.muster.state.table.SavedItem;
import io.muster.state.table.SharedResult;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a group knows of one caller. A step is kept as a client of its own, whose name includes the step key and whose
 * one call has number 0.
 */
public abstract sealed class Client extends Item permits NumberedClient, PositionalClient {
    /** Made of replicated fields only, so that a restored replica forgets in the same order. */
    static final Comparator<Client> REVIEW_ORDER = (first, second) -> {
        if (first.reviewAt != second.reviewAt) {
            return Long.compare(first.reviewAt, second.reviewAt);
        }
        return first.key != second.key ? Long.compare(first.key, second.key) : Arrays.compare(first.name, second.name);
    };

    public static final String CHECKPOINT_TYPE = "checkpoint";
    public static final String CLAIMANT_PREFIX = "$claims/";

    private static final byte[] CHECKPOINT_TYPE_BYTES = CHECKPOINT_TYPE.getBytes(UTF_8);
    private static final byte[] CHECKPOINT_PREFIX = "$checkpoint/".getBytes(UTF_8);
    private static final long[] NO_WITHDRAWALS = {};
    private static final int KIND_BITS = 3;
    private static final int OVERHEAD_BYTES = 180;
    private static final int BYTES_PER_RECORD = 48;

    public final long key;

    /** Where its long results are. */
    public final ResultPool results;

    /** How many records it has. */
    int count;

    long floor;

    /** Its parked calls, also those below the floor. */
    public int waits;

    /** The highest stamp of its calls or, if they are positional, the highest number of its changes but a last checkpoint. */
    public long stamp;

    /** The group time of its last call or release. */
    public long touchedAt;

    /**
     * When to see whether a generated client can be forgotten. Calls leave it alone, so they reorder nothing. A positional
     * client is never reviewed, and keeps here how far fences have come under its floor: one more than twice the
     * ballot of one that is up, or twice the next ballot.
     */
    public long reviewAt;

    /** The latest withdrawals whose records other runs have replaced: each a call's number and an attempt. Never changed in place. */
    public long[] replacedWithdrawals = NO_WITHDRAWALS;

    Client(int kind, byte[] name, ResultPool results) {
        super(name);
        this.results = results;
        key = key(kind, name, 0, name.length);
    }

    public static Client of(int kind, byte[] name, ResultPool results) {
        return switch (kind) {
            case CallHeader.NUMBERED -> new Worker(name, results);
            case CallHeader.POSITIONAL -> new PositionalClient(name, results);
            default -> new NumberedClient(kind, name, results);
        };
    }

    /** Whether a record may have this number. */
    public abstract boolean mayHold(long sequence);

    /** Copies the record out, if there is one. */
    public abstract boolean findRecord(long sequence, CallRecord found);

    /** Adds a record whose number it {@link #mayHold}, and which is new or takes the place of a vacated one. */
    public abstract void addRecord(CallRecord record);

    abstract void replaceRecord(CallRecord record);

    /** Frees the records whose numbers are below the new floor, if it is higher. */
    public abstract void raiseFloor(long newFloor);

    /** The cells of all the records. */
    abstract long[] copyRecords();

    /** Removes all the records, and returns their cells, which still hold their shared results. */
    abstract long[] takeRecords();

    /** What it has set aside for records, which may be more than they need. */
    abstract long allocatedBytes();

    /** The array in which that record probably lies or will go, for {@code Prefetcher}. */
    public abstract long[] pageOf(long sequence);

    /** About where in that array. */
    public abstract int cellOf(long sequence, long[] page);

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

    /** Frees the records of a range of slots, none of which may be parked. It looks at every record. */
    public void freeRecordsIn(int fromSlot, int toSlot) {
        long[] cells = takeRecords();
        CallRecord record = new CallRecord();
        for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
            record.readFrom(cells, at);
            if (fromSlot <= record.slot && record.slot < toSlot) {
                CallRecord.releaseResult(cells, at, results);
            } else {
                addRecord(record);
            }
        }
    }

    boolean mayHaveUnmarked() {
        return false;
    }

    /** How many of its records are of changes that were made, or might be. It looks at every record. */
    public long changeCount() {
        return countRecords(record -> (record.mark & CallRecord.READ) == 0 && !record.isVacated());
    }

    long countRecords(Predicate<CallRecord> wanted) {
        long[] cells = copyRecords();
        CallRecord record = new CallRecord();
        long found = 0;
        for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
            record.readFrom(cells, at);
            found += wanted.test(record) ? 1 : 0;
        }
        return found;
    }

    /** That of the fence that is up, or else of the next. Only for a positional client. */
    public long ballot() {
        return reviewAt / 2;
    }

    /** Whether the call is a change that must wait for a checkpoint. That checkpoint may pass, as may a withdrawal. */
    public boolean isFencedAgainst(CallView call) {
        return isFencedAt(call) && call.isChange() && !call.isWithdrawal() && !isOwnCheckpoint(call);
    }

    /** Whether the call saves a checkpoint behind a fence that is not up. Such a save gives the ballot as its attempt. */
    public static boolean hasLostItsFence(@Nullable Client client, CallView call) {
        return call.kind() == CallHeader.POSITIONAL
                && call.hasAttempt()
                && isOwnCheckpoint(call)
                && !(client != null && client.isFencedAt(call) && client.ballot() == call.attempt());
    }

    private boolean isFencedAt(CallView call) {
        return reviewAt % 2 == 1 && isPositional() && call.floor() == floor;
    }

    private static boolean isOwnCheckpoint(CallView call) {
        return isCheckpoint(call) && call.name().is(checkpointOf(call.client().toArray()));
    }

    /** The kind comes first, so that clients of different kinds never match. */
    static long key(int kind, byte[] name, int offset, int length) {
        return (long) kind << (Long.SIZE - 1 - KIND_BITS) | Hashes.of(name, offset, length) >>> (1 + KIND_BITS);
    }

    public static long keyOf(CallView call) {
        if (call.kind() == CallHeader.STEP) {
            byte[] name = Clients.nameOf(call);
            return key(CallHeader.STEP, name, 0, name.length);
        }
        return key(
                call.kind(), call.bytes(), call.client().offset(), call.client().length());
    }

    /** About what recording the call adds, apart from a long result. */
    public static long bytesOfRecord(CallView call, boolean isFirstOfClient) {
        return (1L + EqualReads.linksOf(call)) * BYTES_PER_RECORD
                + (isFirstOfClient ? bytesOfClient(call.client().length()) : 0);
    }

    /** What a client is charged before it has any record. */
    public static long bytesOfClient(int nameLength) {
        return (long) OVERHEAD_BYTES + nameLength;
    }

    public int kind() {
        return (int) (key >>> (Long.SIZE - 1 - KIND_BITS));
    }

    public boolean isGenerated() {
        return kind() == CallHeader.GENERATED;
    }

    public boolean isPositional() {
        return this instanceof PositionalClient;
    }

    /** Whether its floor has passed the call. */
    public boolean hasPassed(CallView call) {
        return (isPositional() ? call.floor() : call.sequence()) < floor();
    }

    /** Takes in a call's floor and stamp. */
    void heard(CallView call) {
        stamp = Math.max(stamp, call.stamp());
        takeFloor(call.floor());
    }

    /** Frees what the client will never ask for again. */
    void takeFloor(long newFloor) {
        raiseFloor(newFloor);
    }

    /** Only a change that has run counts, since a checkpoint may follow one that found no room. */
    public void ran(CallView call) {
        if (isPositional() && call.isChange()) {
            stamp = Math.max(stamp, call.sequence() - (isCheckpoint(call) ? 1 : 0));
        }
    }

    /** Whether this is a copy of the checkpoint whose floor {@code Floors} passed on, perhaps before its client heard. */
    public boolean hasFloorOnlyFrom(CallView call) {
        return isPositional() && recordCount() == 0 && isCheckpoint(call) && call.sequence() + 1 == floor();
    }

    /** Whether a node made the call to claim a step's identity, and with it the place where the step is first begun. */
    public static boolean claimsPlace(CallView call) {
        return call.place() != 0
                && call.client().toString().startsWith(CLAIMANT_PREFIX)
                && call.name().toString().startsWith("{" + call.client() + "}");
    }

    /** The name of the object that holds this client's checkpoint. */
    public static byte[] checkpointOf(byte[] client) {
        return new ByteWriter().raw(CHECKPOINT_PREFIX).raw(client).toArray();
    }

    private static boolean isCheckpoint(CallView call) {
        return call.isChange() && call.type().is(CHECKPOINT_TYPE_BYTES);
    }

    /** Whether a run has made a change in place of the checkpoint that gives this floor, or after it. */
    public boolean wentPast(long newFloor) {
        return isPositional() && floor() < newFloor && stamp > 0 && newFloor - 1 <= stamp;
    }

    /** Whether a group would act the same had it never heard of this client. */
    boolean isBlank() {
        return !isGenerated() && floor() == 0 && recordCount() == 0;
    }

    Client copyWithoutCalls(ResultPool pool) {
        Client copy = of(kind(), name, pool);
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
                + Math.max((long) recordCount() * BYTES_PER_RECORD, allocatedBytes());
    }

    @Override
    public SavedItem save(long namespace) {
        return new SavedClient(namespace, this);
    }
}
