package io.muster.state.api;

import io.muster.state.core.Slots;
import io.muster.state.records.Client;

/** A named client that holds many records or long results. */
public record ResultHolder(long generation, byte[] name, long floor) {
    public int slotOfCheckpoint() {
        byte[] object = Client.checkpointOf(name);
        return Slots.ofKey(Slots.keyOfName(object, 0, object.length));
    }
}
