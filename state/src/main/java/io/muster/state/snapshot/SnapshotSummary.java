package io.muster.state.snapshot;

import io.muster.protocol.ByteReader;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;

/** Reads through one group's snapshot, to check its form and to tell what it covers. It keeps none of the data. */
public final class SnapshotSummary {
    private long objects;
    private final SnapshotParser reader =
            new SnapshotParser(new GroupNamespaces(new GroupClocks(1)), new SnapshotParser.Visitor() {
                @Override
                public void object(long generation, ByteReader type, byte[] name, long key) {
                    objects += Slots.ofKey(key) == Slots.DIRECTORY ? 0 : 1;
                }
            });

    /** Throws {@link io.muster.protocol.MalformedException} on bytes that are no snapshot. */
    public void add(byte[] chunk) {
        reader.add(chunk);
    }

    public int start() {
        return reader.start();
    }

    public int end() {
        return reader.end();
    }

    public boolean hasEnded() {
        return reader.hasEnded();
    }

    /** Not counting the system's own. */
    public long objects() {
        return objects;
    }
}
