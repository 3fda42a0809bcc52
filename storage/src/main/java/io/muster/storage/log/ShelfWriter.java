package io.muster.storage.log;

import io.muster.protocol.Payload;
import io.muster.protocol.PayloadWriter;
import io.muster.storage.Store.LoggedEntry;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.DiskFullException;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FrameWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies one group's entries to a new {@link Shelf}, reading them as a start would. It runs in the background. */
final class ShelfWriter {
    private static final int FRAME_BYTES = 1 << 20;

    /**
     * The entries to copy.
     *
     * @param files the ended segments that hold them, in order, and any earlier shelf
     */
    record Source(int group, long firstIndex, long lastIndex, List<String> files) {}

    private final Disk disk;
    private final Source source;
    private final long mostBytes;
    private final PayloadWriter frame = new PayloadWriter();
    private long nextIndex;
    private long bytes;

    ShelfWriter(Disk disk, Source source, long mostBytes) {
        this.disk = disk;
        this.source = source;
        this.mostBytes = mostBytes;
        nextIndex = source.firstIndex;
    }

    /** Returns the durable shelf, or null if it would be too large. */
    @Nullable
    Shelf write(long salt) throws IOException {
        String name = FileNames.shelf(source.group, salt);
        try (var file = disk.open(name)) {
            return write(FrameWriter.begin(file, salt), name);
        } catch (DiskFullException _) {
            disk.delete(name);
            return null;
        }
    }

    private @Nullable Shelf write(FrameWriter file, String name) throws IOException {
        try {
            for (Replay chain : new LogScan(disk, source.files, null).chains()) {
                new LoadedContents(disk, Set.copyOf(source.files), chain).readEntries(entry -> add(entry, file));
            }
            writeFrame(file);
        } catch (UncheckedIOException e) {
            throw e.getCause() instanceof DiskFullException full ? full : new IOException(e.getMessage(), e);
        }
        if (nextIndex != source.lastIndex + 1) {
            throw new IOException(
                    "the log is damaged: entry " + nextIndex + " of group " + source.group + " cannot be read");
        }
        if (bytes > mostBytes) {
            disk.delete(name);
            return null;
        }
        disk.syncDirectory();
        return new Shelf(source.group, file.end(), source.firstIndex, source.lastIndex);
    }

    /** What the entries take, whether or not they were written. */
    long bytes() {
        return bytes;
    }

    private void add(LoggedEntry entry, FrameWriter file) {
        if (entry.group() == source.group && entry.index() == nextIndex) {
            Change append = new Change.Append(source.group, nextIndex++, entry.term(), entry.bytes());
            frame.attach(append.encoded());
            bytes += append.size();
            if (frame.size() >= FRAME_BYTES) {
                writeFrame(file);
            }
        }
    }

    /** Each is synced, since one long sync at the end would hold up the log's. */
    private void writeFrame(FrameWriter file) {
        Payload whole = frame.take();
        try {
            if (bytes <= mostBytes) {
                file.write(whole);
                file.sync();
            }

        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
