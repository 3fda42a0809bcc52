package io.muster.state.compat;

import static io.muster.state.records.CallRecord.CELLS;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.TurnCalls;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.ResultPool;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A named client whose calls are known by their {@link PositionNumbers}. Those numbers are hashes, so its records lie in a
 * linear-probing table, where finding that a call is new and recording it touch the same cache line. A table that would
 * take long to rebuild is divided instead, by extendible hashing.
 *
 * <p>Its {@link #stamp} is the highest number of its changes but a last checkpoint. Its {@link #reviewAt} says how far fences
 * have come under its floor: one more than twice the ballot of one that is up, or twice the next ballot.
 */
final class PositionalClient extends Client {
    // The marks of its records. One of release 0.3.0 or earlier has none.
    static final int CHANGE = 0x40;
    static final int READ = 0x80;

    /** One that had no mark, and that a rerun has shown to be of a read. */
    private static final int OLD_READ = CHANGE | READ;

    private static final byte[] CHECKPOINT_TYPE_BYTES = TurnCalls.CHECKPOINT_TYPE.getBytes(StandardCharsets.UTF_8);
    private static final int LEAST_PLACES = 2;
    private static final int MOST_PLACES = 1024;

    /** A table up to this size is used again after a checkpoint, as the next rounds will be like the last. */
    private static final int MOST_PLACES_KEPT = 128;

    /** Only a caller who chose its numbers to collide could need more. Its tables grow instead. */
    private static final int MOST_DEPTH = 16;

    // Once the records are divided, each table ends with its count, and with how many leading bits its hashes share.
    private static final int COUNT_FROM_END = 2;
    private static final int DEPTH_FROM_END = 1;

    private static final long[] NO_RECORDS = new long[CELLS];

    /** All the records, unless there is a directory. */
    private long[] only = NO_RECORDS;

    /** The tables by their hashes' leading bits. */
    private long @Nullable [][] directory;

    /** False only if every record has a mark. It saves looking, and decides nothing. */
    private boolean mayHaveUnmarked;

    PositionalClient(byte[] name, ResultPool results) {
        super(CallHeader.POSITIONAL, name, results);
    }

    static @Nullable PositionalClient among(Clients clients, byte[] name) {
        return (PositionalClient) clients.find(CallHeader.POSITIONAL, name);
    }

    /** Whether its record is of release 0.3.0 or earlier. */
    static boolean isOld(CallRecord record) {
        return record.mark == 0 || record.mark == OLD_READ;
    }

    /** So that a fence no longer counts it as a change, nor the equal reads after it, of which a rerun may make fewer. */
    void markAsRead(CallRecord record) {
        long fingerprint = record.fingerprint;
        do {
            record.mark = OLD_READ;
            replaceRecord(record);
        } while (findRecord(PositionNumbers.aboveFloors(record.sequence + 1), record)
                && record.mark == 0
                && record.fingerprint == fingerprint);
    }

    /** Frees the records of a range of slots, none of which may be parked. It looks at every record. */
    void freeRecordsIn(int fromSlot, int toSlot) {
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

    /** How many of its records are of changes that were made, or might be. It looks at every record. */
    long changeCount() {
        return countRecords(record -> (record.mark & READ) == 0 && !record.isVacated());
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

    /** That of the fence that is up, or else of the next. */
    long ballot() {
        return reviewAt / 2;
    }

    /** Whether the call is a change that must wait for a checkpoint. That checkpoint may pass, as may a withdrawal. */
    boolean isFencedAgainst(CallView call) {
        return isFencedAt(call) && call.isChange() && !call.isWithdrawal() && !isOwnCheckpoint(call);
    }

    /** Whether the call saves a checkpoint behind a fence that is not up. Such a save gives the ballot as its attempt. */
    static boolean hasLostItsFence(@Nullable PositionalClient client, CallView call) {
        return call.kind() == CallHeader.POSITIONAL
                && call.hasAttempt()
                && isOwnCheckpoint(call)
                && !(client != null && client.isFencedAt(call) && client.ballot() == call.attempt());
    }

    private boolean isFencedAt(CallView call) {
        return reviewAt % 2 == 1 && call.floor() == floor;
    }

    private static boolean isOwnCheckpoint(CallView call) {
        return isCheckpoint(call) && call.name().is(checkpointOf(call.client().toArray()));
    }

    /** Only a change that has run counts, since a checkpoint may follow one that found no room. */
    void ran(CallView call) {
        if (call.isChange()) {
            stamp = Math.max(stamp, call.sequence() - (isCheckpoint(call) ? 1 : 0));
        }
    }

    /** Whether this is a copy of the checkpoint whose floor {@code Floors} passed on, perhaps before its client heard. */
    boolean hasFloorOnlyFrom(CallView call) {
        return recordCount() == 0 && isCheckpoint(call) && call.sequence() + 1 == floor();
    }

    private static boolean isCheckpoint(CallView call) {
        return call.isChange() && call.type().is(CHECKPOINT_TYPE_BYTES);
    }

    /** Whether a run has made a change in place of the checkpoint that gives this floor, or after it. */
    boolean wentPast(long newFloor) {
        return floor() < newFloor && stamp > 0 && newFloor - 1 <= stamp;
    }

    @Override
    public boolean hasPassed(CallView call) {
        return call.floor() < floor;
    }

    @Override
    protected Client emptyCopy(ResultPool pool) {
        return new PositionalClient(name, pool);
    }

    @Override
    public boolean mayHold(long sequence) {
        return sequence >= Position.LIMIT;
    }

    @Override
    public boolean findRecord(long sequence, CallRecord found) {
        long[] table = tableOf(sequence);
        int at = search(table, sequence);
        if (table[at] != 0) {
            found.readFrom(table, at);
        }
        return table[at] != 0;
    }

    @Override
    public void addRecord(CallRecord record) {
        long[] table = tableOf(record.sequence);
        int at = search(table, record.sequence);
        if (table[at] == 0) {
            if (isFull(table)) {
                makeRoom(table, record.sequence);
                addRecord(record);
                return;
            }
            count++;
            if (directory != null) {
                table[table.length - COUNT_FROM_END]++;
            }
        }
        record.writeTo(table, at);
        mayHaveUnmarked |= record.mark == 0;
    }

    boolean mayHaveUnmarked() {
        return mayHaveUnmarked;
    }

    @Override
    public void replaceRecord(CallRecord record) {
        long[] table = tableOf(record.sequence);
        record.writeTo(table, search(table, record.sequence));
    }

    /** No record's number is below a floor. */
    @Override
    public void raiseFloor(long newFloor) {
        floor = Math.max(floor, newFloor);
    }

    /** All the records are of calls from before the checkpoint. */
    @Override
    protected void takeFloor(long newFloor) {
        if (newFloor <= floor) {
            return;
        }
        floor = newFloor;
        reviewAt = 0;
        mayHaveUnmarked = false;
        for (long[] table : tables()) {
            for (int at = 0; at < cellsOf(table); at += CELLS) {
                CallRecord.releaseResult(table, at, results);
            }
        }
        if (directory == null && only.length <= Math.min(MOST_PLACES_KEPT, 4 * count) * CELLS) {
            Arrays.fill(only, 0);
            count = 0;
        } else {
            forgetRecords();
        }
    }

    @Override
    public long[] copyRecords() {
        long[] cells = new long[count * CELLS];
        int copied = 0;
        for (long[] table : tables()) {
            for (int at = 0; at < cellsOf(table); at += CELLS) {
                if (table[at] != 0) {
                    System.arraycopy(table, at, cells, copied, CELLS);
                    copied += CELLS;
                }
            }
        }
        return cells;
    }

    @Override
    protected long[] takeRecords() {
        long[] cells = copyRecords();
        forgetRecords();
        return cells;
    }

    /** Divided tables are between three eighths and three quarters full. */
    @Override
    protected long allocatedBytes() {
        return Long.BYTES * (directory == null ? only.length : 2L * CELLS * count);
    }

    private void forgetRecords() {
        only = NO_RECORDS;
        directory = null;
        count = 0;
    }

    private List<long[]> tables() {
        return directory == null
                ? List.of(only)
                : Arrays.stream(directory).distinct().toList();
    }

    private long[] tableOf(long sequence) {
        return directory == null
                ? only
                : directory[leadingBits(sequence, Integer.numberOfTrailingZeros(directory.length))];
    }

    private boolean isFull(long[] table) {
        long records = directory == null ? count : table[table.length - COUNT_FROM_END];
        return records >= table.length / CELLS * 3 / 4;
    }

    private void makeRoom(long[] full, long sequence) {
        int places = full.length / CELLS;
        if (directory == null && places < MOST_PLACES) {
            only = new long[Math.max(LEAST_PLACES, 2 * places) * CELLS];
            moveRecords(full);
            return;
        }
        int depth = directory == null ? 0 : (int) full[full.length - DEPTH_FROM_END];
        long[][] tables = directory == null ? new long[1][] : directory;
        if (depth < MOST_DEPTH && tables.length == 1 << depth) {
            long[][] shallower = tables;
            tables = new long[2 * shallower.length][];
            Arrays.setAll(tables, i -> shallower[i / 2]);
        }
        int span = tables.length >> depth;
        int first = leadingBits(sequence, depth) * span;
        if (depth < MOST_DEPTH) {
            Arrays.fill(tables, first, first + span / 2, newTable(places, depth + 1));
            Arrays.fill(tables, first + span / 2, first + span, newTable(places, depth + 1));
        } else {
            tables[first] = newTable(2 * places, depth);
        }
        directory = tables;
        only = NO_RECORDS;
        moveRecords(full);
    }

    private void moveRecords(long[] from) {
        for (int at = 0; at < cellsOf(from); at += CELLS) {
            if (from[at] != 0) {
                long[] table = tableOf(from[at]);
                System.arraycopy(from, at, table, search(table, from[at]), CELLS);
                if (directory != null) {
                    table[table.length - COUNT_FROM_END]++;
                }
            }
        }
    }

    private static long[] newTable(int places, int depth) {
        long[] table = new long[places * CELLS + COUNT_FROM_END];
        table[table.length - DEPTH_FROM_END] = depth;
        return table;
    }

    /** Where the record starts, or else the empty place where it would. */
    private static int search(long[] table, long sequence) {
        int at = homeOf(table, sequence);
        while (table[at] != 0 && table[at] != sequence) {
            at = (at + CELLS) & (cellsOf(table) - 1);
        }
        return at;
    }

    private static int homeOf(long[] table, long sequence) {
        return ((int) HashCommon.mix(sequence) * CELLS) & (cellsOf(table) - 1);
    }

    private static int leadingBits(long sequence, int bits) {
        return (int) (HashCommon.mix(sequence) >>> 1 >>> (Long.SIZE - 1 - bits));
    }

    private static int cellsOf(long[] table) {
        return table.length & -CELLS;
    }
}
