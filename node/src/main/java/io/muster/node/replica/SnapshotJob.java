package io.muster.node.replica;

import io.muster.node.entry.LazyState;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;

/** Drains a snapshot of one group, a chunk at a time, into the disk, a peer or a digest. */
abstract class SnapshotJob {
    final GroupReplica group;
    final SnapshotHeader header;

    private final LazyState state;
    private final GroupState.Snapshot snapshot;
    private boolean begun;
    private boolean drained;
    private long lastOldValueBytes;

    SnapshotJob(GroupReplica group) {
        this.group = group;
        header = SnapshotHeader.of(group);
        state = group.lazyState();
        snapshot = state.get().freeze();
    }

    /** Whether the destination has room for another chunk. */
    abstract boolean hasRoom();

    abstract void write(byte[] chunk);

    abstract void end(long digest);

    /** Finishes what is left to do after the last chunk, or gives up. Returns whether the job is over. */
    abstract boolean isOver();

    boolean canStep() {
        return !drained && !state.isBusy() && hasRoom();
    }

    boolean isDrained() {
        return drained;
    }

    /** The heap that the job keeps alive beside the state. */
    long keptBytes() {
        return oldValueBytes();
    }

    final long oldValueBytes() {
        if (drained || !state.isBusy()) {
            lastOldValueBytes = drained ? 0 : snapshot().keptBytes();
        }
        return lastOldValueBytes;
    }

    void step() {
        byte[] chunk = begun ? snapshot().nextChunk() : header.encode();
        begun = true;
        if (chunk == null) {
            drained = true;
            end(snapshot.digest());
        } else if (chunk.length > 0) {
            write(chunk);
        }
    }

    void cancel() {
        if (!drained) {
            drained = true;
            snapshot().abandon();
        }
    }

    /** A snapshot is part of its state, which a follower may have left with another thread. */
    private GroupState.Snapshot snapshot() {
        state.get();
        return snapshot;
    }

    /** Takes the digest for an audit. */
    static final class Digest extends SnapshotJob {
        Digest(GroupReplica group) {
            super(group);
        }

        @Override
        boolean hasRoom() {
            return true;
        }

        @Override
        void write(byte[] chunk) {}

        @Override
        void end(long digest) {
            group.audit.onOwnDigest(header.position().index(), digest);
        }

        @Override
        boolean isOver() {
            return isDrained();
        }
    }

    /** Writes a snapshot to this node's disk. */
    static final class Save extends SnapshotJob {
        static final long BACKLOG_BYTES = 4 << 20;

        private final Store.SnapshotWriter writer;

        Save(GroupReplica group, Store store) {
            super(group);
            writer = store.beginSnapshot(group.id);
        }

        @Override
        boolean hasRoom() {
            return writer.backlogBytes() < BACKLOG_BYTES;
        }

        @Override
        void write(byte[] chunk) {
            writer.write(chunk);
        }

        @Override
        void end(long digest) {
            writer.finish();
        }

        @Override
        boolean isOver() {
            if (!isDrained() || !writer.isFinished()) {
                return false;
            }
            group.adopt(writer, header.position().index());
            return true;
        }

        @Override
        void cancel() {
            super.cancel();
            writer.abandon();
        }
    }
}
