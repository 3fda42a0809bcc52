package io.muster.node.identity;

import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.Arrays;

/**
 * Tells a copy of a folder's files from the files themselves, by the time at which the file system created them. That is
 * the only evidence that a group's sole voter has after a reboot. It misses a copy of the whole disk.
 */
final class FolderOrigin {
    private static final int KEY = -106;

    private final Store store;
    private boolean isCopy;

    FolderOrigin(Store store, Store.Contents contents) {
        this.store = store;
        byte[] saved = contents.records().get(KEY);
        if (saved == null) {
            record(store);
        }
        isCopy = saved != null && !Arrays.equals(saved, creationTimeIn(store));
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

    static void record(Store store) {
        store.saveRecord(KEY, creationTimeIn(store));
    }

    private static byte[] creationTimeIn(Store store) {
        return new ByteWriter().i64(store.folderCreatedAt()).toArray();
    }
}
