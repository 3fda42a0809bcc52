package io.muster.storage;

/**
 * The sizes that a {@code LogStore} works in.
 *
 * @param segmentBytes a log file ends with the first flush past this that comes after a sync of that file
 * @param spareSegments how many freed log files are kept to be written over, which syncs faster than growing new ones
 * @param snapshotSyncBytes a snapshot is synced this often, so that no log sync waits behind much of it
 */
public record StoreSettings(long segmentBytes, int spareSegments, long snapshotSyncBytes) {
    public StoreSettings {
        if (segmentBytes < 1 || spareSegments < 0 || snapshotSyncBytes < 1) {
            throw new IllegalArgumentException(
                    "segmentBytes (%d) and snapshotSyncBytes (%d) must be positive, and spareSegments (%d) not negative"
                            .formatted(segmentBytes, snapshotSyncBytes, spareSegments));
        }
    }

    public static StoreSettings defaults() {
        return new StoreSettings(32 << 20, 8, 512 << 10);
    }

    public StoreSettings withSegmentBytes(long bytes) {
        return new StoreSettings(bytes, spareSegments, snapshotSyncBytes);
    }
}
