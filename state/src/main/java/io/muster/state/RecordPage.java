package io.muster.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Up to 128 of a client's records in sequence order, as four longs each. */
final class RecordPage {
    private static final int MAX_RECORDS = 128;
    private static final int CELLS = 4;
    private static final int FINGERPRINT = 1;
    private static final int FORM_AND_SLOT = 2;
    private static final int VALUE = 3;

    private long[] cells;
    private @Nullable Object @Nullable [] references;
    private int head;
    private int tail;

    RecordPage() {
        cells = new long[CELLS];
    }

    private RecordPage(RecordPage source, int from) {
        cells = Arrays.copyOfRange(source.cells, from * CELLS, source.tail * CELLS);
        references = source.references == null ? null : Arrays.copyOfRange(source.references, from, source.tail);
        tail = source.tail - from;
    }

    int size() {
        return tail - head;
    }

    long sequence(int index) {
        return cells[(head + index) * CELLS];
    }

    long touch(int depth) {
        if (depth == 0) {
            return (long) cells.length + (references == null ? 0 : references.length);
        }
        return cells.length == 0
                ? 0
                : cells[Math.max(tail - 1, 0) * CELLS] + cells[Math.min(tail * CELLS + VALUE, cells.length - 1)];
    }

    /** The record's index, or the complement of the index that it would get. */
    int indexOf(long sequence) {
        int low = 0;
        int high = size();
        if (high == 0 || sequence > sequence(high - 1)) {
            return ~high;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sequence(middle) < sequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return sequence(low) == sequence ? low : ~low;
    }

    void read(int index, CallRecord record) {
        int at = (head + index) * CELLS;
        record.sequence = cells[at];
        record.fingerprint = cells[at + FINGERPRINT];
        record.slot = (int) cells[at + FORM_AND_SLOT];
        record.set(
                (int) (cells[at + FORM_AND_SLOT] >>> Integer.SIZE),
                cells[at + VALUE],
                references == null ? null : references[head + index]);
    }

    void write(int index, CallRecord record) {
        int at = (head + index) * CELLS;
        cells[at] = record.sequence;
        cells[at + FINGERPRINT] = record.fingerprint;
        cells[at + FORM_AND_SLOT] = (long) record.form << Integer.SIZE | record.slot;
        cells[at + VALUE] = record.value;
        if (references == null && record.reference != null) {
            references = new Object[cells.length / CELLS];
        }
        if (references != null) {
            references[head + index] = record.reference;
        }
    }

    /** Makes room for one more record, unless the page is at its largest and more than half of it is in use. */
    boolean makeRoom() {
        if (tail * CELLS < cells.length) {
            return true;
        }
        if (head > 0 && head >= size()) {
            move(head, 0, size());
            tail -= head;
            clearReferences(tail, tail + head);
            head = 0;
            return true;
        }
        if (tail == MAX_RECORDS) {
            return false;
        }
        // An empty array follows a page that was just filled, so this one is likely to fill too.
        int capacity = tail == 0 ? MAX_RECORDS : Math.min(2 * tail, MAX_RECORDS);
        cells = Arrays.copyOf(cells, capacity * CELLS);
        references = references == null ? null : Arrays.copyOf(references, capacity);
        return true;
    }

    /** Follows a successful {@link #makeRoom}. */
    void insert(int index, CallRecord record) {
        if (index < size()) {
            move(head + index, head + index + 1, size() - index);
        }
        tail++;
        write(index, record);
    }

    /** Frees the records below the floor, and returns how many there were. */
    int dropBelow(long floor, ResultPool pool) {
        int before = head;
        for (; head < tail && cells[head * CELLS] < floor; head++) {
            if (references != null) {
                if (references[head] instanceof SharedResult shared) {
                    pool.release(shared);
                }
                references[head] = null;
            }
        }
        int dropped = head - before;
        if (head == tail) {
            head = tail = 0;
        }
        return dropped;
    }

    /** Moves the records from an index on to a new page. */
    RecordPage splitOff(int index) {
        RecordPage upper = new RecordPage(this, head + index);
        clearReferences(head + index, tail);
        tail = head + index;
        return upper;
    }

    RecordPage copy() {
        return new RecordPage(this, head);
    }

    private void move(int from, int to, int count) {
        System.arraycopy(cells, from * CELLS, cells, to * CELLS, count * CELLS);
        if (references != null) {
            System.arraycopy(references, from, references, to, count);
        }
    }

    private void clearReferences(int from, int to) {
        if (references != null) {
            Arrays.fill(references, from, to, null);
        }
    }
}
