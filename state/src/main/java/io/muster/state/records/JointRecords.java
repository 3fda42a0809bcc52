package io.muster.state.records;

import static io.muster.state.records.JointChains.MOST_MEMBERS;
import static io.muster.state.records.JointChains.NONE;

import io.muster.state.table.CopyOnWrite;
import io.muster.state.table.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A namespace's {@link JointRecord}s. Whoever must look at a worker's records, as for a repeat, a takeover or a split, first gives it its
 * own, and a snapshot writes them as if they were. So whether a record is joint cannot be seen, and replicas need not agree on it.
 *
 * <p>Following a worker's chain misses the cache at each link, so a rising floor does not. One member that still needs a record is its
 * keeper. When that one's floor passes it, the next such member takes over, and if there is none the record is freed.
 */
final class JointRecords {

    /** A record is sparse once fewer than one in so many of its members are left. */
    private static final int SPARSE_ONE_IN = 4;

    /** All records are sparse for a moment as a fleet saves its checkpoints, so they are swept only after so many more for each worker. */
    private static final int RECORDS_PER_SWEEP = 16;

    /** Bounds the time that a split or a whole fleet's rerun takes to separate them. Workers that save no checkpoints then get their own. */
    private static final int MOST_RECORDS_PER_ROW = 100;

    final WorkerRows rows = new WorkerRows();

    final JointChains chains;

    private final List<NamedWorker> workers = new ArrayList<>(0);
    private final long namespace;
    private final CopyOnWrite snapshots;
    private final KeyTable<Client> table;
    private final ResultPool results;
    private final IntArrayList freeHandles = new IntArrayList(0);

    /** The chains as they were when the open snapshot began, once they have been needed. */
    private @Nullable JointChains frozen;

    private int lastHandle;
    private long listedSinceSweep;
    private long members;
    private long bytes;

    JointRecords(long namespace, CopyOnWrite snapshots, KeyTable<Client> table, ResultPool results) {
        this.namespace = namespace;
        this.snapshots = snapshots;
        this.table = table;
        this.results = results;
        chains = new JointChains(rows, results::get);
    }

    long bytes() {
        return bytes + rows.bytes();
    }

    /** Whether a list of so many members may have joint records. It is asked once for each list. */
    boolean takesMore(int count) {
        listedSinceSweep += count;
        if (listedSinceSweep >= (long) RECORDS_PER_SWEEP * rows.size()) {
            listedSinceSweep = 0;
            separateEach(this::isSparse);
        }
        return members <= (long) MOST_RECORDS_PER_ROW * rows.size()
                && lastHandle - freeHandles.size() + count < Integer.MAX_VALUE / MOST_MEMBERS;
    }

    int addRow(NamedWorker worker) {
        workers.add(worker);
        return rows.add(worker.name);
    }

    NamedWorker workerOf(int row) {
        return workers.get(rows.ordinalOf(row));
    }

    /** What the open snapshot must see. Asking before any change spares it from saving each worker of a crowd at once. */
    JointChains asOfSnapshot() {
        if (frozen == null && snapshots.isOpen()) {
            frozen = chains.frozen(results);
            snapshots.keep(rows.bytes());
            snapshots.whenClosed(() -> frozen = null);
        }
        return frozen == null ? chains : frozen;
    }

    /** It takes over one hold on its result. Returns the link of its first member, which has this row. All must then {@link #join}. */
    int add(JointRecord record, int firstRow) {

        int handle = freeHandles.isEmpty() ? ++lastHandle : freeHandles.popInt();
        if (handle >= chains.byHandle.length) {
            chains.byHandle = Arrays.copyOf(chains.byHandle, 2 * handle);
        }
        chains.byHandle[handle] = record;
        bytes += record.bytes();
        members += record.size();
        record.nextKept = rows.swapKept(firstRow, handle);
        return handle * MOST_MEMBERS;
    }

    void join(int link, int row, long sequence, long fingerprint) {
        if (frozen != null && sequence < rows.lowestNewOf(row)) {
            snapshots.beforeChange(namespace, workerOf(row));
        }
        chains.insert(link, row, sequence, fingerprint);
    }

    /** Whether the worker's call is certain to be new and in its turn. Any other is judged alone. */
    boolean isNew(int row, long sequence, long turn) {
        return turn >= rows.turnOf(row) && (sequence >= rows.lowestNewOf(row) || wasOvertaken(row, sequence));
    }

    /** Calls that a worker makes side by side come in any order. */
    private boolean wasOvertaken(int row, long sequence) {
        return sequence >= rows.floorOf(row)
                && !chains.mayHave(row, sequence)
                && !(rows.hasOwnRecords(row) && workerOf(row).findRecord(sequence, new CallRecord()));
    }

    /** Gives the worker records of its own in place of its joint ones from a number on. */
    void separate(int row, long from) {
        if (rows.linkOf(row) == NONE) {
            return;
        }
        NamedWorker worker = workerOf(row);
        snapshots.beforeChange(namespace, worker);
        for (CallRecord own : chains.recordsOf(row, from)) {
            own.addHolders(1, results);
            worker.addRecord(own);
        }
        table.reweigh(worker.key, worker);
        rows.setLink(
                row, chains.forEachLink(row, from, link -> chains.recordAt(link).separate(link % MOST_MEMBERS)));
        passOnKept(row);
    }

    /** The floor must be higher than the row's. */
    void raiseFloor(int row, long floor) {
        rows.setFloor(row, floor);
        passOnKept(row);
    }

    private void passOnKept(int row) {
        for (int handle = rows.swapKept(row, NONE), next; handle != NONE; handle = next) {
            JointRecord record = chains.recordAt(handle * MOST_MEMBERS);
            next = record.nextKept;
            while (record.keeper < record.size() && !chains.isNeededBy(record, record.keeper)) {
                record.keeper++;
            }
            if (record.keeper < record.size()) {
                record.nextKept = rows.swapKept(record.rowOf(record.keeper), handle);
            } else {
                chains.byHandle[handle] = null;
                freeHandles.push(handle);
                bytes -= record.bytes();
                members -= record.size();
                long resultBytes = results.bytes();
                record.first.addHolders(-1, results);
                if (record.isFrozen) {
                    snapshots.keep(record.bytes() + resultBytes - results.bytes());
                }
            }
        }
    }

    void separateAll() {
        if (members > 0) {
            separateEach(_ -> true);
        }
    }

    private void separateEach(Predicate<JointRecord> wanted) {
        for (JointRecord record : chains.byHandle) {
            if (record != null && wanted.test(record)) {
                while (record.keeper < record.size()) {
                    separate(record.rowOf(record.keeper), 0);
                }
            }
        }
    }

    /** A few workers that save no checkpoints must not keep the whole fleet's records. */
    private boolean isSparse(JointRecord record) {
        int wanted = record.size() / SPARSE_ONE_IN;
        for (int member = record.keeper; member < record.size() && wanted > 0; member++) {
            wanted -= chains.isNeededBy(record, member) ? 1 : 0;
        }
        return wanted > 0;
    }
}
