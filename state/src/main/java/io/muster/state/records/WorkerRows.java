package io.muster.state.records;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * What a list must know of each of a namespace's named workers, in one dense array. A worker's own objects lie on some seven lines of the
 * cache, and its row on one. A worker gets a row when it first comes in a crowd. Rows are in no snapshot, and never move.
 */
final class WorkerRows {
    static final int NONE = 0;

    /** The worker has no record of this number or a higher one, and its floor is no higher. */
    private static final int LOWEST_NEW = 0;

    /** It is higher than the worker's own if that has had no record to drop. */
    private static final int FLOOR = 1;

    /** Twice its turn, and 1 if it has records of its own. */
    private static final int TURN_AND_OWN = 2;

    /** Its place in the last list that had it, and the link to its newest joint record. */
    private static final int MEMBER_AND_LINK = 3;

    /** Its place among the workers, and the first of the joint records that it keeps alive. */
    private static final int WORKER_AND_KEPT = 4;

    /** The name's length and its bytes, filled up with zeros, end the row. */
    private static final int NAME = 5;

    private static final int PLACES_PER_ROW = 3;
    private static final long SCRAMBLE = 0x9E3779B97F4A7C15L;

    private int size;
    private long[] cells = new long[NAME + 1];
    private int end = NONE + 1;

    /** Rows by the hashes of their names, with linear probing. */
    private int[] places = new int[1];

    /** Keeps the compiler from dropping loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    int size() {
        return size;
    }

    /** A copy in which no name can be looked up. */
    WorkerRows frozen() {
        WorkerRows copy = new WorkerRows();
        copy.cells = Arrays.copyOf(cells, end);
        copy.end = end;
        return copy;
    }

    boolean has(int row) {
        return row < end;
    }

    long bytes() {
        return size == 0 ? 0 : (long) Long.BYTES * (cells.length + size) + (long) Integer.BYTES * places.length;
    }

    /** How many rows were made before this one. */
    int ordinalOf(int row) {
        return upper(row + WORKER_AND_KEPT);
    }

    /** Each member's row, or {@link #NONE}. It goes through them once for each miss of the cache, so that those overlap. */
    int[] findAll(CallList list) {
        int[] rows = new int[list.size()];
        for (int member = 0; member < rows.length; member++) {
            int at = list.nameAt(member);
            rows[member] = at == 0 ? -1 : placeOf(list.bytes, at);
        }
        for (int member = 0; member < rows.length; member++) {
            rows[member] = rows[member] < 0 ? NONE : places[rows[member]];
        }
        long loaded = 0;
        for (int row : rows) {
            loaded += cells[row] + cells[row + NAME];
        }
        sink = loaded;
        for (int member = 0; member < rows.length; member++) {
            if (rows[member] != NONE && !hasName(rows[member], list.bytes, list.nameAt(member))) {
                rows[member] = places[search(list.bytes, list.nameAt(member))];
            }
        }
        return rows;
    }

    int add(byte[] workersName) {
        byte[] name = new ByteWriter().blob(workersName).i64(0).toArray();
        int row = end;
        end += NAME + wordsOf(name, 0);
        cells = LongArrays.grow(cells, end);
        set(row + WORKER_AND_KEPT, size++, 0);
        for (int word = 0; word < wordsOf(name, 0); word++) {
            cells[row + NAME + word] = wordOf(name, 0, word);
        }

        if (PLACES_PER_ROW * size > places.length) {
            int[] old = places;
            places = new int[Math.max(2 * old.length, 4)];
            Arrays.stream(old)
                    .filter(each -> each != NONE && cells[each + NAME] != 0)
                    .forEach(each -> places[search(nameOf(each), 0)] = each);
        }
        places[search(name, 0)] = row;
        return row;
    }

    /** No name finds the row again. */
    void retire(int row) {
        cells[row + NAME] = 0;
    }

    /** Takes in what has changed in the worker itself. */
    void update(int row, long lowestNew, long turn, boolean hasOwnRecords) {
        raiseLowestNew(row, lowestNew);
        cells[row + TURN_AND_OWN] = 2 * turn + (hasOwnRecords ? 1 : 0);
    }

    long turnOf(int row) {
        return cells[row + TURN_AND_OWN] >>> 1;
    }

    boolean hasOwnRecords(int row) {
        return (cells[row + TURN_AND_OWN] & 1) != 0;
    }

    /** Notes its place in a list, and returns the last that was noted, which may be of another list. */
    int swapMember(int row, int member) {
        int last = upper(row + MEMBER_AND_LINK);
        set(row + MEMBER_AND_LINK, member, linkOf(row));
        return last;
    }

    long lowestNewOf(int row) {
        return cells[row + LOWEST_NEW];
    }

    void raiseLowestNew(int row, long number) {
        cells[row + LOWEST_NEW] = Math.max(cells[row + LOWEST_NEW], number);
    }

    long floorOf(int row) {
        return cells[row + FLOOR];
    }

    void setFloor(int row, long floor) {
        cells[row + FLOOR] = floor;
        raiseLowestNew(row, floor);
    }

    int linkOf(int row) {
        return (int) cells[row + MEMBER_AND_LINK];
    }

    void setLink(int row, int link) {
        set(row + MEMBER_AND_LINK, upper(row + MEMBER_AND_LINK), link);
    }

    /** Returns the handle that it replaces. */
    int swapKept(int row, int handle) {
        int last = (int) cells[row + WORKER_AND_KEPT];
        set(row + WORKER_AND_KEPT, upper(row + WORKER_AND_KEPT), handle);
        return last;
    }

    private int upper(int cell) {
        return (int) (cells[cell] >> Integer.SIZE);
    }

    private void set(int cell, int upper, int lower) {
        cells[cell] = (long) upper << Integer.SIZE | lower;
    }

    /** The place of the name's row, or else the free one where that belongs. */
    private int search(byte[] bytes, int at) {
        int place = placeOf(bytes, at);
        while (places[place] != NONE && !hasName(places[place], bytes, at)) {
            place = (place + 1) & (places.length - 1);
        }
        return place;
    }

    private int placeOf(byte[] bytes, int at) {
        long hash = 0;
        for (int word = 0, words = wordsOf(bytes, at); word < words; word++) {
            hash ^= wordOf(bytes, at, word);
            hash = (hash * SCRAMBLE) ^ Math.multiplyHigh(hash, SCRAMBLE);
        }
        return (int) ((hash * SCRAMBLE) >>> Integer.SIZE) & (places.length - 1);
    }

    /** The first word has the length, so no later one is read from a shorter row. */
    private boolean hasName(int row, byte[] bytes, int at) {
        for (int word = 0, words = wordsOf(bytes, at); word < words; word++) {
            if (cells[row + NAME + word] != wordOf(bytes, at, word)) {
                return false;
            }
        }
        return true;
    }

    private static int wordsOf(byte[] bytes, int at) {
        return bytes[at] / Long.BYTES + 1;
    }

    private static long wordOf(byte[] bytes, int at, int word) {
        int spareBytes = Math.max(0, (word + 1) * Long.BYTES - 1 - bytes[at]);
        return LittleEndian.getLong(bytes, at + word * Long.BYTES) & (-1L >>> (spareBytes * Byte.SIZE));
    }

    private byte[] nameOf(int row) {
        ByteWriter name = new ByteWriter();
        for (int word = 0; word <= (byte) cells[row + NAME] / Long.BYTES; word++) {
            name.i64(cells[row + NAME + word]);
        }
        return name.array();
    }
}
