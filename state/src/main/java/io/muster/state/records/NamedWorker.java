package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.state.core.Slots;
import org.jspecify.annotations.Nullable;

/** What a group knows of a named client that numbers all its calls in one series: its records, and whose turn it is. */
public final class NamedWorker extends NumberedClient {
    /** Every group starts each name at this turn, so that a first run need not tell any of them. */
    public static final long FIRST_TURN = 1;

    /** A call that has no record runs only if its turn is no lower. */
    public long turn = FIRST_TURN;

    // The rest counts only in the name's own group, which is that of its checkpoint.

    /** The last turn that a run was given, or 0 if none has begun. */
    public long drawn;

    /** The number of the checkpoint that an earlier release had left when the first run began, or 0. */
    public long inheritedFloor;

    /** Whether the name is kept for calls whose numbers their user chooses. */
    public boolean choosesNumbers;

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
        turn = Math.max(turn, other.turn());
        drawn = Math.max(drawn, other.drawn());
        inheritedFloor = Math.max(inheritedFloor, other.inheritedFloor());
        choosesNumbers |= other.choosesNumbers();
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
