package io.muster.storage.log;

import static io.muster.protocol.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import io.muster.protocol.Payload;
import io.muster.storage.Store;
import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.Framing;
import io.muster.storage.disk.FreeSpace;
import io.muster.storage.log.LogWriter.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Store} on a {@link Disk}. Only {@link #load} touches the disk on the calling thread; after it, that thread
 * queues changes and keeps the {@link LogIndex}. The writes between two flushes survive a crash together or not at all.
 */
public final class LogStore implements Store {
    private final Disk disk;
    private final StoreSettings settings;
    private final WriterThreads workers;
    private final FreeSpace freeSpace;
    private final OutvotedCopies outvoted;
    private final SplittableRandom random;

    private LogIndex logIndex = new LogIndex();
    private @Nullable LogWriter writer;
    private long lineage;
    private long timesCopied;
    private List<Change> unflushed = new ArrayList<>();
    private List<String> obsoleteFiles = new ArrayList<>();
    private long written;
    private long writtenBytes;
    private long writtenAtLastLook;
    /** Once a later write is synced, all segments but the newest have been sealed. */
    private long writtenAtRoll;

    /** Of the last segment that the writer was asked for. */
    private int rolledFormat;

    private long spools;
    private boolean shelving;
    private long refusedShelfBytes;
    private Progress synced = new Progress(0, 0);

    /** {@code random} must not repeat what it gave an earlier run: lineages and files are told apart by it. */
    public LogStore(Disk disk, StoreSettings settings, StoreThreads threads, RandomGenerator random) {
        this.disk = disk;
        this.settings = settings;
        this.workers = new WriterThreads(threads);
        this.freeSpace = new FreeSpace(disk);
        this.outvoted = new OutvotedCopies(disk, workers);
        this.random = new SplittableRandom(random.nextLong());
    }

    /** Throws {@link UncheckedIOException} if the disk fails or is full, or holds a newer format. */
    @Override
    public Contents load() {
        invariant(writer == null, "a store is loaded once");
        try {
            var recovery = new LogRecovery(disk);
            lineage = recovery.lineageOr(Framing.randomNonZero(random));
            logIndex = recovery.logIndex();
            var segments = new Segments(disk, settings, workers, freeSpace, random.split(), lineage);
            Contents contents = recovery.resume(segments);
            outvoted.look();
            timesCopied = segments.timesCopied();
            rolledFormat = segments.format();
            writer = new LogWriter(segments, workers, this::onSynced);
            return contents;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot load the data folder: " + e.getMessage(), e);
        }
    }

    @Override
    public long lineage() {
        invariant(writer != null, "the lineage is known only after the load");
        return lineage;
    }

    @Override
    public long folderCreatedAt() {
        return disk.createdAt() + timesCopied;
    }

    @Override
    public void append(int group, long index, long term, Payload entry) {
        write(new Change.Append(group, index, term, entry));
    }

    @Override
    public void saveRecord(int key, byte[] record) {
        write(new Change.Save(key, record));
    }

    @Override
    public SnapshotWriter beginSnapshot(int group) {
        return newSnapshot(group);
    }

    @Override
    public SnapshotWriter beginOutvotedCopy(int group) {
        return newSnapshot(group).keptAmong(outvoted);
    }

    @Override
    public List<String> outvotedCopies() {
        return outvoted.names();
    }

    @Override
    public Spool beginSpool() {
        return new SpoolFile(disk, workers, freeSpace, FileNames.spool(++spools));
    }

    private SnapshotFile newSnapshot(int group) {
        return new SnapshotFile(
                disk, workers, freeSpace, settings.snapshotSyncBytes(), group, Framing.randomNonZero(random));
    }

    @Override
    public void adopt(int group, SnapshotWriter finished, long index, boolean keepLater) {
        replaceBase(group, new Change.Adopt(group, ((SnapshotFile) finished).adopt(group), index, keepLater));
    }

    @Override
    public void erase(int group) {
        replaceBase(group, new Change.Erase(group));
    }

    private void replaceBase(int group, Change change) {
        String oldSnapshot = logIndex.snapshotName(group);
        if (oldSnapshot != null) {
            obsoleteFiles.add(oldSnapshot);
        }
        writeAndTrim(change);
    }

    @Override
    public void shelve(int group, long mostBytes) {
        if (shelving || mostBytes < refusedShelfBytes || synced.writes() <= writtenAtRoll) {
            return;
        }
        ShelfWriter.Source source = logIndex.entriesBefore(group, logIndex.segment());
        if (source != null) {
            shelving = true;
            long salt = Framing.randomNonZero(random);
            workers.inBackground(() -> {
                ShelfWriter copier = new ShelfWriter(disk, source, mostBytes);
                Shelf shelf = copier.write(salt);
                workers.onCaller(() -> onShelved(shelf, copier.bytes()));
            });
        }
    }

    private void onShelved(@Nullable Shelf shelf, long bytes) {
        shelving = false;
        refusedShelfBytes = shelf == null ? bytes : 0;
        if (shelf != null) {
            writeAndTrim(new Change.Shelve(shelf));
        }
    }

    private void writeAndTrim(Change change) {
        write(change);
        long firstNeeded = logIndex.oldestPinnedOr(logIndex.segment());
        if (firstNeeded > logIndex.firstSegment()) {
            write(new Change.Trim(firstNeeded));
        }
    }

    private void write(Change change) {
        invariant(writer != null, "a store is loaded before it is written");
        List<Shelf> shelves = logIndex.shelves();
        logIndex.apply(change);
        for (Shelf shelf : shelves) {
            if (!logIndex.needsFileOf(shelf)) {
                obsoleteFiles.add(shelf.name());
            }
        }
        unflushed.add(change);
        written++;
        writtenBytes += change.size();
    }

    /** No frame spans a roll, which costs syncs of its own. So a writer that is behind gets no second one, or it could not catch up. */
    @Override
    public void flush() {
        flushAndRollAt(synced.writes() > writtenAtRoll ? settings.segmentBytes() : Long.MAX_VALUE);
    }

    @Override
    public void rollLog() {
        flushAndRollAt(1);
    }

    @Override
    public void raiseFormat(int format) {
        if (format > rolledFormat) {
            submitWrites();
            rolledFormat = format;
            roll();
        }
    }

    @Override
    public int format() {
        return writer().durableFormat();
    }

    private void flushAndRollAt(long segmentBytes) {
        submitWrites();
        if (logIndex.changeBytes() >= segmentBytes) {
            roll();
        }
    }

    private void submitWrites() {
        if (!unflushed.isEmpty()) {
            writer().submit(new LogWriter.Flush(unflushed, obsoleteFiles, new Progress(written, writtenBytes)));
            unflushed = new ArrayList<>();
            obsoleteFiles = new ArrayList<>();
        }
    }

    private void roll() {
        writtenAtRoll = written;
        writer().submit(new LogWriter.Roll(logIndex.roll(logIndex.segment() + 1), logIndex.shelves(), rolledFormat));
    }

    private void onSynced(Progress progress, int paddingBytes) {
        if (progress.writes() > writtenAtRoll) {
            logIndex.apply(new Change.Padding(paddingBytes));
        }
        if (progress.writes() > synced.writes()) {
            synced = progress;
        }
    }

    @Override
    public long written() {
        return written;
    }

    @Override
    public long synced() {
        return synced.writes();
    }

    @Override
    public long writtenBytes() {
        return writtenBytes;
    }

    @Override
    public long unsyncedBytes() {
        return writtenBytes - synced.bytes();
    }

    @Override
    public long bulkLogBytes(int group) {
        return logIndex.bulkBytes(group);
    }

    @Override
    public long logBytes() {
        return logIndex.logBytes();
    }

    @Override
    public long snapshotBytes(int group) {
        return logIndex.snapshots().getOrDefault(group, FilePosition.NOWHERE).offset();
    }

    @Override
    public int[] groupsPinningLog() {
        return logIndex.groupsPinningLog();
    }

    /** The writers look as they work. While nothing is written, each call asks for a look, and tries again whatever has met a full disk. So call it on a timer. */
    @Override
    public long freeBytes() {
        if (workers.isWaitingForRoom() || written == writtenAtLastLook) {
            writer().lookAtFreeSpaceSoon();
        }
        workers.tryAgain();
        writtenAtLastLook = written;
        return freeSpace.bytes();
    }

    @Override
    public void holdRoom(long needed, long unheld) {
        freeSpace.hold(workers.isWaitingForRoom() ? 0 : needed, unheld);
    }

    @Override
    public boolean isOutOfRoom() {
        return workers.isWaitingForRoom();
    }

    @Override
    public int mostPaddingBytes() {
        return disk.blockBytes() - 1;
    }

    @Override
    public ByteBuffer startNote() {
        return disk.startNote();
    }

    private LogWriter writer() {
        return requireNonNull(writer, "the store has not been loaded");
    }
}
