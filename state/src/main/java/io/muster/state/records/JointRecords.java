package io.muster.state.records;

import io.muster.state.table.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A namespace's {@link JointRecord}s. Each worker's are chained from its row, newest first, by links: a record's handle and the worker's
 * place in it. Whoever must look at a worker's records, as for a repeat, a takeover, a snapshot or a split, first gives it its own. So
 * whether a record is joint cannot be seen, and replicas need not agree on it.
 *
 * <p>Following a chain misses the cache at each link, so a rising floor does not. One member that still needs a record is its keeper. When
 * that one's floor passes it, the next such member takes over, and if there is none the record is freed. Links to it are left dangling.
 */
final class JointRecords {
    static final int MOST_MEMBERS = 512;

    private static final int NONE = 0;

    /** A record is sparse once fewer than one in so many of its members are left. */
    private static final int SPARSE_ONE_IN = 4;

    /** All records are sparse for a moment as a fleet saves its checkpoints, so they are swept only after so many more for each worker. */
    private static final int RECORDS_PER_SWEEP = 16;

    /** A chain is followed no further than this for one call. */
    private static final int MOST_OVERTAKEN = 64;

    final WorkerRows rows = new WorkerRows();

    private final KeyTable<Client> table;
    private final ResultPool results;
    private final IntArrayList freeHandles = new IntArrayList(0);

    private @Nullable JointRecord[] byHandle = {};
    private int lastHandle;
    private long addedSinceSweep;
    private long members;
    private long bytes;

    JointRecords(KeyTable<Client> table, ResultPool results) {
        this.table = table;
        this.results = results;
    }

    long bytes() {
        return bytes + rows.bytes();
    }

    boolean hasHandles(int count) {
        return lastHandle - freeHandles.size() + count < Integer.MAX_VALUE / MOST_MEMBERS;
    }

    /** It takes over one hold on its result. Returns the link of its first member, which has this row. All must then {@link #join}. */
    int add(JointRecord record, int firstRow) {
        addedSinceSweep += record.size();
        if (addedSinceSweep >= Math.max((long) RECORDS_PER_SWEEP * rows.size(), members / 2)) {
            sweep();
        }
        int handle = freeHandles.isEmpty() ? ++lastHandle : freeHandles.popInt();
        if (handle >= byHandle.length) {
            byHandle = Arrays.copyOf(byHandle, 2 * handle);
        }
        byHandle[handle] = record;
        bytes += record.bytes();
        members += record.size();
        record.nextKept = rows.swapKept(firstRow, handle);
        return handle * MOST_MEMBERS;
    }

    void join(JointRecord record, int link, int row, long sequence, long fingerprint) {
        int later = linkAfter(row, sequence);
        record.set(link % MOST_MEMBERS, sequence, fingerprint, row, linkBefore(later, row));
        if (later == NONE) {
            rows.setLink(row, link);
            rows.raiseLowestNew(row, sequence + 1);
        } else {
            recordAt(later).setEarlier(later % MOST_MEMBERS, link);
        }
    }

    /** Whether the worker's call is certain to be new and in its turn. Any other is judged alone. */
    boolean isNew(int row, long sequence, long turn) {
        return turn >= rows.turnOf(row) && (sequence >= rows.lowestNewOf(row) || wasOvertaken(row, sequence));
    }

    /** Calls that a worker makes side by side come in any order. */
    private boolean wasOvertaken(int row, long sequence) {
        return sequence >= rows.floorOf(row)
                && !mayHave(row, sequence)
                && !(rows.hasOwnRecords(row) && rows.workerOf(row).findRecord(sequence, new CallRecord()));
    }

    /** False only if the worker has no joint record with this number. */
    boolean mayHave(int row, long sequence) {
        long behind = rows.lowestNewOf(row) - sequence;
        if (behind <= 0 || behind > MOST_OVERTAKEN) {
            return behind > 0;
        }
        int later = linkAfter(row, sequence);
        return sequenceAt(linkBefore(later, row), row, sequence + 1) == sequence;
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

    /** Gives the worker records of its own in place of all its joint ones. */
    void separate(int row) {
        if (rows.linkOf(row) == NONE) {
            return;
        }
        List<CallRecord> own = new ArrayList<>();
        for (int link = rows.linkOf(row);
                sequenceAt(link, row, own.isEmpty() ? Long.MAX_VALUE : own.getLast().sequence) > 0; ) {
            JointRecord record = recordAt(link);
            int member = link % MOST_MEMBERS;
            link = record.earlierOf(member);
            own.add(record.separate(member));
            own.getLast().addHolders(1, results);
        }
        rows.setLink(row, NONE);
        NamedWorker worker = rows.workerOf(row);
        own.reversed().forEach(worker::addRecord);
        table.reweigh(worker.key, worker);
        passOnKept(row);
    }

    /** The number of the call that a link leads to, or 0 if the link dangles. Its handle may then have gone to a later record. */
    private long sequenceAt(int link, int row, long belowSequence) {
        JointRecord record = link == NONE ? null : byHandle[link / MOST_MEMBERS];
        int member = link % MOST_MEMBERS;
        if (record == null || member >= record.size() || record.rowOf(member) != row) {
            return 0;
        }
        return record.sequenceOf(member) < belowSequence && isNeededBy(record, member) ? record.sequenceOf(member) : 0;
    }

    private boolean isNeededBy(JointRecord record, int member) {
        return record.earlierOf(member) != JointRecord.SEPARATE
                && record.sequenceOf(member) >= rows.floorOf(record.rowOf(member));
    }

    /** The floor must be higher than the row's. */
    void raiseFloor(int row, long floor) {
        rows.setFloor(row, floor);
        passOnKept(row);
    }

    private void passOnKept(int row) {
        for (int handle = rows.swapKept(row, NONE), next; handle != NONE; handle = next) {
            JointRecord record = recordAt(handle * MOST_MEMBERS);
            next = record.nextKept;
            while (record.keeper < record.size() && !isNeededBy(record, record.keeper)) {
                record.keeper++;
            }
            if (record.keeper < record.size()) {
                record.nextKept = rows.swapKept(record.rowOf(record.keeper), handle);
            } else {
                byHandle[handle] = null;
                freeHandles.push(handle);
                bytes -= record.bytes();
                members -= record.size();
                record.first.addHolders(-1, results);
            }
        }
    }

    /** So that a few workers which save no checkpoints do not keep the whole fleet's records. */
    private void sweep() {
        addedSinceSweep = 0;
        for (JointRecord record : byHandle) {
            if (record != null && isSparse(record)) {
                while (record.keeper < record.size()) {
                    separate(record.rowOf(record.keeper));
                }
            }
        }
    }

    private boolean isSparse(JointRecord record) {
        int wanted = record.size() / SPARSE_ONE_IN;
        for (int member = record.keeper; member < record.size() && wanted > 0; member++) {
            wanted -= isNeededBy(record, member) ? 1 : 0;
        }
        return wanted > 0;
    }

    private JointRecord recordAt(int link) {
        return Objects.requireNonNull(byHandle[link / MOST_MEMBERS]);
    }
}
