package io.muster.node.flow;

import io.muster.storage.Store;

/** Times the log's syncs by the node's clock, so that a pause of the process is not held against the disk. */
public final class SyncTimer {
    private final Store store;
    private long lastSynced;
    /** When the sync that is under way began, or 0. */
    private long waitingSince;

    private long count;
    private long totalMillis;
    private long longestMillis;

    SyncTimer(Store store) {
        this.store = store;
    }

    /** Returns for how long the sync that is under way has lasted. */
    public long look(long now) {
        long synced = store.synced();
        long waited = waitingSince == 0 ? 0 : now - waitingSince;
        longestMillis = Math.max(longestMillis, waited);
        if (waitingSince != 0 && synced == lastSynced) {
            return waited;
        }
        count += synced == lastSynced ? 0 : 1;
        totalMillis += waited;
        lastSynced = synced;
        waitingSince = store.written() > synced ? now : 0;
        return 0;
    }

    public long count() {
        return count;
    }

    public long totalMillis() {
        return totalMillis;
    }

    /** Since this was last asked, with the sync that is under way. */
    public long takeLongestMillis() {
        long longest = longestMillis;
        longestMillis = 0;
        return longest;
    }
}
