package io.muster.state.api;

import io.muster.state.records.NamedWorker;

/** A named client that holds many records or long results. */
public record ResultHolder(long generation, byte[] name, long floor) {
    public int slotOfCheckpoint() {
        return NamedWorker.slotOf(name);
    }
}
