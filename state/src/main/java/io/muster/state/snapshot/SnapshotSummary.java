package io.muster.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.RecordRuns;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.protocol.ByteReader;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import java.util.HashMap;
import java.util.Map;

/** Reads through one group's snapshot, to check its form and to tell what it covers. It keeps none of the data. */
public final class SnapshotSummary {
    private long objects;
    private boolean isCutUp;
    private long generationOfPart;
    private final Map<Long, Integer> largestItems = new HashMap<>();
    private final SnapshotParser reader =
            new SnapshotParser(new GroupNamespaces(new GroupClocks(1)), new SnapshotParser.Visitor() {
                @Override
                public void object(long generation, ByteReader type, byte[] name, long key) {
                    objects += Slots.ofKey(key) == Slots.DIRECTORY ? 0 : 1;
                    generationOfPart = generation;
                    isCutUp = new String(type.raw(type.remaining()), UTF_8).equals(LiveAllreduce.TYPE.name());
                }

                @Override
                public void part(ByteReader part) {
                    int itemBytes = part.remaining() - 2 * RecordRuns.PART_BYTES;
                    if (itemBytes > 0 && !isCutUp) {
                        largestItems.merge(generationOfPart, itemBytes, Math::max);
                    }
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

    /**
     * By generation, no more than the call that brought the longest item which a restore loads whole. Shorter ones may share
     * its part.
     */
    public Map<Long, Integer> largestItems() {
        return largestItems;
    }
}
