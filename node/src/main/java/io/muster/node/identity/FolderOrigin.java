package io.muster.node.identity;

import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.Arrays;

/**
 * Tells a copy of a folder's files from the files themselves, by the times at which the file system created them. When all of a
 * group's replicas have lost their marks, only that tells a power cut from old copies. It misses a copy of the whole disk.
 */
final class FolderOrigin {
    private static final int KEY = -106;

    private final Store store;
    private final boolean wasRecorded;
    private boolean isCopy;

    FolderOrigin(Store store, Store.Contents contents) {
        this.store = store;
        byte[] saved = contents.records().get(KEY);
        wasRecorded = saved != null;
        if (!wasRecorded) {
            record(store);
        }
        isCopy = wasRecorded && !Arrays.equals(saved, creationTimeIn(store));
    }

    boolean wasRecorded() {
        return wasRecorded;
    }

    boolean isCopy() {
        return isCopy;
    }

    /** The folder has been shown to be current, so these files are now the original. */
    void adopt() {
        if (isCopy) {
            isCopy = false;
            record(store);
        }
    }

    /** A new segment gives away any copy of the running node, even one that is later written over the same files. */
    void onStopping() {
        store.rollLog();
    }

    static void record(Store store) {
        store.saveRecord(KEY, creationTimeIn(store));
    }

    private static byte[] creationTimeIn(Store store) {
        return new ByteWriter().i64(store.folderCreatedAt()).toArray();
    }
}
