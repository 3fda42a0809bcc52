package io.muster.state.records;

import static io.muster.state.records.CallRecord.CELLS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client whose calls have rising numbers. Its records lie in that order in pages of longs, which keep the cost of a
 * call small however many are kept and in whatever order they come. Nearly every client has only its newest page.
 */
sealed class NumberedClient extends Client permits NamedWorker {
    private static final int PAGE_CELLS = 128 * CELLS;
    private static final int KEPT_CELLS = PAGE_CELLS / 2;

    private long[] newest = new long[CELLS];

    /** The cells of the newest page that have been written. */
    private int end;

    /** Written to their ends. Null rather than empty, and while there are any, the newest page is not empty. */
    private @Nullable List<long[]> older;

    /** The cells at the start of the oldest page that the floor has passed. */
    private int dropped;

    /** No record has a higher number, so a call that comes in order needs no search. */
    private long highest = -1;

    NumberedClient(int kind, byte[] name, ResultPool results) {
        super(kind, name, results);
    }

    /** The newest page may be larger than its records need. */
    @Override
    protected long allocatedBytes() {
        return (long) Long.BYTES * newest.length;
    }

    @Override
    public boolean mayHold(long sequence) {
        return sequence >= floor();
    }

    @Override
    public long touch(int depth) {
        return depth > 1
                ? 0
                : name.length + newest[Math.max(end - 1, 0)] + newest[Math.min(end + CELLS, newest.length) - 1];
    }

    @Override
    public boolean findRecord(long sequence, CallRecord found) {
        if (sequence > highest || sequence < floor) {
            return false;
        }
        long[] page = page(pageIndexOf(sequence));
        int at = search(page, sequence);
        if (at >= 0) {
            found.readFrom(page, at);
        }
        return at >= 0;
    }

    @Override
    public void replaceRecord(CallRecord record) {
        long[] page = page(pageIndexOf(record.sequence));
        record.writeTo(page, search(page, record.sequence));
    }

    /** No record has this number or a higher one, and the floor has not passed it. */
    long lowestNew() {
        return Math.max(floor, highest + 1);
    }

    @Override
    public void addRecord(CallRecord record) {
        if (record.sequence > highest) {
            highest = record.sequence;
            if (end == newest.length) {
                makeRoom();
            }
            record.writeTo(newest, end);
            end += CELLS;
        } else if (search(page(pageIndexOf(record.sequence)), record.sequence) >= 0) {
            replaceRecord(record);
            return;
        } else {
            insert(record);
        }
        count++;
    }

    @Override
    public void raiseFloor(long newFloor) {
        if (newFloor <= floor) {
            return;
        }
        floor = newFloor;
        if (older != null) {
            int emptied = 0;
            for (; emptied < older.size() && dropFrom(older.get(emptied)); emptied++) {
                dropped = 0;
            }
            if (emptied < older.size()) {
                if (emptied > 0) {
                    older.subList(0, emptied).clear();
                }
                return;
            }
            older = null;
        }
        if (dropFrom(newest)) {
            dropped = end = 0;
            // The next calls will need as much again, and a new page costs the collector more than they do.
            if (!isGenerated() && newest.length > KEPT_CELLS) {
                newest = new long[CELLS];
            }
        }
    }

    @Override
    public void trim() {
        if (!isGenerated() && older == null && newest.length > 2 * Math.max(end - dropped, CELLS)) {
            newest = Arrays.copyOfRange(newest, dropped, Math.max(end, dropped + CELLS));
            end -= dropped;
            dropped = 0;
        }
    }

    @Override
    public long[] copyRecords() {
        return recordCount() == 0 ? new long[0] : copyRecords(List.of());
    }

    /** The cells of its own records and some more, in order. */
    long[] copyRecords(List<CallRecord> more) {
        long[] cells = new long[(count + more.size()) * CELLS];
        int own = more.size() * CELLS;
        for (int index = 0, from = dropped, at = own; at < cells.length; index++, from = 0) {
            long[] page = page(index);
            int length = endOf(page) - from;
            System.arraycopy(page, from, cells, at, length);
            at += length;
        }
        int at = 0;
        for (CallRecord record : more) {
            for (; own < cells.length && cells[own] < record.sequence; own += CELLS, at += CELLS) {
                System.arraycopy(cells, own, cells, at, CELLS);
            }
            record.writeTo(cells, at);
            at += CELLS;
        }
        return cells;
    }

    @Override
    protected long[] takeRecords() {
        long[] cells = copyRecords();
        newest = new long[CELLS];
        older = null;
        dropped = end = count = 0;
        highest = -1;
        return cells;
    }

    /** How many of its records in a range of slots have this number or a higher one. It looks at no lower ones. */
    public long countFrom(long sequence, int fromSlot, int toSlot) {

        CallRecord record = new CallRecord();
        long found = 0;
        for (int index = pageIndexOf(Long.MAX_VALUE); index >= 0; index--) {
            long[] page = page(index);
            for (int at = endOf(page) - CELLS; at >= 0; at -= CELLS) {
                record.readFrom(page, at);
                if (record.sequence < Math.max(sequence, floor)) {
                    return found;
                }
                found += fromSlot <= record.slot && record.slot < toSlot ? 1 : 0;
            }
        }
        return found;
    }

    /** Returns whether the floor has passed all of this page, which is the oldest. */
    private boolean dropFrom(long[] page) {
        int pageEnd = endOf(page);
        for (; dropped < pageEnd && page[dropped] < floor; dropped += CELLS) {
            CallRecord.releaseResult(page, dropped, results);
            count--;
        }
        return dropped == pageEnd;
    }

    private void makeRoom() {
        if (older == null && 2 * dropped >= end) {
            System.arraycopy(newest, dropped, newest, 0, end - dropped);
            end -= dropped;
            dropped = 0;
        } else if (end < PAGE_CELLS) {
            // No more than its records count for, so that a client weighs no more once it is loaded.
            int records = Math.max(end / CELLS + 1, end / CELLS * BYTES_PER_RECORD / (Long.BYTES * CELLS));
            newest = Arrays.copyOf(newest, Math.min(records * CELLS, PAGE_CELLS));
        } else {
            olderPages().add(newest);
            newest = new long[PAGE_CELLS];
            end = 0;
        }
    }

    /** Copies the page that a late call belongs in, as two halves if it has grown too long. */
    private void insert(CallRecord record) {
        int index = pageIndexOf(record.sequence);
        long[] page = page(index);
        if (page == newest && end < PAGE_CELLS) {
            insertInNewest(record);
            return;
        }
        int from = index == 0 ? dropped : 0;
        int at = ~search(page, record.sequence);
        long[] grown = Arrays.copyOfRange(page, from, endOf(page) + CELLS);
        System.arraycopy(page, at, grown, at - from + CELLS, endOf(page) - at);
        record.writeTo(grown, at - from);
        dropped -= from;
        if (grown.length > PAGE_CELLS) {
            olderPages().add(index++, Arrays.copyOf(grown, PAGE_CELLS / 2));
            grown = Arrays.copyOfRange(grown, PAGE_CELLS / 2, grown.length);
        }
        if (page == newest) {
            newest = grown;
            end = grown.length;
        } else {
            olderPages().set(index, grown);
        }
    }

    private void insertInNewest(CallRecord record) {
        if (end == newest.length) {
            makeRoom();
        }
        int at = ~search(newest, record.sequence);
        System.arraycopy(newest, at, newest, at + CELLS, end - at);
        record.writeTo(newest, at);
        end += CELLS;
    }

    /** Where the record starts in the page, or the complement of where it would. */
    private int search(long[] page, long sequence) {
        int low = 0;
        int high = endOf(page) / CELLS - 1;
        // The last comes first, because that is nearly always the one that a released wait wants.
        for (int probe = high; low <= high; probe = (low + high) >>> 1) {
            long found = page[probe * CELLS];
            if (found == sequence) {
                return probe * CELLS;
            }
            if (found < sequence) {
                low = probe + 1;
            } else {
                high = probe - 1;
            }
        }
        return ~(low * CELLS);
    }

    /** The last page that starts at or below the number, or else the first. */
    private int pageIndexOf(long sequence) {
        int low = 0;
        int high = older == null ? 0 : older.size();
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (page(middle)[0] <= sequence) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long[] page(int index) {
        return older == null || index == older.size() ? newest : older.get(index);
    }

    private int endOf(long[] page) {
        return page == newest ? end : page.length;
    }

    private List<long[]> olderPages() {
        if (older == null) {
            older = new ArrayList<>();
        }
        return older;
    }
}
