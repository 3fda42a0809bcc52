package io.muster.node.replica;

import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds a few of a snapshot's {@link SnapshotSlices} for a backup command to fetch. */
final class Export extends SnapshotJob {
    private static final int HELD_BYTES = 2 * SnapshotSlices.SLICE_BYTES;
    /** The group saves no snapshot meanwhile, so a command that has died is not waited for. */
    private static final long GIVE_UP_MILLIS = 10_000;

    final long backup;
    private final NodeView view;
    private final Deque<byte[]> slices = new ArrayDeque<>();
    private boolean pastHeader;
    private long taken;
    private long heldBytes;
    private long fetchedAt;
    private boolean delivered;

    Export(GroupReplica group, long backup, NodeView view) {
        super(group);
        this.backup = backup;
        this.view = view;
        fetchedAt = view.now();
    }

    /** Some slices after the first {@code count}: none if they aren't ready, and null after the last. */
    @Nullable
    List<byte[]> fetch(long count) {
        fetchedAt = view.now();
        for (; taken < count && !slices.isEmpty(); taken++) {
            heldBytes -= slices.remove().length;
        }
        if (taken != count) {
            throw new MalformedException("the next slice is " + taken + ", not " + count);
        }
        delivered = isDrained() && slices.isEmpty();
        List<byte[]> next = new ArrayList<>();
        long bytes = 0;
        for (Iterator<byte[]> held = slices.iterator(); held.hasNext() && bytes < SnapshotSlices.SLICE_BYTES; ) {
            next.add(held.next());
            bytes += next.getLast().length;
        }
        return delivered ? null : next;
    }

    @Override
    boolean hasRoom() {
        return heldBytes < HELD_BYTES;
    }

    @Override
    void write(byte[] chunk) {
        for (byte[] slice : pastHeader ? SnapshotSlices.of(chunk) : List.<byte[]>of()) {
            slices.add(slice);
            heldBytes += slice.length;
        }
        pastHeader = true; // The first chunk is the replica's place in its log, which means nothing elsewhere.
    }

    @Override
    void end(long digest) {}

    @Override
    boolean isOver() {
        boolean forsaken = view.now() - fetchedAt > GIVE_UP_MILLIS;
        if (forsaken) {
            cancel();
        }
        return delivered || forsaken;
    }
}
