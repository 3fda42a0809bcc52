package io.muster.node.group;

import io.muster.state.GroupState;
import io.muster.storage.Store;

/** Drains an image of one group, a chunk at a time, into the disk, a peer or a digest. */
abstract class ImageJob {
    final Group group;
    final SnapshotHeader header;

    private final LazyState state;
    private final GroupState.Image image;
    private boolean begun;
    private boolean drained;
    private long lastOldValueBytes;

    ImageJob(Group group) {
        this.group = group;
        header = SnapshotHeader.of(group);
        state = group.lazyState();
        image = state.get().freeze();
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
            lastOldValueBytes = drained ? 0 : image().keptBytes();
        }
        return lastOldValueBytes;
    }

    void step() {
        byte[] chunk = begun ? image().nextChunk() : header.encode();
        begun = true;
        if (chunk == null) {
            drained = true;
            end(image.digest());
        } else if (chunk.length > 0) {
            write(chunk);
        }
    }

    void cancel() {
        if (!drained) {
            drained = true;
            image().abandon();
        }
    }

    /** An image is part of its state, which a backup may have left with another thread. */
    private GroupState.Image image() {
        state.get();
        return image;
    }

    /** Takes the digest for an audit. */
    static final class Digest extends ImageJob {
        Digest(Group group) {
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
    static final class Save extends ImageJob {
        static final long BACKLOG_BYTES = 4 << 20;

        private final Store.SnapshotWriter writer;

        Save(Group group, Store store) {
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
