package io.muster.storage.log;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.storage.StoreSettings;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.DiskFullException;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameWriter;
import io.muster.storage.disk.Framing;
import io.muster.storage.disk.FreeSpace;
import io.muster.storage.disk.Mark;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The log's files, and the mark that follows their end. Owned by the log writer. Syncing bytes that replace others takes
 * about half as long as syncing a file that grew, so freed segments are used again, and a small frame that grows the file
 * adds zeros for the next ones to replace. Large frames are not, since zeros would double the traffic just when it is heavy.
 */
final class Segments {
    private static final int SMALL_FRAME_BYTES = 16 << 10;

    /** Spares are kept only while the free space is this many times what they may take. */
    private static final int ROOM_FOR_SPARES = 8;

    private final Disk disk;
    private final StoreSettings settings;
    private final FileDeleter deleter;
    private final FreeSpace freeSpace;
    private final RandomGenerator salts;
    private final long lineage;
    private final IdentityCopy identity;
    private final Deque<Long> live = new ArrayDeque<>();
    private final Deque<String> spares = new ArrayDeque<>();
    private @Nullable FrameWriter current;
    private FilePosition syncedEnd = FilePosition.NOWHERE;
    private long timesCopied;
    private volatile int format;

    Segments(
            Disk disk,
            StoreSettings settings,
            WriterThreads workers,
            FreeSpace freeSpace,
            RandomGenerator salts,
            long lineage) {
        this.disk = disk;
        this.settings = settings;
        this.deleter = new FileDeleter(disk, workers, freeSpace);
        this.freeSpace = freeSpace;
        this.salts = salts;
        this.lineage = lineage;
        this.identity = new IdentityCopy(disk);
    }

    /** Takes over the segments of earlier runs. */
    void inherit(List<Long> segments, FilePosition end, long copies) {
        live.addAll(segments);
        syncedEnd = end;
        timesCopied = copies;
    }

    /** Of the newest durable segment. Any thread may ask. */
    int format() {
        return format;
    }

    /** See {@link FileOrigin}. */
    long timesCopied() {
        return timesCopied;
    }

    /** Names an earlier run's last segment, to be sealed when the next starts. */
    void sealLater(FrameWriter segment) {
        current = segment;
    }

    /** Ends the current segment, all of which is synced, and durably starts the next. */
    void start(LogCheckpoint checkpoint, List<Shelf> shelves, int nextFormat) throws IOException {
        if (!live.contains(checkpoint.segment())) { // Or else a full disk has cut an earlier try short.
            FrameWriter next = create(checkpoint, shelves, nextFormat);
            format = nextFormat;
            disk.delete(FileNames.newest(checkpoint.segment() - 1));

            if (current != null) {
                seal(current);
            }
            current = next;
            live.addLast(checkpoint.segment());
            raiseMark(next.end());
            disk.syncDirectory(); // Or a power loss could undo the deletion, and an older copy pass for this folder.
        }
        identity.onDurable(checkpoint);
        retireBefore(checkpoint.firstSegment());
    }

    private FrameWriter create(LogCheckpoint checkpoint, List<Shelf> shelves, int nextFormat) throws IOException {
        String scratch = spares.isEmpty() ? FileNames.spare(checkpoint.segment()) : spares.getLast();
        Disk.Handle file = disk.openLog(scratch);
        try {
            var next = FrameWriter.begin(file, Framing.randomNonZero(salts), nextFormat);
            ByteWriter head = new ByteWriter();
            FileOrigin origin = FileOrigin.begin(disk, checkpoint.segment(), scratch, timesCopied);
            new SegmentHead(lineage, syncedEnd, checkpoint, origin, shelves).encode(head);
            next.write(head.takePayload());
            if (next.end().offset() % disk.blockBytes() != 0) {
                next.write(filled(next, new Change.Padding(1).encoded())); // An empty frame would be a seal.
            }
            next.sync();
            disk.rename(scratch, FileNames.segment(checkpoint.segment()));
            spares.remove(scratch);
            disk.syncDirectory();
            return next;
        } catch (DiskFullException e) {
            file.close();
            throw e;
        }
    }

    /** The seal only helps to notice a missing file, so it is worth neither a sync nor a wait for room. */
    private static void seal(FrameWriter segment) throws IOException {
        try (segment) {
            segment.write(Payload.EMPTY);
        } catch (DiskFullException _) {
            // The next segment's head says where this one ends.
        }
    }

    /** Returns how many bytes of padding it added. */
    int write(Payload frame) throws IOException {
        freeSpace.lookIfHolding();
        long growthBytes = frame.length() < SMALL_FRAME_BYTES
                ? Math.min(FrameWriter.MAX_GROWTH_BYTES, settings.segmentBytes() / 4)
                : 0;
        Payload filled = filled(requireNonNull(current), frame);
        current.write(filled, (int) growthBytes);
        return filled.length() - frame.length();
    }

    /** Pads a frame to the end of its last block, which a power loss could otherwise spoil while the next is written. */
    private Payload filled(FrameWriter file, Payload frame) {
        int gap = Math.floorMod(-file.endAfter(frame), disk.blockBytes());
        return gap == 0 ? frame : Payload.join(frame, new Change.Padding(gap).encoded());
    }

    void sync() throws IOException {
        requireNonNull(current).sync();
        raiseMark(current.end());
    }

    /** Does what had to wait until a change was synced. */
    void onDurable(Change change) throws IOException {
        if (change instanceof Change.Save save) {
            identity.onDurable(save);
        } else if (change instanceof Change.Trim trim) {
            retireBefore(trim.firstSegment());
        }
    }

    private void raiseMark(FilePosition end) throws IOException {
        syncedEnd = end;
        disk.writeMark(new Mark(lineage, end).encode());
    }

    private void retireBefore(long firstSegment) throws IOException {
        while (live.getFirst() < firstSegment) {
            long number = live.getFirst();
            disk.rename(FileNames.segment(number), FileNames.spare(number));
            spares.addLast(FileNames.spare(live.removeFirst()));
            String copy = FileNames.lastFrameOf(FileNames.segment(number));
            if (disk.list().contains(copy)) {
                deleteInBackground(copy);
            }
        }
        lookAtFreeSpace();
    }

    /** Also lets go of the spares that there is no room for. */
    void lookAtFreeSpace() throws IOException {
        boolean roomy = freeSpace.look() / ROOM_FOR_SPARES / settings.segmentBytes() >= settings.spareSegments();
        while (spares.size() > (roomy ? settings.spareSegments() : 0)) {
            deleteInBackground(spares.removeFirst());
        }
    }

    void deleteInBackground(String name) {
        deleter.add(name);
    }
}
