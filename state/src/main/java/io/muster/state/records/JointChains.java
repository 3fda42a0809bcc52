package io.muster.state.records;

import io.muster.state.table.SharedResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a worker's {@link JointRecord}s. They are chained from its row, the highest number first, by links: a record's handle and the
 * worker's place in it. A link to a record that has been freed is left dangling, and ends the chain.
 */
final class JointChains {
    static final int MOST_MEMBERS = 512;

    /** As a handle, a link or a call's number. */
    static final int NONE = 0;

    /** A chain is followed no further than this for one call. */
    private static final int MOST_OVERTAKEN = 64;

    final WorkerRows rows;

    @Nullable
    JointRecord[] byHandle = {};

    /** The long results of records, by their handles. */
    final LongFunction<SharedResult> results;

    JointChains(WorkerRows rows, LongFunction<SharedResult> results) {
        this.rows = rows;
        this.results = results;
    }

    /** A copy for a snapshot. It shares the records' members, so it holds for a worker only until one of its links is changed. */
    JointChains frozen(ResultPool pool) {
        JointChains copy = new JointChains(rows.frozen(), pool.frozen());
        copy.byHandle = Arrays.stream(byHandle)
                .map(record -> record == null ? null : record.frozen())
                .toArray(JointRecord[]::new);
        return copy;
    }

    JointRecord recordAt(int link) {
        return Objects.requireNonNull(byHandle[link / MOST_MEMBERS]);
    }

    void insert(int link, int row, long sequence, long fingerprint) {
        int later = linkAfter(row, sequence);
        recordAt(link).set(link % MOST_MEMBERS, sequence, fingerprint, row, linkBefore(later, row));
        if (later == NONE) {
            rows.setLink(row, link);
            rows.raiseLowestNew(row, sequence + 1);
        } else {
            recordAt(later).setEarlier(later % MOST_MEMBERS, link);
        }
    }

    /** False only if the worker has no joint record with this number. */
    boolean mayHave(int row, long sequence) {
        long behind = rows.lowestNewOf(row) - sequence;
        if (behind <= 0 || behind > MOST_OVERTAKEN) {
            return behind > 0;
        }
        return sequenceAt(linkBefore(linkAfter(row, sequence), row), row, sequence + 1) == sequence;
    }

    /** Goes down the chain as far as a number, and returns the link to the rest. The action may change the link that it is given. */
    int forEachLink(int row, long from, IntConsumer action) {
        int link = rows.linkOf(row);
        for (long sequence = sequenceAt(link, row, Long.MAX_VALUE);
                sequence != NONE && sequence >= from;
                sequence = sequenceAt(link, row, sequence)) {
            int earlier = linkBefore(link, row);
            action.accept(link);
            link = earlier;
        }
        return link;
    }

    /** Copies of the worker's records from a number on, in order. */
    List<CallRecord> recordsOf(int row, long from) {
        List<CallRecord> records = new ArrayList<>();
        forEachLink(row, from, link -> records.add(recordAt(link).recordOf(link % MOST_MEMBERS)));
        return records.reversed();
    }

    /** The link to the worker's lowest joint record above a number, if it has one. */
    private int linkAfter(int row, long sequence) {
        int later = NONE;
        for (long above = rows.lowestNewOf(row); above > sequence; ) {
            int link = linkBefore(later, row);
            above = sequenceAt(link, row, above);
            later = above > sequence ? link : later;
        }
        return later;
    }

    private int linkBefore(int later, int row) {
        return later == NONE ? rows.linkOf(row) : recordAt(later).earlierOf(later % MOST_MEMBERS);
    }

    /** The number of the call that a link leads to, unless the link dangles. Its handle may then have gone to a later record. */
    private long sequenceAt(int link, int row, long belowSequence) {
        JointRecord record = link == NONE ? null : byHandle[link / MOST_MEMBERS];
        int member = link % MOST_MEMBERS;
        if (record == null || member >= record.size() || record.rowOf(member) != row) {
            return NONE;
        }
        return record.sequenceOf(member) < belowSequence && isNeededBy(record, member)
                ? record.sequenceOf(member)
                : NONE;
    }

    boolean isNeededBy(JointRecord record, int member) {
        return record.earlierOf(member) != JointRecord.SEPARATE
                && record.sequenceOf(member) >= rows.floorOf(record.rowOf(member));
    }
}
