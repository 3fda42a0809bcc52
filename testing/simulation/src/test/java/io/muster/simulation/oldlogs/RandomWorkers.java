package io.muster.simulation.oldlogs;

import io.muster.protocol.ByteWriter;
import io.muster.simulation.oldlogs.RandomOperations.Operation;

/** A few named workers that are run again and again. */
interface RandomWorkers {
    /** A call that a node makes on some worker's behalf. */
    Operation ofNode();

    /** Writes some worker's next call, and returns its operation. */
    Operation writeNext(ByteWriter out);
}
