package io.muster.storage.log;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.Payload;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the log holds once all changes so far are written: the records, the snapshots, and the segments that each group's
 * entries are in. It is built by replaying the log, and then kept up by the calling thread.
 */
final class LogIndex {
    private final NavigableMap<Integer, byte[]> records = new TreeMap<>();
    private final NavigableMap<Integer, FilePosition> snapshots = new TreeMap<>();
    private final NavigableMap<Integer, Whereabouts> groups = new TreeMap<>();
    private final NavigableMap<Integer, Shelf> shelves = new TreeMap<>();
    private final NavigableMap<Long, Long> endedSegmentBytes = new TreeMap<>();
    private final NavigableMap<Long, Map<Integer, Long>> bulkBySegment = new TreeMap<>();
    private final Map<Integer, Long> bulkByGroup = new HashMap<>();
    private long endedBytes;
    private long segment;
    private long firstSegment;
    private long checkpointBytes;
    private long changeBytes;
    private boolean damaged;

    void apply(Change change) {
        changeBytes += change.size();
        damaged &= change instanceof Change.Trim || change instanceof Change.Padding;
        switch (change) {
            case Change.Append append -> {
                narrowShelf(append.group(), 0, append.index() - 1);
                groups.computeIfAbsent(append.group(), _ -> new Whereabouts()).add(append.index(), segment);
                if (Payload.isBulk(append.entry().length())) {
                    bulkBySegment
                            .computeIfAbsent(segment, _ -> new HashMap<>())
                            .merge(append.group(), append.size(), Long::sum);
                    bulkByGroup.merge(append.group(), append.size(), Long::sum);
                }
            }
            case Change.Save save -> records.put(save.key(), save.record());
            case Change.Adopt adopt -> {
                snapshots.put(adopt.group(), adopt.snapshot());
                narrowShelf(adopt.group(), adopt.index() + 1, adopt.keepLater() ? Long.MAX_VALUE : 0);
                Whereabouts entries = groups.get(adopt.group());
                if (entries != null && adopt.keepLater() && adopt.index() < entries.lastIndex) {
                    entries.dropThrough(adopt.index());
                } else {
                    groups.remove(adopt.group());
                }
            }
            case Change.Erase erase -> {
                snapshots.remove(erase.group());
                forgetShelf(erase.group());
                groups.remove(erase.group());
            }
            case Change.Shelve(Shelf shelf) -> {
                addShelf(shelf);
                groups.remove(shelf.group());
            }
            case Change.Trim trim -> trimTo(trim.firstSegment());
            case Change.Padding _ -> {}
        }
    }

    /** Moves on to the segment that starts with this checkpoint. */
    void enter(LogCheckpoint checkpoint) {
        endedSegmentBytes.put(segment, checkpointBytes + changeBytes);
        endedBytes += checkpointBytes + changeBytes;
        segment = checkpoint.segment();
        checkpointBytes = checkpoint.size();
        changeBytes = 0;
        damaged = checkpoint.damaged();
        records.putAll(checkpoint.records());
        snapshots.putAll(checkpoint.snapshots());
        trimTo(checkpoint.firstSegment());
    }

    /** Moves on to a new segment, and returns what it must start with. */
    LogCheckpoint roll(long next) {
        var checkpoint = new LogCheckpoint(
                next, oldestPinnedOr(next), damaged, new TreeMap<>(records), new TreeMap<>(snapshots));
        enter(checkpoint);
        return checkpoint;
    }

    private void trimTo(long first) {
        firstSegment = first;
        var freed = endedSegmentBytes.headMap(first);
        freed.values().forEach(bytes -> endedBytes -= bytes);
        freed.clear();
        while (bulkBySegment.lowerKey(first) != null) {
            bulkBySegment
                    .pollFirstEntry()
                    .getValue()
                    .forEach((group, bytes) -> bulkByGroup.merge(group, -bytes, Long::sum));
        }
    }

    /** The oldest segment that holds a live entry. */
    long oldestPinnedOr(long otherwise) {
        return groups.values().stream()
                .mapToLong(Whereabouts::oldestSegment)
                .min()
                .orElse(otherwise);
    }

    int[] groupsPinningLog() {
        long oldest = oldestPinnedOr(segment);
        return groups.entrySet().stream()
                .filter(group -> group.getValue().oldestSegment() == oldest)
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }

    /** In the order of their groups. */
    List<Shelf> shelves() {
        return shelves.isEmpty() ? List.of() : List.copyOf(shelves.values());
    }

    void addShelf(Shelf shelf) {
        shelves.put(shelf.group(), shelf);
    }

    void forgetShelf(int group) {
        shelves.remove(group);
    }

    boolean needsFileOf(Shelf shelf) {
        Shelf current = shelves.get(shelf.group());
        return current != null && current.end().equals(shelf.end());
    }

    private void narrowShelf(int group, long first, long last) {
        if (!shelves.isEmpty()) {
            shelves.computeIfPresent(group, (_, shelf) -> shelf.within(first, last));
        }
    }

    /** Null unless the group has entries in the log, and all are in segments before this one. */
    ShelfWriter.@Nullable Source entriesBefore(int group, long endSegment) {
        Whereabouts entries = groups.get(group);
        if (entries == null || entries.stretches.getLast().segment >= endSegment) {
            return null;
        }
        List<String> files = new ArrayList<>();
        endedSegmentBytes
                .subMap(entries.oldestSegment(), endSegment)
                .keySet()
                .forEach(each -> files.add(FileNames.segment(each)));
        Shelf earlier = shelves.get(group);
        if (earlier != null) {
            files.add(earlier.name());
        }
        long firstIndex = earlier != null ? earlier.firstIndex() : entries.stretches.getFirst().firstIndex;
        return new ShelfWriter.Source(group, firstIndex, entries.lastIndex, files);
    }

    void markDamaged() {
        damaged = true;
    }

    boolean damaged() {
        return damaged;
    }

    NavigableMap<Integer, byte[]> records() {
        return records;
    }

    NavigableMap<Integer, FilePosition> snapshots() {
        return snapshots;
    }

    @Nullable
    String snapshotName(int group) {
        FilePosition snapshot = snapshots.get(group);
        return snapshot == null ? null : FileNames.snapshot(group, snapshot.salt());
    }

    long segment() {
        return segment;
    }

    long firstSegment() {
        return firstSegment;
    }

    /** What the current segment holds beyond its checkpoint. */
    long changeBytes() {
        return changeBytes;
    }

    long bulkBytes(int group) {
        return bulkByGroup.getOrDefault(group, 0L);
    }

    long logBytes() {
        return endedBytes + checkpointBytes + changeBytes;
    }

    /** The segments that one group's live entries are in. There is at least one. */
    private static final class Whereabouts {
        private record Stretch(long segment, long firstIndex) {}

        private final Deque<Stretch> stretches = new ArrayDeque<>();
        private long lastIndex;

        void add(long index, long segment) {
            invariant(stretches.isEmpty() || index <= lastIndex + 1, "a group's log has no gaps", lastIndex, index);
            while (!stretches.isEmpty() && stretches.getLast().firstIndex >= index) {
                stretches.removeLast();
            }
            if (stretches.isEmpty() || stretches.getLast().segment != segment) {
                stretches.addLast(new Stretch(segment, index));
            }
            lastIndex = index;
        }

        void dropThrough(long index) {
            Stretch first = stretches.removeFirst();
            while (!stretches.isEmpty() && stretches.getFirst().firstIndex <= index + 1) {
                first = stretches.removeFirst();
            }
            stretches.addFirst(new Stretch(first.segment, Math.max(first.firstIndex, index + 1)));
        }

        long oldestSegment() {
            return stretches.getFirst().segment;
        }
    }
}
