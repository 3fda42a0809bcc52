package io.muster.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.RecordRuns;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.protocol.ByteReader;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;

/** Reads through one group's snapshot, to check its form and to tell what it covers. It keeps none of the data. */
public final class SnapshotSummary {
    private long objects;
    private boolean isCutUp;
    private int longestPartBytes;
    private final SnapshotParser reader =
            new SnapshotParser(new GroupNamespaces(new GroupClocks(1)), new SnapshotParser.Visitor() {
                @Override
                public void object(long generation, ByteReader type, byte[] name, long key) {
                    objects += Slots.ofKey(key) == Slots.DIRECTORY ? 0 : 1;
                    isCutUp = new String(type.raw(type.remaining()), UTF_8).equals(LiveAllreduce.TYPE.name());
                }

                @Override
                public void part(ByteReader part) {
                    longestPartBytes = Math.max(longestPartBytes, isCutUp ? 0 : part.remaining());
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

    /** The version that a cluster needs to restore it. */
    public int version() {
        return reader.version();
    }

    public boolean hasEnded() {
        return reader.hasEnded();
    }

    /** Not counting the system's own. */
    public long objects() {
        return objects;
    }

    /** No more than the call that brought the longest item which a restore loads whole. Shorter ones may share its part. */
    public int largestItemBytes() {
        return Math.max(0, longestPartBytes - 2 * RecordRuns.PART_BYTES);
    }
}
