package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.status.Absence;
import io.muster.protocol.Payload;
import io.muster.protocol.PayloadWriter;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a peer's snapshot into a file, and installs it once the file is durable. The new state is built as the chunks
 * come if there is room for it beside the old one, and otherwise from the file, when the old one can be let go.
 */
final class SnapshotDownload {
    static final long ALL_TAKEN = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

    /** A snapshot that does not fit is asked for again after this long, since the group may have shrunk. */
    private static final long ASK_AGAIN_MILLIS = 5 * FollowerLag.STALL_MILLIS;

    /** Each download may have a window on its way, and as much waiting for the disk. */
    private static final long BUFFERED_BYTES = 2 * SnapshotJob.ToDisk.BACKLOG_BYTES;

    private static final int LEAST_AT_ONCE = 4;
    private static final long TURN_AGAIN_MILLIS = 250;

    final GroupReplica group;
    final long transfer;

    private final NodeView view;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final int node;
    private final long announcedBytes;
    private final Store.SnapshotWriter writer;
    private SnapshotHeader header;
    private @Nullable SnapshotReader reader;
    private boolean fits;
    private long refusedUntil;
    private long writtenBytes;

    /** The slices that have arrived of the next chunk. */
    private PayloadWriter partial = new PayloadWriter();

    private long received;
    private long acked;
    private long heardAt;
    private long ackedAt;
    private boolean complete;
    private boolean gapped;

    /** What a transfer's first slice says. {@code stateBytes} is what the state takes on the sender's heap. */
    record Announcement(int node, long transfer, SnapshotHeader header, long stateBytes) {}

    SnapshotDownload(
            GroupReplica group,
            Announcement announcement,
            List<SnapshotDownload> others,
            NodeView view,
            Store store,
            ReplicaOutbox outbox,
            NodeBudget budget) {
        this.group = group;
        this.view = view;
        this.outbox = outbox;
        this.budget = budget;
        node = announcement.node();
        transfer = announcement.transfer();
        header = announcement.header();
        announcedBytes = announcement.stateBytes();
        writer = store.beginSnapshot(group.id);
        heardAt = view.now();
        long bearable = budget.memory().bearableBytes();
        long growth = announcedBytes - group.stateBytes();
        long incoming =
                others.stream().mapToLong(SnapshotDownload::unwrittenBytes).sum();
        long atOnce = Math.max(LEAST_AT_ONCE, budget.memory().unappliedLimit() / BUFFERED_BYTES);
        if (growth - group.applier.pieces.bytes() > Math.max(0, bearable)) { // It replaces those pieces too.
            refuse(Absence.Cause.NO_HEAP_FOR_REFILL);
        } else if (!budget.condition().hasDiskFor(announcedBytes, growth, incoming)) {
            refuse(Absence.Cause.NO_DISK_FOR_REFILL);
        } else if (others.stream()
                        .filter(other -> other.fits && !other.complete)
                        .count()
                >= atOnce) {
            refusedUntil = heardAt + TURN_AGAIN_MILLIS;
        } else {
            fits = true;
            received = 1;
            group.lackedRoom = null;
            long doubledBytes =
                    others.stream().mapToLong(SnapshotDownload::doubledBytes).sum();
            if (announcedBytes + doubledBytes <= bearable / 2 || group.stateBytes() == 0) {
                reader = new SnapshotReader(view.states());
            }
        }
        budget.memory().onExpected(growthBytes());
    }

    static void acknowledge(Peers peers, int node, int group, long transfer, long chunks) {
        peers.begin(node, Lane.CONTROL, Topic.SNAPSHOT_ACK)
                .varint(group)
                .i64(transfer)
                .varint(chunks);
    }

    boolean isComplete() {
        return complete;
    }

    /** How much more the replica will hold once this is installed. */
    long growthBytes() {
        long newBytes = Math.max(announcedBytes, reader == null ? 0 : reader.bytes());
        return fits ? Math.max(0, newBytes - group.stateBytes()) : 0;
    }

    /** What it holds in both an old and a new state. */
    private long doubledBytes() {
        return reader == null ? 0 : Math.min(announcedBytes, group.stateBytes());
    }

    private long unwrittenBytes() {
        return fits ? Math.max(0, announcedBytes - writtenBytes) + writer.backlogBytes() : 0;
    }

    /** Any slice from the sender shows that its link works, and this download's may be waiting behind it. */
    void onHeard(int from) {
        if (from == node && fits && !gapped) {
            heardAt = view.now();
        }
    }

    void onSlice(long number, int chunkBytes, Payload slice) {
        gapped |= number > received;
        if (number != received || complete || !fits) {
            return;
        }
        if (partial.size() == 0 && !hasRoomForCopiesOf(chunkBytes)) {
            refuse(Absence.Cause.NO_HEAP_FOR_REFILL);
            return;
        }
        received++;
        if (partial.attach(slice).size() >= chunkBytes) {
            onChunk(partial.take().toArray());
        }
    }

    /** An item is one chunk however large it is, and a peer with a larger heap may hold one that this node would never take. */
    private boolean hasRoomForCopiesOf(int chunkBytes) {
        return chunkBytes <= view.settings().largestFrameBytes() + SnapshotJob.ToDisk.BACKLOG_BYTES
                || 2L * chunkBytes <= budget.memory().bearableBytes();
    }

    private void onChunk(byte[] chunk) {
        if (chunk.length == 0) {
            complete = true;
            writer.finish();
            return;
        }
        if (writtenBytes == 0) {
            header = SnapshotHeader.decode(chunk); // The announcement's lacks the pieces.
        }
        writtenBytes += chunk.length;
        if (writtenBytes > announcedBytes && !budget.condition().hasDiskFor(chunk.length, 0, writer.backlogBytes())) {
            refuse(Absence.Cause.NO_DISK_FOR_REFILL);
            return;
        }
        writer.write(chunk);
        if (reader != null) {
            reader.add(chunk);
            // The same values can take more on this heap than on the sender's.
            if (reader.bytes() > Math.max(announcedBytes, group.stateBytes())
                    && budget.memory().isOverfull()) {
                refuse(Absence.Cause.NO_HEAP_FOR_REFILL);
            }
        }
    }

    /** Acknowledges, installs or gives up. Returns whether the download is over. */
    boolean isOver(Snapshots snapshots) {
        long now = view.now();
        boolean backlogged = writer.backlogBytes() >= SnapshotJob.ToDisk.BACKLOG_BYTES;
        if (backlogged || complete || !fits) {
            heardAt = now; // The sender is waiting for this node.
        }
        if (group.replica.wantsSnapshot(header.position()) && !group.eras.leadTo(header.eras())) {
            group.audit.onOverruled();
        } else if (complete) {
            group.applySplitsOf(header.membership());
        }
        // An old snapshot that arrives after newer entries must not undo them.
        if (!group.replica.wantsSnapshot(header.position())
                || group.audit.isOverruled()
                || now - heardAt > FollowerLag.STALL_MILLIS
                || (!fits && now >= refusedUntil)) {
            cancel();
            return true;
        }
        if (complete && writer.isFinished() && !group.isPinned()) {
            snapshots.cancel(group);
            group.install(writer, header, this::newState);
            acknowledge(ALL_TAKEN);
            return true;
        }
        if ((received > acked && !backlogged) || now - ackedAt > FollowerLag.STALL_MILLIS / 4) {
            acknowledge(backlogged ? acked : received);
        }
        return false;
    }

    void cancel() {
        writer.abandon();
        acknowledge(ALL_TAKEN);
    }

    private GroupState newState() {
        if (reader == null) {
            reader = new SnapshotReader(view.states());
            writer.readBack(reader::add);
        }
        return reader.finish();
    }

    private void refuse(Absence.Cause cause) {
        fits = false;
        reader = null;
        partial = new PayloadWriter();
        refusedUntil = view.now() + ASK_AGAIN_MILLIS;
        group.lackedRoom = cause;
        LOG.warn(
                "Group {}: this node's {} has no room for its {} MiB, so it stays behind until data is deleted",
                group.id,
                cause == Absence.Cause.NO_HEAP_FOR_REFILL ? "heap" : "disk",
                announcedBytes >> 20);
    }

    private void acknowledge(long chunks) {
        acked = chunks;
        ackedAt = view.now();
        acknowledge(outbox.peers(), node, group.id, transfer, chunks);
    }
}
