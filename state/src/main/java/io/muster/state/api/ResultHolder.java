package io.muster.state.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteWriter;
import io.muster.state.core.Slots;

/** A named client that holds many records or long results. */
public record ResultHolder(long generation, byte[] name, long floor) {
    private static final byte[] CHECKPOINT_PREFIX = "$checkpoint/".getBytes(UTF_8);

    public int slotOfCheckpoint() {
        byte[] object = checkpointOf(name);
        return Slots.ofKey(Slots.keyOfName(object, 0, object.length));
    }

    public static byte[] checkpointOf(byte[] client) {
        return new ByteWriter().raw(CHECKPOINT_PREFIX).raw(client).toArray();
    }
}
