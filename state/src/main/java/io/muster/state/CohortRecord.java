package io.muster.state;

import java.util.Arrays;

/** The records of one call that many named clients make at the same position: two longs for each member, by its number. */
final class CohortRecord {
    static final int BYTES_PER_MEMBER = 2 * Long.BYTES;

    private static final int OVERHEAD_BYTES = 112;

    final long sequence;
    final long fingerprint;
    final long floor;

    /** A member's form is 0 if it has no record here, as no result is empty. */
    private long[] cells;

    private int count;

    CohortRecord(long sequence, long fingerprint, long floor, int members) {
        this.sequence = sequence;
        this.fingerprint = fingerprint;
        this.floor = floor;
        cells = new long[2 * members];
    }

    int count() {
        return count;
    }

    int capacity() {
        return cells.length / 2;
    }

    long bytes() {
        return OVERHEAD_BYTES + (long) Long.BYTES * cells.length;
    }

    boolean has(int member) {
        return member < capacity() && cells[2 * member] != 0;
    }

    /** Copies the member's record out, if it has one. */
    boolean find(int member, CallRecord found) {
        if (!has(member)) {
            return false;
        }
        found.sequence = sequence;
        found.fingerprint = fingerprint;
        found.readOutcome(cells, 2 * member);
        return true;
    }

    /** Adds or replaces. */
    void put(int member, CallRecord record) {
        if (member >= capacity()) {
            cells = Arrays.copyOf(cells, 2 * (member + 1 + member / 2));
        }
        count += has(member) ? 0 : 1;
        record.writeOutcome(cells, 2 * member);
    }

    void remove(int member) {
        cells[2 * member] = 0;
        count--;
    }
}
