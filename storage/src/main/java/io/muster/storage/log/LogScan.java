package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.storage.compat.UpgradedFrom;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.FrameScanner;
import io.muster.storage.disk.LastFrame;
import io.muster.storage.disk.Mark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads every segment, changing nothing, and finds the latest state that is whole. A segment gets its name only once its
 * head is durable, and a frame is begun only once the one before is durable. So a crash can tear only the last frame of
 * the newest segment, and anything else that is unreadable is damage.
 */
final class LogScan {
    private final Disk disk;
    private final @Nullable Mark mark;
    /** Ordered by their last segments. There is more than one after damage, or if a crash undid some deletions. */
    private final List<Replay> chains = new ArrayList<>();
    /**
     * By salt, where a later segment says that each one ends. What lies beyond was dropped for good, though it may read as
     * whole again: part of a seal can supply just the bytes that a torn frame lacked.
     */
    private final Map<Long, FilePosition> settledEnds = new HashMap<>();

    private long newestSegment;
    private long lastFrameOffset;
    private boolean endsInBrokenFrame;
    private boolean endsInEarlierFormat;
    private int highestFormat;
    private @Nullable String damage;

    LogScan(Disk disk, List<String> files, @Nullable Mark mark) throws IOException {
        this.disk = disk;
        this.mark = mark;
        List<String> segments = files.stream().filter(FileNames::isSegment).toList();
        if (segments.isEmpty()) {
            boolean wasUsed =
                    files.contains(FileNames.IDENTITY) || files.stream().anyMatch(FileNames::holdsData);
            damage = wasUsed ? "the log files are missing" : null;
            return;
        }
        newestSegment = FileNames.segmentNumber(segments.getLast());
        for (String name : segments) {
            noteSettledEnd(name);
        }
        for (String name : segments) {
            read(name);
        }
        if (damage == null && !chains.getLast().isWhole()) {
            damage = "a log file before "
                    + FileNames.segment(chains.getLast().neededSegments().getFirst()) + " is missing or damaged";
        }
        chains.forEach(chain -> dropBrokenShelves(chain, files));
    }

    private void dropBrokenShelves(Replay chain, List<String> files) {
        for (Shelf shelf : chain.logIndex().shelves()) {
            if (!files.contains(shelf.name()) || !shelf.isWholeOn(disk)) {
                chain.logIndex().forgetShelf(shelf.group());
                if (damage == null && chain.equals(chains.getLast())) {
                    damage = shelf.name() + " is missing or damaged";
                }
            }
        }
    }

    /** If two heads name one segment, the later wins: the earlier is left over from before some damage. */
    private void noteSettledEnd(String name) throws IOException {
        try (var file = LastFrame.openSegment(disk, name)) {
            SegmentHead head = readHead(FrameScanner.open(file, name), FileNames.segmentNumber(name));
            if (head != null) {
                settledEnds.put(head.previousEnd().salt(), head.previousEnd());
            }
        }
    }

    /** Null if the head is unreadable, or belongs to a segment that was being written over this one. */
    private static @Nullable SegmentHead readHead(@Nullable FrameScanner frames, long number) throws IOException {
        ByteReader first = frames == null ? null : frames.next();
        SegmentHead head = first == null ? null : SegmentHead.decode(first);
        return head != null && head.checkpoint().segment() == number ? head : null;
    }

    private void read(String name) throws IOException {
        long number = FileNames.segmentNumber(name);
        try (var file = LastFrame.openSegment(disk, name)) {
            FrameScanner frames = FrameScanner.open(file, name);
            SegmentHead head = readHead(frames, number);
            if (frames == null || head == null) {
                damage = number == newestSegment ? "the start of " + name + " is damaged" : null;
                return;
            }
            Replay chain = chainFor(head);
            highestFormat = Math.max(highestFormat, frames.version());
            endsInEarlierFormat = frames.isOfEarlierRelease();
            if (endsInEarlierFormat) {
                UpgradedFrom.note(frames.version(), chain.logIndex().records());
            }
            boolean sealed = replay(frames, chain);
            if (number == newestSegment && sealed) {
                damage = "the log file after " + name + " is missing";
            } else if (number == newestSegment && stoppedBeforeSyncedFrame(frames)) {
                damage = name + " is damaged at byte " + frames.end().offset();
            }
        }
    }

    private Replay chainFor(SegmentHead head) {
        Replay chain = chains.stream()
                .filter(candidate -> candidate.end().equals(head.previousEnd()))
                .findFirst()
                .orElseGet(Replay::new);
        chains.remove(chain);
        chains.add(chain);
        chain.enter(head);
        return chain;
    }

    /** Returns whether the segment ends with a seal: an empty frame, written once the next segment is durable. */
    private boolean replay(FrameScanner frames, Replay chain) throws IOException {
        lastFrameOffset = frames.end().offset();
        chain.endAt(frames.end());
        FilePosition settledEnd = settledEnds.get(frames.end().salt());
        while (!frames.end().equals(settledEnd)) {
            ByteReader frame = frames.next();
            if (frame == null) {
                return false;
            }
            if (!frame.hasMore()) {
                return true;
            }
            while (frame.hasMore()) {
                chain.apply(Change.decode(frame));
            }
            lastFrameOffset = chain.end().offset();
            chain.endAt(frames.end());
        }
        return false;
    }

    /** A log that ends cleanly short of the mark is an old copy, whose files are whole. */
    private boolean stoppedBeforeSyncedFrame(FrameScanner frames) throws IOException {
        boolean shortOfMark = mark != null
                && mark.synced().reaches(frames.end())
                && !mark.synced().equals(frames.end());
        endsInBrokenFrame = frames.stoppedAtBrokenFrame();
        if ((shortOfMark && endsInBrokenFrame) || frames.hasLaterFrame()) {
            return true;
        }
        return frames.stoppedAtUnreadableBytes()
                && (mark == null || !mark.synced().equals(frames.end()));
    }

    /** Only a mark can tell a last frame that a crash tore from one that was acknowledged and has rotted since. */
    boolean mayHaveLostItsEnd() {
        return endsInBrokenFrame && (mark == null || !latestWholeState().covers(mark));
    }

    /** Of the segments that can be read, or 0. */
    int highestFormat() {
        return highestFormat;
    }

    boolean endsInEarlierFormat() {
        return endsInEarlierFormat;
    }

    /** Every unbroken stretch of the log, whole or not. */
    List<Replay> chains() {
        return chains;
    }

    /** The latest state that the log holds all of, or an empty one. */
    Replay latestWholeState() {
        return chains.reversed().stream().filter(Replay::isWhole).findFirst().orElseGet(Replay::new);
    }

    /** The latest readable record of each negative key, from whole chains or not. */
    NavigableMap<Integer, byte[]> nodeRecords() {
        var records = new TreeMap<Integer, byte[]>();
        chains.forEach(chain -> records.putAll(chain.logIndex().records().headMap(0)));
        return records;
    }

    /** What is wrong with the log, if anything is. */
    @Nullable
    String damage() {
        return damage;
    }

    /** The highest number in a segment's name, or 0. */
    long newestSegment() {
        return newestSegment;
    }

    /** Where the one frame that may never have been synced starts, in the newest segment. */
    long lastFrameOffset() {
        return lastFrameOffset;
    }
}
