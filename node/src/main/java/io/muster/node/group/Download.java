package io.muster.node.group;

import io.muster.node.Lane;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.storage.Store;

/** Receives a peer's snapshot into a new state and a file, and installs it once the file is durable. */
final class Download {
    static final long ALL_TAKEN = Long.MAX_VALUE;

    final Group group;
    final long transfer;

    private final Services services;
    private final int node;
    private final SnapshotReader reader;
    private final Store.SnapshotWriter writer;
    private long received;
    private long acked;
    private long heardAt;
    private long ackedAt;
    private boolean complete;

    Download(Group group, int node, long transfer, Services services) {
        this.group = group;
        this.node = node;
        this.transfer = transfer;
        this.services = services;
        reader = new SnapshotReader(services.states());
        writer = services.store().beginSnapshot(group.id);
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

    void onChunk(long number, byte[] chunk) {
        if (number != received || complete) {
            return;
        }
        received++;
        heardAt = services.clock().now();
        if (chunk.length == 0) {
            complete = true;
            writer.finish();
        } else {
            reader.add(chunk);
            writer.write(chunk);
        }
    }

    /** Acknowledges, installs or gives up. Returns whether the download is over. */
    boolean isOver(Snapshots snapshots) {
        long now = services.clock().now();
        boolean backlogged = writer.backlogBytes() >= ImageJob.Save.BACKLOG_BYTES;
        if (backlogged || complete) {
            heardAt = now; // The sender is waiting for this node.
        }
        if (complete) {
            group.applySplitsOf(reader.header().membership());
        }
        // An old snapshot that arrives after newer entries must not undo them (R5).
        if (!group.replica.wantsSnapshot(reader.header().position()) || now - heardAt > Upload.STALL_MILLIS) {
            cancel();
            return true;
        }
        if (complete && writer.isFinished() && !group.isPinned()) {
            snapshots.cancel(group);
            group.install(writer, reader.header(), reader.finish());
            acknowledge(ALL_TAKEN);
            return true;
        }
        if ((received > acked && !backlogged) || now - ackedAt > Upload.STALL_MILLIS / 4) {
            acknowledge(backlogged ? acked : received);
        }
        return false;
    }

    void cancel() {
        writer.abandon();
        acknowledge(ALL_TAKEN);
    }

    private void acknowledge(long chunks) {
        acked = chunks;
        ackedAt = services.clock().now();
        acknowledge(services.peers(), node, group.id, transfer, chunks);
    }
}
