package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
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
    private static final long ASK_AGAIN_MILLIS = 5 * SnapshotUpload.STALL_MILLIS;

    final GroupReplica group;
    final long transfer;

    private final ReplicaServices services;
    private final int node;
    private final SnapshotHeader header;
    private final long announcedBytes;
    private final Store.SnapshotWriter writer;
    private final long begunAt;
    private @Nullable SnapshotReader reader;
    private boolean fits;
    private long received;
    private long acked;
    private long heardAt;
    private long ackedAt;
    private boolean complete;

    /** What a snapshot's first chunk says. {@code stateBytes} is what the state takes on the sender's heap. */
    record Announcement(int node, long transfer, SnapshotHeader header, long stateBytes) {}

    /** The other downloads hold {@code doubledBytes} in both an old and a new state. */
    SnapshotDownload(GroupReplica group, Announcement announcement, long doubledBytes, ReplicaServices services) {
        this.group = group;
        this.services = services;
        node = announcement.node();
        transfer = announcement.transfer();
        header = announcement.header();
        announcedBytes = announcement.stateBytes();
        writer = services.store().beginSnapshot(group.id);
        begunAt = services.clock().now();
        long bearable = services.memory().bearableBytes();
        fits = announcedBytes - group.stateBytes() <= Math.max(0, bearable);
        if (!fits) {
            warnOfSize();
        } else if (announcedBytes + doubledBytes <= bearable / 2 || group.stateBytes() == 0) {
            reader = new SnapshotReader(services.states());
        }
        services.memory().onExpected(growthBytes());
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

    long doubledBytes() {
        return reader == null ? 0 : Math.min(announcedBytes, group.stateBytes());
    }

    void onChunk(long number, byte[] chunk) {
        if (number != received || complete || !fits) {
            return;
        }
        received++;
        heardAt = services.clock().now();
        if (chunk.length == 0) {
            complete = true;
            writer.finish();
            return;
        }
        writer.write(chunk);
        if (reader != null) {
            reader.add(chunk);
            // The same values can take more on this heap than on the sender's.
            if (reader.bytes() > Math.max(announcedBytes, group.stateBytes())
                    && services.memory().isOverfull()) {
                reader = null;
                fits = false;
                warnOfSize();
            }
        }
    }

    /** Acknowledges, installs or gives up. Returns whether the download is over. */
    boolean isOver(Snapshots snapshots) {
        long now = services.clock().now();
        boolean backlogged = writer.backlogBytes() >= SnapshotJob.Save.BACKLOG_BYTES;
        if (backlogged || complete || (!fits && now - begunAt < ASK_AGAIN_MILLIS)) {
            heardAt = now; // The sender is waiting for this node.
        }
        if (complete) {
            group.applySplitsOf(header.membership());
        }
        // An old snapshot that arrives after newer entries must not undo them.
        if (!group.replica.wantsSnapshot(header.position()) || now - heardAt > SnapshotUpload.STALL_MILLIS) {
            cancel();
            return true;
        }
        if (complete && writer.isFinished() && !group.isPinned()) {
            snapshots.cancel(group);
            group.install(writer, header, this::newState);
            acknowledge(ALL_TAKEN);
            return true;
        }
        if ((received > acked && !backlogged) || now - ackedAt > SnapshotUpload.STALL_MILLIS / 4) {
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
            reader = new SnapshotReader(services.states());
            writer.readBack(reader::add);
        }
        return reader.finish();
    }

    private void warnOfSize() {
        LOG.warn(
                "Group {}: this node's heap has no room for its {} MiB, so it stays behind until data is deleted",
                group.id,
                announcedBytes >> 20);
    }

    private void acknowledge(long chunks) {
        acked = chunks;
        ackedAt = services.clock().now();
        acknowledge(services.peers(), node, group.id, transfer, chunks);
    }
}
