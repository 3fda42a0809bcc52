package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.state.core.Slots;
import io.muster.state.table.SavedItem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a group knows of a named client that numbers all its calls in one series: its records, and whose turn it is. */
public final class NamedWorker extends NumberedClient {
    /** Every group starts each name at this turn, so that a first run need not tell any of them. */
    public static final long FIRST_TURN = 1;

    /** A call that has no record runs only if its turn is no lower. */
    private long turn = FIRST_TURN;

    // The rest counts only in the name's own group, which is that of its checkpoint.

    /** The last turn that a run was given, or 0 if none has begun. */
    public long drawn;

    /** The number of the checkpoint that an earlier release had left when the first run began, or 0. */
    public long inheritedFloor;

    /** Whether the name is kept for calls whose numbers their user chooses. */
    public boolean choosesNumbers;

    // Once it has come in a crowd, its row must follow its changes, and some of its records may be joint ones.
    private @Nullable JointRecords joint;
    private int row = WorkerRows.NONE;

    NamedWorker(byte[] name, ResultPool results) {
        super(CallHeader.NUMBERED, name, results);
        raiseFloor(1);
    }

    /** The slot of the name's own group. */
    public static int slotOf(byte[] name) {
        byte[] checkpoint = checkpointOf(name);
        return Slots.ofName(checkpoint, 0, checkpoint.length);
    }

    /** The turn of a name, which may be one that the group has not heard of. */
    public static long turnOf(@Nullable Client client) {
        return client instanceof NamedWorker worker ? worker.turn : FIRST_TURN;
    }

    public SavedTurns turns() {
        return new SavedTurns(turn, drawn, inheritedFloor, choosesNumbers);
    }

    /** Takes in what a snapshot or another group knew. */
    public void merge(SavedTurns other) {
        raiseTurn(other.turn());
        drawn = Math.max(drawn, other.drawn());
        inheritedFloor = Math.max(inheritedFloor, other.inheritedFloor());
        choosesNumbers |= other.choosesNumbers();
    }

    public void raiseTurn(long newTurn) {
        turn = Math.max(turn, newTurn);
        updateRow();
    }

    /** Its row, which is made if need be. */
    int rowAmong(JointRecords records) {
        if (joint == null) {
            joint = records;
            row = records.addRow(this);
            records.rows.setFloor(row, floor);
            updateRow();
        }
        return row;
    }

    private void updateRow() {
        if (joint != null) {
            joint.rows.update(row, lowestNew(), turn, count > 0);
        }
    }

    @Override
    public void addRecord(CallRecord record) {
        super.addRecord(record);
        updateRow();
    }

    @Override
    public void raiseFloor(long newFloor) {
        if (newFloor > floor()) {
            super.raiseFloor(newFloor);
            if (joint != null) {
                joint.raiseFloor(row, newFloor);
                updateRow();
            }
        }
    }

    @Override
    public long floor() {
        return joint == null ? floor : joint.rows.floorOf(row);
    }

    @Override
    public boolean findRecord(long sequence, CallRecord found) {
        if (joint != null && joint.chains.mayHave(row, sequence)) {
            joint.separate(row, sequence);
        }
        return super.findRecord(sequence, found);
    }

    @Override
    public int recordCount() {
        if (joint != null) {
            joint.separate(row, 0);
        }
        return count;
    }

    @Override
    public long countFrom(long sequence, int fromSlot, int toSlot) {
        if (joint != null) {
            joint.separate(row, sequence);
        }
        return super.countFrom(sequence, fromSlot, toSlot);
    }

    @Override
    public long touch(int depth) {
        return super.touch(depth) + (joint == null ? 0 : joint.rows.lowestNewOf(row));
    }

    @Override
    public SavedItem save(long namespace) {
        JointChains chains = joint == null ? null : joint.asOfSnapshot();
        return chains == null || !chains.rows.has(row)
                ? new SavedClient(namespace, this, floor, copyRecords(List.of()), results::get)
                : new SavedClient(
                        namespace,
                        this,
                        chains.rows.floorOf(row),
                        copyRecords(chains.recordsOf(row, 0)),
                        chains.results);
    }

    @Override
    void onRemoved() {
        if (joint != null) {
            joint.rows.retire(row);
        }
    }

    @Override
    boolean isBlank() {
        return floor() == 1 && recordCount() == 0 && turns().equals(SavedTurns.NONE);
    }

    @Override
    Client copyWithoutCalls(ResultPool pool) {
        NamedWorker copy = (NamedWorker) super.copyWithoutCalls(pool);
        copy.merge(turns());
        return copy;
    }
}
