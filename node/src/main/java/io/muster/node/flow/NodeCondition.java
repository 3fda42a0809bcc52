package io.muster.node.flow;

import io.muster.node.env.NodeSettings;
import io.muster.storage.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether this node is fit to lead, and whether it has room to grow. */
public final class NodeCondition {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCondition.class);

    /** A low disk still takes a snapshot that adds this little, such as the directory's. */
    private static final int SLIGHT_GROWTHS_PER_RESERVE = 1024;

    /** The log is trimmed by whole segments. */
    private static final int SEGMENTS_PER_LOG = 16;

    public final SyncTimer syncs;
    private final Store store;
    private final NodeSettings settings;
    private boolean stalled;
    private boolean stopping;
    private boolean catchingUp;
    private boolean diskLow;
    private boolean full;
    private volatile long stateBytes;
    private volatile long leftByRounds;
    private long freeDiskBytes = Long.MAX_VALUE;
    private long unsavedBytes;
    private long largestSnapshot;
    private volatile long largestCallBytes = Long.MAX_VALUE;
    private volatile long largestAttemptBytes = Long.MAX_VALUE;

    public NodeCondition(Store store, NodeSettings settings) {
        this.store = store;
        this.settings = settings;
        syncs = new SyncTimer(store);
    }

    public void stop() {
        stopping = true;
    }

    public boolean isStopping() {
        return stopping;
    }

    public void setCatchingUp(boolean value) {
        catchingUp = value;
    }

    public boolean isCatchingUp() {
        return catchingUp;
    }

    /** Any thread may ask. */
    public long largestCallBytes() {
        return largestCallBytes;
    }

    /** Whether an allreduce's contribution fits, though it may be longer than another call could be. Any thread may ask. */
    public boolean takesContributionOf(long length) {
        long overlooked = Math.min(leftByRounds, RoundLeftovers.mostFor(length));
        return length <= settings.largestCallBeside(Math.max(0, stateBytes - overlooked));
    }

    long leftByRounds() {
        return leftByRounds;
    }

    public long largestAttemptBytes() {
        return largestAttemptBytes;
    }

    public boolean isDiskLow() {
        return diskLow;
    }

    public long stateBytes() {
        return stateBytes;
    }

    /** A primary whose disk hangs would stall every group that it leads, with no election. */
    public boolean isFitToLead() {
        return !stalled && !stopping;
    }

    public boolean isDiskStalled() {
        return stalled;
    }

    /** What the disk could still take of its peers' data. It leaves most of the reserve, which the log needs. */
    public long bearableDiskBytes() {
        return freeDiskBytes - settings.diskReserveBytes() / 4 * 3 - unsavedBytes - largestSnapshot;
    }

    /** About how much {@link #hasDiskFor} would take in new replicas. */
    public long diskRoomForReplicas() {
        long reserve = settings.diskReserveBytes();
        return freeDiskBytes <= reserve / 4 ? 0 : Math.max(reserve / SLIGHT_GROWTHS_PER_RESERVE, bearableDiskBytes());
    }

    /** Whether a copy of all the state could be written without making the disk low. */
    public boolean hasDiskToCopyState() {
        return freeDiskBytes - stateBytes >= settings.diskReserveBytes() + unsavedBytes + largestSnapshot;
    }

    public boolean isReserveNearlyGone() {
        return freeDiskBytes < settings.diskReserveBytes() / 4 + unsavedBytes + largestSnapshot;
    }

    /**
     * By how much the state could grow and still be saved. A byte takes two, as each snapshot is written beside the last.
     * Half of the reserve is left for the log, and a quarter for checkpoints, which may go past this.
     */
    long savableBytes() {
        long reserve = diskReserveBytes();
        long forLog = Math.max(0, reserve / 2 - store.logBytes());
        return (freeDiskBytes - forLog - reserve / 4 - unsavedBytes - largestSnapshot) / 2;
    }

    /** What the log could take at once, beside the next snapshots and the other calls that come before it is trimmed. */
    public long spareDiskBytes() {
        if (stalled) {
            return 0; // It trims no log, and its free space is old news.
        }
        long free = Math.max(0, freeDiskBytes - store.unsyncedBytes() - unsavedBytes - largestSnapshot);
        // With the log counted in, what is kept does not shrink as deletes are taken.
        long kept = Math.min(free / 2 + store.logBytes() / 2, settings.snapshotAfterBytes() / SEGMENTS_PER_LOG);
        return Math.max(0, free - kept);
    }

    /** The same where the log is the only way to catch up. No room is kept for snapshots that would not fit anyway. */
    public long lastResortDiskBytes() {
        long free = freeDiskBytes - store.unsyncedBytes();
        long forSnapshots = unsavedBytes + largestSnapshot;
        long kept = Math.max(forSnapshots <= free ? forSnapshots : 0, settings.diskReserveBytes() / 16);
        return Math.max(spareDiskBytes(), free - kept);
    }

    /** Another program may have left less than the whole reserve, and a node with little data can still do with that. */
    long diskReserveBytes() {
        long whole = settings.diskReserveBytes();
        return Math.min(whole, Math.min(whole, freeDiskBytes) + store.logBytes() + stateBytes);
    }

    /**
     * Whether a snapshot can be written now, and saved again later.
     *
     * @param growth by how much it is larger than the replica that it replaces
     * @param incoming what other snapshots have yet to write
     */
    public boolean hasDiskFor(long bytes, long growth, long incoming) {
        long lasting = growth + Math.max(0, bytes - largestSnapshot);
        return bytes + incoming <= freeDiskBytes - settings.diskReserveBytes() / 4
                && (growth <= settings.diskReserveBytes() / SLIGHT_GROWTHS_PER_RESERVE
                        || lasting + incoming <= bearableDiskBytes());
    }

    public void update(
            long now, long totalStateBytes, long keptTotalsBytes, long totalUnsavedBytes, long largestSnapshotBytes) {
        stalled = syncs.look(now) > settings.timing().electionMillis();
        stateBytes = totalStateBytes;
        leftByRounds = RoundLeftovers.beside(keptTotalsBytes);
        largestCallBytes = settings.largestCallBeside(stateBytes);
        largestAttemptBytes = settings.largestAttemptBeside(stateBytes);
        long forLog = Math.max(0, settings.diskReserveBytes() / 2 - store.logBytes());
        store.holdRoom(totalUnsavedBytes + largestSnapshotBytes + forLog, settings.diskReserveBytes() / 4);
        freeDiskBytes = store.freeBytes();
        unsavedBytes = totalUnsavedBytes;
        largestSnapshot = largestSnapshotBytes;
        diskLow = freeDiskBytes < settings.diskReserveBytes() + unsavedBytes + largestSnapshot;
        boolean nowFull = diskLow || stateBytes > settings.stateBytes();
        if (nowFull != full) {
            LOG.warn(
                    nowFull ? "Short of {}: refusing calls that add data" : "No longer short of room",
                    diskLow ? "disk" : "memory");
        }
        full = nowFull;
    }
}
