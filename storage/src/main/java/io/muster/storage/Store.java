package io.muster.storage;

import io.muster.protocol.Payload;
import io.muster.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/**
 * A node's durable data: one write-ahead log shared by all groups, and their snapshots. One thread calls it and never
 * waits for the disk. Writes become durable in the order they were made, and a crash keeps a prefix of them. A failed
 * write or sync is never retried: it stops the node.
 */
public interface Store {
    int LAST_COPIED_KEY = -99;

    /** Of a record whose one byte is the cluster's version. No later load begins a log file of a lower format. */
    int VERSION_KEY = -5;

    /** What a previous run left. Call it once, before any write. */
    Contents load();

    /**
     * Names the unbroken history that this disk is known to be the latest state of. It is the same as in the last run
     * only if the disk provably holds all that run synced; otherwise it is new and random. Never 0.
     */
    long lineage();

    /** When the folder was created, plus one for each time that a copy of its files was found in their place. */
    default long folderCreatedAt() {
        return 0;
    }

    /** Adds an entry to a group's log, in place of any at this index or later. */
    void append(int group, long index, long term, Payload entry);

    /** Replaces a small record that is kept for ever. Keys from 0 up are groups. Negative keys are the node's, and down to {@link #LAST_COPIED_KEY} their records outlive damage to the log. */
    void saveRecord(int key, byte[] record);

    SnapshotWriter beginSnapshot(int group);

    /** Begins a snapshot that is never adopted. Once finished, it stays in the folder until an operator deletes it. */
    SnapshotWriter beginOutvotedCopy(int group);

    /** The names of those files, as of a recent look. Each call asks for another while there are any. */
    List<String> outvotedCopies();

    /**
     * Makes a finished snapshot the group's base, in order with the other writes. Entries up to {@code index} are
     * dropped, and later ones too unless {@code keepLater}. The old snapshot is deleted once this is durable.
     */
    void adopt(int group, SnapshotWriter finished, long index, boolean keepLater);

    /** Drops a group's entries and snapshot, in order with the other writes. Its record stays. */
    void erase(int group);

    /**
     * Moves a group's entries to a file of their own, in the background, so that they no longer pin the log. Repeat it for
     * as long as they do. The group's entries and snapshot must not be written again in this run.
     *
     * @param mostBytes nothing is moved if the file would be larger
     */
    default void shelve(int group, long mostBytes) {}

    /** Rises with every write. What has been written so far is durable once {@link #synced()} reaches this. */
    long written();

    /** Changes only in tasks run on the calling thread. */
    long synced();

    /** Starts to sync what has been written. If a sync is under way, the next starts as soon as it ends. */
    void flush();

    /** Bytes of log written since the store was opened. */
    long writtenBytes();

    /** Bytes written and not yet durable. */
    long unsyncedBytes();

    /** Bytes of log that a restart would read. */
    long logBytes();

    /** Those of them that are in the group's bulk entries. */
    default long bulkLogBytes(int group) {
        return 0;
    }

    /** The size of the group's adopted snapshot, or 0. */
    long snapshotBytes(int group);

    /** Groups whose entries keep the oldest log file from being deleted, in rising order. */
    int[] groupsPinningLog();

    /** Ends the current log file early, so that snapshots can free it. */
    void rollLog();

    /** Begins a log file of this format, unless the log has it. Earlier releases refuse a folder that holds any later write. */
    void raiseFormat(int format);

    /** The format of the newest log file that is durable. */
    int format();

    /** Free space on the disk, as of a recent look. */
    long freeBytes();

    /** Keeps others on the disk from taking the room that later snapshots need, as far as that leaves {@code unheld} free. */
    default void holdRoom(long needed, long unheld) {}

    /** Whether a write has met a full disk, and waits for room. */
    default boolean isOutOfRoom() {
        return false;
    }

    /** What a sync may add to the log beside the writes that it holds. */
    default int mostPaddingBytes() {
        return 0;
    }

    /** See {@link Disk#startNote}. Unlike all else here, a write to it may wait for the disk. */
    default ByteBuffer startNote() {
        return ByteBuffer.allocate(Disk.START_NOTE_BYTES);
    }

    Spool beginSpool();

    /** A queue of chunks on the disk, for a reader that is too slow to have them kept in memory. */
    interface Spool {
        /** The array is never changed. */
        void add(byte[] chunk);

        /** What has been added and is still in memory. */
        long backlogBytes();

        /** Later gives the oldest chunk to the taker, on the calling thread. There must be one. */
        void take(Consumer<byte[]> taker);

        void delete();
    }

    /** Writes one snapshot in the background. */
    interface SnapshotWriter {
        /** The array is never changed. */
        void write(byte[] chunk);

        /** Bytes accepted and not yet written: the caller holds back while this is high. */
        long backlogBytes();

        /** Asks for the file to be made durable. */
        void finish();

        /** Whether the file is durable, so that it can be adopted. */
        boolean isFinished();

        /** Feeds a finished file to the consumer, chunk by chunk. Unlike all else here, it waits for the disk. */
        void readBack(Consumer<byte[]> chunks);

        /** Deletes the file, at any time before it is adopted. */
        void abandon();
    }

    /** One entry of a group's log. */
    record LoggedEntry(int group, long index, long term, Payload bytes) {}

    /** The data found at the start. Damaged parts are left out, and {@link #damaged()} says so. */
    interface Contents {
        /** The latest record of each key. */
        NavigableMap<Integer, byte[]> records();

        /**
         * Whether something that had been synced is unreadable or missing from the log, as in an old copy that the mark gives away. What is left is a prefix of
         * what was written, or nothing. A torn last write is not damage. It stays set, across restarts, until a write
         * made after this load is durable.
         */
        boolean damaged();

        /** Feeds the group's snapshot to the consumer, chunk by chunk. Different groups may be read in parallel. */
        SnapshotCondition readSnapshot(int group, Consumer<byte[]> chunks);

        /** Keeps the group's snapshot, if its file is there, for salvage. The group must then be erased. */
        void setSnapshotAside(int group);

        /**
         * Reads every group's entries after its snapshot from the disk, one at a time and in the order in which they were
         * written, but shelved groups' first, in rising order. A group's indexes are consecutive. It must come before the first {@link Store#flush}.
         */
        void readEntries(Consumer<LoggedEntry> entries);
    }

    /** How reading a snapshot went. */
    enum SnapshotCondition {
        ABSENT,
        WHOLE,
        DAMAGED
    }
}
