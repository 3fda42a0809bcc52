package io.muster.state.api;

import io.muster.state.records.NamedWorker;

/** A named client that holds many records or long results, or whose chosen numbers' claims may be freed. */
public record ResultHolder(long generation, byte[] name, long floor, boolean choosesNumbers) {
    public int slotOfCheckpoint() {
        return NamedWorker.slotOf(name);
    }
}
