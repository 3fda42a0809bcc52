package io.muster.state.records;

import static io.muster.state.records.CallRecord.CELLS;

import io.muster.protocol.CallHeader;
import io.muster.protocol.Position;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named client whose calls are known by their {@link PositionNumbers}. Those numbers are hashes, so its records lie in a
 * linear-probing table, where finding that a call is new and recording it touch the same cache line. A table that would
 * take long to rebuild is divided instead, by extendible hashing.
 */
final class PositionalClient extends Client {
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

    @Override
    boolean mayHaveUnmarked() {
        return mayHaveUnmarked;
    }

    @Override
    void replaceRecord(CallRecord record) {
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
    void takeFloor(long newFloor) {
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
    long[] copyRecords() {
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
    long[] takeRecords() {
        long[] cells = copyRecords();
        forgetRecords();
        return cells;
    }

    /** Divided tables are between three eighths and three quarters full. */
    @Override
    long allocatedBytes() {
        return Long.BYTES * (directory == null ? only.length : 2L * CELLS * count);
    }

    @Override
    public long[] pageOf(long sequence) {
        return tableOf(sequence);
    }

    @Override
    public int cellOf(long sequence, long[] page) {
        return homeOf(page, sequence);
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
