package io.muster.storage.log;

import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The state that results from a chain of segments, each of which starts exactly where the one before ends. */
final class Replay {
    private final LogIndex logIndex = new LogIndex();
    private final LiveEntries entries = new LiveEntries();
    private final NavigableMap<Long, FilePosition> segmentEnds = new TreeMap<>();
    private final List<FilePosition> earlierEnds = new ArrayList<>();
    private final List<Long> segments = new ArrayList<>();
    private FilePosition end = FilePosition.NOWHERE;
    private long appendsInSegment;
    private long lineage;
    private FileOrigin origin = FileOrigin.UNKNOWN;

    void enter(SegmentHead head) {
        lineage = head.lineage();
        origin = head.origin();
        earlierEnds.add(head.previousEnd());
        segments.add(head.checkpoint().segment());
        logIndex.enter(head.checkpoint());
        head.shelves().forEach(logIndex::addShelf);
        appendsInSegment = 0;
    }

    void apply(Change change) {
        logIndex.apply(change);
        switch (change) {
            case Change.Append append ->
                entries.append(append.group(), append.index(), logIndex.segment(), appendsInSegment++);
            case Change.Adopt adopt ->
                entries.dropThrough(adopt.group(), adopt.keepLater() ? adopt.index() : Long.MAX_VALUE);
            case Change.Erase erase -> entries.erase(erase.group());
            case Change.Shelve shelve -> entries.erase(shelve.shelf().group());
            case Change.Save _, Change.Trim _, Change.Padding _ -> {}
        }
    }

    void endAt(FilePosition position) {
        end = position;
        segmentEnds.put(logIndex.segment(), position);
    }

    FilePosition end() {
        return end;
    }

    /** Whether the chain goes back far enough to hold every live entry. */
    boolean isWhole() {
        return segments.getFirst() <= logIndex.firstSegment();
    }

    /** Whether this is the mark's own history, at least as far as the mark. */
    boolean covers(Mark mark) {
        return lineage == mark.lineage()
                && (end.reaches(mark.synced())
                        || earlierEnds.stream().anyMatch(earlier -> earlier.reaches(mark.synced())));
    }

    long lineage() {
        return lineage;
    }

    /** Whether the mark's history went on past this point. A folder of another lineage may have run elsewhere since. */
    boolean isBehind(Mark mark) {
        return lineage == mark.lineage() && !covers(mark);
    }

    /** Of the chain's last segment. */
    FileOrigin origin() {
        return origin;
    }

    List<Long> neededSegments() {
        return segments.stream()
                .filter(segment -> segment >= logIndex.firstSegment())
                .toList();
    }

    LogIndex logIndex() {
        return logIndex;
    }

    LiveEntries entries() {
        return entries;
    }

    /** By segment, where its last frame that counts ends. */
    NavigableMap<Long, FilePosition> segmentEnds() {
        return segmentEnds;
    }
}
