package io.muster.node.replica;

import io.muster.node.entry.LazyState;
import io.muster.node.env.NodeClock;
import io.muster.replication.Log;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Drains a snapshot of one group, a chunk at a time, into the disk, a peer or a digest. */
abstract class SnapshotJob {
    /** What the other thread makes at once: enough to be worth waking it for. */
    private static final int CHUNKS_IN_ORDER = 16;

    private static final int BYTES_IN_ORDER = 1 << 20;

    final GroupReplica group;
    final SnapshotHeader header;

    private final LazyState state;
    private final GroupState.Snapshot snapshot;

    /** The chunks that the other thread is making, or has made. */
    private @Nullable CompletableFuture<Encoded> ordered;

    private boolean begun;
    private boolean drained;
    private volatile boolean spoilt;
    private long lastOldValueBytes;
    private long steppedAt;
    private boolean holdsThroughout;
    private boolean missedTurns;

    private record Encoded(List<byte[]> chunks, boolean isLast, long nanos) {}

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
        return !drained && !state.isBusy() && hasRoom() && !spoilt && (ordered == null || ordered.isDone());
    }

    /** Whether it has been seen to wait for slow calls since its last step, and need wait no longer. */
    final boolean mayCatchUp() {
        missedTurns |= state.isBusy();
        return missedTurns && canStep();
    }

    /** Whether a call has changed more than the snapshot could keep, so that it can never be finished. */
    boolean isSpoilt() {
        if (!drained && !state.isBusy() && snapshot().isSpoilt()) {
            spoilt = true;
        }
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

    /** Whether asking what it keeps would have the node thread wait for the other thread. */
    final boolean isAway() {
        return !drained && state.isAway() && !state.isBusy();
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

    /**
     * Writes some more of the snapshot, and returns the nanoseconds that it took to make. Nobody waits for a follower's
     * state, so unless there is a hurry, its chunks are ordered from the thread that applies its calls.
     */
    long step(NodeClock clock, boolean hurried) {
        steppedAt = clock.now();
        missedTurns = false;
        if (!begun) {
            begun = true;
            write(header.encode());
            return 0;
        } else if (ordered == null && !hurried && !group.isPrimary()) {
            ordered = CompletableFuture.supplyAsync(() -> encode(CHUNKS_IN_ORDER, clock), state::lend);
            return 0;
        } else if (ordered == null && isSpoilt()) {
            return 0;
        }
        Encoded encoded = ordered == null ? encode(1, clock) : ordered.join();
        ordered = null;
        encoded.chunks.stream().filter(chunk -> chunk.length > 0).forEach(this::write);
        if (encoded.isLast) {
            drained = true;
            group.needsHeldSnapshot &= !holdsThroughout;
            releaseGroup();
            end(snapshot.digest());
        }
        return encoded.nanos;
    }

    /** For whichever thread has the state. */
    private Encoded encode(int mostChunks, NodeClock clock) {
        long start = clock.nanos();
        List<byte[]> chunks = new ArrayList<>();
        for (long bytes = 0; chunks.size() < mostChunks && bytes < BYTES_IN_ORDER; ) {
            spoilt = snapshot.isSpoilt();
            byte[] chunk = spoilt ? null : snapshot.nextChunk();
            if (chunk == null) {
                return new Encoded(chunks, !spoilt, clock.nanos() - start);
            }
            chunks.add(chunk);
            bytes += chunk.length;
        }
        return new Encoded(chunks, false, clock.nanos() - start);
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
        private final int version = group.lazyState().version();
        private final long replayNanos = group.lazyState().replayNanos();

        Save(GroupReplica group, Store store) {
            super(group, store.beginSnapshot(group.id));
        }

        @Override
        void onDurable(Store.SnapshotWriter file) {
            group.adopt(file, header.position().index(), stateBytes, version);
            group.lazyState().onSaved(replayNanos);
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
