package io.muster.node.group;

import io.muster.storage.Store;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the next group to snapshot, so that the disk and the time to restart stay in proportion to the state. */
final class SavePolicy {
    /** A node that has written nothing for this long tidies up, which gives back a dropped namespace's disk. */
    private static final long QUIET_MILLIS = 3000;

    private final Services services;
    private final Groups groups;
    private long lastApplied;
    private long changedAt;
    private long rolledAt;

    SavePolicy(Services services, Groups groups) {
        this.services = services;
        this.groups = groups;
    }

    @Nullable
    Group next(Predicate<Group> isFree) {
        Store store = services.store();
        long slack = services.settings().snapshotAfterBytes() / 512;
        long snapshotBytes = 0;
        long applied = 0;
        for (Group group : groups.all()) {
            boolean shrunk = store.snapshotBytes(group.id) > 2 * group.stateBytes() + slack
                    && group.appliedIndex() > group.savedIndex();
            if ((group.host.base() == GroupRecord.Base.SPLIT || shrunk) && canSave(group, isFree)) {
                return group;
            }
            snapshotBytes += store.snapshotBytes(group.id);
            applied += group.appliedIndex();
        }
        long now = services.clock().now();
        if (applied != lastApplied) {
            lastApplied = applied;
            changedAt = now;
        }
        boolean tidy = now - changedAt >= QUIET_MILLIS || services.condition().isDiskLow();
        long limit = tidy
                ? Math.max(8 * slack, snapshotBytes / 2)
                : Math.max(services.settings().snapshotAfterBytes(), 2 * snapshotBytes);
        if (services.condition().isDiskLow()) {
            // Calls that add no data are still logged, and only the reserve is left for them.
            limit = Math.min(limit, services.settings().diskReserveBytes() / 4);
        }
        if (store.logBytes() <= limit) {
            return null;
        }
        if (tidy && rolledAt < changedAt && now - rolledAt >= QUIET_MILLIS) {
            rolledAt = now;
            store.rollLog();
        }
        for (int id : store.groupsPinningLog()) { // A quiet group must not hold the shared log for ever (D8).
            Group group = groups.find(id);
            if (group != null && group.appliedIndex() > group.savedIndex() && canSave(group, isFree)) {
                return group;
            }
        }
        return null;
    }

    private static boolean canSave(Group group, Predicate<Group> isFree) {
        return group.hasState() && !group.isPinned() && isFree.test(group);
    }
}
