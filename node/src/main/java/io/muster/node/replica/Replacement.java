package io.muster.node.replica;

import io.muster.storage.Store;
import io.muster.storage.disk.FileNames;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces an outvoted replica by an empty one, which its peers refill. It may be the only right one, so its state is first
 * written where {@code salvage} finds it. That comes from memory, since its files might replay to another state.
 */
final class Replacement {
    private static final Logger LOG = LoggerFactory.getLogger(Replacement.class);

    /** A bug that strikes at every audit must not fill the disk. */
    private static final int MOST_COPIES_OF_GROUP = 3;

    private final ReplicaServices services;
    private final Replicas groups;
    private final GroupReplica group;

    private boolean begun;
    private boolean needsCopy;
    private @Nullable Copying copying;

    Replacement(ReplicaServices services, Replicas groups, GroupReplica group) {
        this.services = services;
        this.groups = groups;
        this.group = group;
    }

    boolean hasBegun() {
        return begun;
    }

    /** @param silent whether the replica has answered nothing since it came to differ, so that it can go without a copy */
    void begin(boolean silent) {
        if (begun) {
            return;
        }
        needsCopy = hasRoomForCopy();
        begun = needsCopy || silent;
        if (!begun) {
            LOG.error(
                    "Group {}: this replica is outvoted, but stays until there is room to keep a copy of it", group.id);
        }
    }

    /** A copy that gave way to other work begins again. */
    void advance() {
        if (!begun || group.isBusy()) {
            return;
        }
        group.handOverToAnyFit();
        if (!needsCopy || (copying != null && copying.isOver())) {
            services.nodeThread().execute(this::discard);
        } else if (copying == null || groups.snapshots.jobOf(group) != copying) {
            groups.snapshots.start(group, () -> copying = new Copying(group, services.store()));
        }
    }

    private void discard() {
        if (!group.retired) {
            groups.lifecycle.discard(group.id, group.replica.term(), "its state differs from its peers'");
        }
    }

    private boolean hasRoomForCopy() {
        long copies = services.store().outvotedCopies().stream()
                .filter(name -> FileNames.outvotedGroup(name) == group.id)
                .count();
        return copies < MOST_COPIES_OF_GROUP
                && !services.condition().isDiskLow()
                && services.store().freeBytes() - services.settings().diskReserveBytes() > 2 * group.stateBytes();
    }

    private static final class Copying extends SnapshotJob {
        private final Store.SnapshotWriter writer;

        Copying(GroupReplica group, Store store) {
            super(group);
            writer = store.beginOutvotedCopy(group.id);
        }

        @Override
        boolean hasRoom() {
            return writer.backlogBytes() < Save.BACKLOG_BYTES;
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
            return writer.isFinished();
        }

        @Override
        void cancel() {
            super.cancel();
            writer.abandon();
        }
    }
}
