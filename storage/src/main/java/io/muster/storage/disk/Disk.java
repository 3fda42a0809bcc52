package io.muster.storage.disk;

import io.muster.protocol.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One flat folder of files, and a mark kept outside it. A power loss may keep any part of what was not synced: a file's
 * bytes need {@link Handle#sync}, and its creation, renaming or deletion needs {@link #syncDirectory}. Whatever
 * makes, renames or writes a file may throw {@link DiskFullException}.
 */
public interface Disk {
    int START_NOTE_BYTES = 4096;

    /** The names of the files, sorted. */
    List<String> list() throws IOException;

    /** Opens a file, and creates it if it is missing. */
    Handle open(String name) throws IOException;

    /** The lowest format that a new segment may have. */
    default int leastLogFormat() {
        return Framing.UNPINNED_VERSION;
    }

    /** The same for a file that is synced often and seldom read. A write may also turn up to 4 KiB after it to zeros. */
    default Handle openLog(String name) throws IOException {
        return open(name);
    }

    /** Renames a file in one step, in place of any that has the new name. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file if it exists. */
    void delete(String name) throws IOException;

    /** The same for a file that nothing needs, which a crash may leave cut short. It goes in steps, and rests between them if it may. */
    default void deleteGently(String name, BooleanSupplier mayRest) throws IOException {
        delete(name);
    }

    void syncDirectory() throws IOException;

    long freeBytes() throws IOException;

    /** Tries to keep this much of the free space from everybody, in place of what was kept before. Returns how much it keeps. */
    default long holdRoom(long bytes) throws IOException {
        return 0;
    }

    /** A power loss may spoil the whole of any block of this size that is being written to. */
    default int blockBytes() {
        return 1;
    }

    /** When the file system created the folder's first file. A copy of it has another time, though a copy of the disk has not. */
    default long createdAt() {
        return 0;
    }

    /** The same for a file that exists, whatever is written to it later. Always 0 if the file system keeps no such times. */
    default long createdAt(String name) throws IOException {
        return 0;
    }

    /** The last mark written for this folder, or for any copy of it, since the machine started, or no bytes. */
    byte[] readMark() throws IOException;

    /** Replaces the mark, which outlives the process but not the machine, and is never copied with the folder. */
    void writeMark(byte[] mark) throws IOException;

    /** Bytes in the folder, zeros at first, whose every change outlives the process. A reboot clears them, and they may be lost. */
    default ByteBuffer startNote() {
        return ByteBuffer.allocate(START_NOTE_BYTES);
    }

    /** An open file, used by one thread at a time. */
    interface Handle extends Closeable {
        long size() throws IOException;

        /** Reads exactly {@code length} bytes. */
        void read(long position, byte[] into, int offset, int length) throws IOException;

        /** Grows the file if need be, and keeps nothing of the payload. */
        void write(long position, Payload bytes) throws IOException;

        default void write(long position, byte[] bytes, int length) throws IOException {
            write(position, Payload.of(bytes, 0, length));
        }

        void sync() throws IOException;
    }
}
