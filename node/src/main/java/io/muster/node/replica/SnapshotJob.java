package io.muster.node.replica;

import io.muster.node.entry.LazyState;
import io.muster.replication.Log;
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
    private boolean spoilt;
    private long lastOldValueBytes;
    private long steppedAt;
    private boolean holdsThroughout;
    private boolean missedTurns;

    SnapshotJob(GroupReplica group) {
        this.group = group;
        Log log = group.replica.log();
        header = new SnapshotHeader(
                log.positionAt(group.appliedIndex()),
                log.membershipAt(group.appliedIndex()),
                group.eras.table(),
                group.applier.pieces.toList());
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
        return !drained && !state.isBusy() && hasRoom() && !spoilt;
    }

    /** Whether it has been seen to wait for slow calls since its last step, and need wait no longer. */
    final boolean mayCatchUp() {
        missedTurns |= state.isBusy();
        return missedTurns && canStep();
    }

    /** Whether a call has changed more than the snapshot could keep, so that it can never be finished. */
    boolean isSpoilt() {
        spoilt |= !drained && !state.isBusy() && snapshot().isSpoilt();
        return spoilt;
    }

    /** Whether it is getting on, and so needed that its group's changes should wait for it. */
    boolean isWorthHoldingFor(long now) {
        return false;
    }

    final boolean isDiskTaking(long now) {
        return hasRoom() || now - steppedAt <= FollowerLag.STALL_MILLIS;
    }

    final void holdGroup(boolean wanted) {
        if ((wanted || holdsThroughout) && !drained) {
            group.holder = this;
        } else {
            releaseGroup();
        }
    }

    final void holdGroupThroughout() {
        holdsThroughout = true;
        holdGroup(true);
    }

    final boolean holdsGroup() {
        return equals(group.holder);
    }

    final void releaseGroup() {
        if (holdsGroup()) {
            group.holder = null;
        }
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

    void step(long now) {
        if (isSpoilt()) {
            return;
        }
        steppedAt = now;
        missedTurns = false;
        byte[] chunk = begun ? snapshot().nextChunk() : header.encode();
        begun = true;
        if (chunk == null) {
            drained = true;
            group.needsHeldSnapshot &= !holdsThroughout;
            releaseGroup();
            end(snapshot.digest());
        } else if (chunk.length > 0) {
            write(chunk);
        }
    }

    void cancel() {
        if (!drained) {
            drained = true;
            releaseGroup();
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

    /** Makes the snapshot that a restart loads. */
    static final class Save extends ToDisk {
        private final long stateBytes = group.stateBytes();

        Save(GroupReplica group, Store store) {
            super(group, store.beginSnapshot(group.id));
        }

        @Override
        void onDurable(Store.SnapshotWriter file) {
            group.adopt(file, header.position().index(), stateBytes);
        }
    }

    /** Keeps the state of an outvoted replica. That comes from memory, since its files might replay to another state. */
    static final class OutvotedCopy extends ToDisk {
        OutvotedCopy(GroupReplica group, Store store) {
            super(group, store.beginOutvotedCopy(group.id));
        }

        @Override
        void onDurable(Store.SnapshotWriter file) {
            group.audit.onCopied();
        }
    }

    abstract static class ToDisk extends SnapshotJob {
        static final long BACKLOG_BYTES = 4 << 20;

        private final Store.SnapshotWriter writer;

        ToDisk(GroupReplica group, Store.SnapshotWriter writer) {
            super(group);
            this.writer = writer;
        }

        abstract void onDurable(Store.SnapshotWriter file);

        @Override
        boolean hasRoom() {
            return writer.backlogBytes() < BACKLOG_BYTES;
        }

        @Override
        boolean isWorthHoldingFor(long now) {
            return isDiskTaking(now);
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
            onDurable(writer);
            return true;
        }

        @Override
        void cancel() {
            super.cancel();
            writer.abandon();
        }
    }
}
