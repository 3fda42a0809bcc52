package io.muster.storage.compat;

import org.jspecify.annotations.Nullable;

/**
 * An earlier release's folder is first on trial: the store's changes go beside its files, so that release can still start on
 * it. A trial outlives restarts, until it is committed or abandoned, or that release runs. Owned by the node's thread, which
 * waits for the disk here. A disk that fails stops the node.
 */
public interface FolderTrial {
    /** For a folder that is only read. */
    FolderTrial NONE = new FolderTrial() {
        @Override
        public long id() {
            return 0;
        }

        @Override
        public long lastOldSegment() {
            return 0;
        }

        @Override
        public String earlierRelease() {
            return "";
        }

        @Override
        public byte @Nullable [] verdict() {
            return null;
        }

        @Override
        public void commit(byte[] verdict) {}

        @Override
        public void abandon() {}
    };

    /** Random, or 0 if the folder is this release's. */
    long id();

    default boolean isOn() {
        return id() != 0;
    }

    /** The number of the earlier release's last segment. That release begins another if it runs again. */
    long lastOldSegment();

    /** The release that last ran on a folder that is on trial, such as 0.4.0. */
    String earlierRelease();

    /** What {@link #commit} was given, in this run or an earlier one. */
    byte @Nullable [] verdict();

    /** Makes the folder this release's for good, or leaves it on trial if the disk is full. The store must have been loaded. */
    void commit(byte[] verdict);

    /** The next start begins another trial, from the earlier release's files alone. */
    void abandon();
}
