package io.muster.node.entry;

import io.muster.node.wire.Envelopes;
import io.muster.protocol.MalformedException;
import io.muster.state.core.Room;

/** A list's later members take only a few bytes of the log, but each may add as much as the first without being charged. */
public final class ListGrowth {
    private ListGrowth() {}

    /** The most that they can add. It reads no rows. */
    public static long of(Commands.Calls calls) {
        long bytes = 0;
        try {
            for (Envelopes run = new Envelopes().wrap(calls.envelopes()); run.next(); ) {
                bytes += Room.prepaidFor(run.callLength()) * run.skipRows();
            }
        } catch (MalformedException _) {
            // The rest of the run is never applied.
        }
        return bytes;
    }
}
