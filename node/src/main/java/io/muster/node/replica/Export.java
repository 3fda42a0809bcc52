package io.muster.node.replica;

import io.muster.protocol.MalformedException;
import io.muster.storage.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds a few of a snapshot's {@link SnapshotSlices} for a backup command to fetch. */
final class Export extends SnapshotJob {
    private static final int HELD_BYTES = 2 * SnapshotSlices.SLICE_BYTES;
    /** It takes memory or disk meanwhile, so a command that has died is not waited for. */
    private static final long GIVE_UP_MILLIS = 10_000;

    final long backup;
    private final NodeView view;
    private final Deque<byte[]> slices = new ArrayDeque<>();
    private boolean pastHeader;
    private long taken;
    private long heldBytes;
    private long fetchedAt;
    private boolean delivered;
    private Store.@Nullable Spool spool;
    private long spooledSlices;
    private boolean readsSpool;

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
        readSpool();
        delivered = isDrained() && slices.isEmpty() && spooledSlices == 0;
        List<byte[]> next = new ArrayList<>();
        long bytes = 0;
        for (Iterator<byte[]> held = slices.iterator(); held.hasNext() && bytes < SnapshotSlices.SLICE_BYTES; ) {
            next.add(held.next());
            bytes += next.getLast().length;
        }
        return delivered ? null : next;
    }

    /** Sends the rest through the disk, so that the snapshot can end however slowly it is fetched. */
    void spoolTo(Store store) {
        if (spool == null && !isDrained()) {
            spool = store.beginSpool();
        }
    }

    boolean hasSpool() {
        return spool != null;
    }

    private void readSpool() {
        if (spool != null && spooledSlices > 0 && !readsSpool && heldBytes < HELD_BYTES) {
            readsSpool = true;
            spool.take(slice -> {
                readsSpool = false;
                spooledSlices--;
                hold(slice);
                readSpool();
            });
        }
    }

    private void hold(byte[] slice) {
        slices.add(slice);
        heldBytes += slice.length;
    }

    @Override
    boolean hasRoom() {
        return spool == null ? heldBytes < HELD_BYTES : spool.backlogBytes() < HELD_BYTES;
    }

    @Override
    void write(byte[] chunk) {
        for (byte[] slice : pastHeader ? SnapshotSlices.of(chunk) : List.<byte[]>of()) {
            if (spool == null) {
                hold(slice);
            } else {
                spool.add(slice);
                spooledSlices++;
            }
        }
        readSpool();
        pastHeader = true; // The first chunk is the replica's place in its log, which means nothing elsewhere.
    }

    @Override
    void end(long digest) {}

    @Override
    boolean isOver() {
        boolean over = delivered || view.now() - fetchedAt > GIVE_UP_MILLIS;
        if (over) {
            cancel();
        }
        return over;
    }

    @Override
    void cancel() {
        super.cancel();
        if (spool != null) {
            spool.delete();
        }
    }
}
