package io.muster.storage.log;

import io.muster.storage.Store;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FrameWriter;
import io.muster.storage.disk.LastFrame;
import io.muster.storage.disk.Mark;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what state a folder holds, and makes the folder agree. It may crash at any step and be run again. */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    private final Disk disk;
    private final List<String> files;
    private final LogScan scan;
    private final Replay state;
    private final Set<String> needed = new HashSet<>();
    private final boolean provenCurrent;
    private final boolean behindMark;

    /** Then the last frame was synced, and writing it again would only put it at risk. */
    private final boolean endsAtMark;

    private final long markedLineage;

    /** Reads the folder and changes nothing. */
    LogRecovery(Disk disk) throws IOException {
        this.disk = disk;
        Mark mark = Mark.decode(disk.readMark());
        files = disk.list();
        scan = new LogScan(disk, files, mark);
        state = scan.latestWholeState();
        state.neededSegments().forEach(segment -> needed.add(FileNames.segment(segment)));
        state.logIndex()
                .snapshots()
                .forEach((group, snapshot) -> needed.add(FileNames.snapshot(group, snapshot.salt())));
        state.logIndex().shelves().forEach(shelf -> needed.add(shelf.name()));
        provenCurrent = mark != null
                && scan.damage() == null
                && state.covers(mark)
                && Set.copyOf(files).containsAll(needed);
        markedLineage = mark == null ? 0 : mark.lineage();
        behindMark = mark != null && state.isBehind(mark);
        endsAtMark = mark != null && mark.synced().equals(state.end());
    }

    /** The last run's lineage if the folder provably holds all that it synced, or else the fresh one. */
    long lineageOr(long fresh) {
        return provenCurrent ? markedLineage : fresh;
    }

    LogIndex logIndex() {
        return state.logIndex();
    }

    /** Makes the state durable, clears away all else, and starts this run's first segment. */
    Store.Contents resume(Segments segments) throws IOException {
        syncWhatWasFound();
        deleteAll(name -> FileNames.isScratch(name) || hasOutlivedItsSegment(name));
        if (scan.damage() == null) {
            resumeWhole(segments);
        } else {
            resumeDamaged(segments);
        }
        return new LoadedContents(disk, Set.copyOf(files), state);
    }

    /** Every file, since a folder that was just copied into place may be only in the page cache. */
    private void syncWhatWasFound() throws IOException {
        for (String name : files) {
            if (needed.contains(name)) {
                try (var file = disk.open(name)) {
                    file.sync();
                }
            }
        }
        disk.syncDirectory();
    }

    private void resumeWhole(Segments segments) throws IOException {
        if (scan.mayHaveLostItsEnd()) {
            disk.open(FileNames.torn(state.lineage())).close(); // For salvage, since the seal will hide it.
            disk.syncDirectory();
        }
        if (scan.newestSegment() > 0) {
            settleEndOf(FileNames.segment(scan.newestSegment()), segments);
        }
        if (behindMark) {
            // A recycled segment holds other bytes past its end, so a spoiled block cannot be told from an unwritten
            // one.
            LOG.warn("The log lacks writes that this machine has synced. Either the drive has spoiled its end, or the"
                    + " data folder is an old copy. Its replicas count as having lost data");
            state.logIndex().markDamaged();
        }
        if (state.logIndex().damaged()) {
            setUnneededAside(); // The start that found the damage may have been cut short.
        } else {
            deleteAll(this::isUnneeded);
        }
        startSegment(segments);
    }

    /**
     * An earlier release's segment is never written to, and so keeps its copy. That release could not mend a spoiled block, and
     * a seal would tell it that the next segment is missing.
     */
    private void settleEndOf(String segment, Segments segments) throws IOException {
        LastFrame copy = endsAtMark ? null : LastFrame.copy(disk, segment, scan.lastFrameOffset(), state.end());
        if (!scan.endsInEarlierFormat()) {
            if (copy != null) {
                copy.putBack(disk);
            }
            segments.sealLater(new FrameWriter(disk.open(segment), state.end()));
        }
    }

    private void resumeDamaged(Segments segments) throws IOException {
        LOG.warn(
                "The log is damaged: {}. Going back to the last whole state; later files are kept as damaged-*",
                scan.damage());
        var records = state.logIndex().records();
        scan.nodeRecords().forEach(records::putIfAbsent);
        IdentityCopy.read(disk, files).forEach(records::putIfAbsent);
        state.logIndex().markDamaged();

        // The evidence goes only once the new segment says durably that there was damage.
        startSegment(segments);
        setUnneededAside();
    }

    private void setUnneededAside() throws IOException {
        for (String name : files) {
            if (isUnneeded(name)) {
                disk.rename(name, FileNames.setAside(name));
            }
        }
        disk.syncDirectory();
    }

    /** Past those that were set aside too, so that no later damage puts another file in their place. */
    private long nextSegment() {
        return files.stream()
                        .map(name -> FileNames.isSetAside(name) ? FileNames.beforeSetAside(name) : name)
                        .filter(FileNames::isSegment)
                        .mapToLong(FileNames::segmentNumber)
                        .max()
                        .orElse(0)
                + 1;
    }

    private void startSegment(Segments segments) throws IOException {
        long next = nextSegment();
        long timesCopied =
                state.origin().timesCopiedOn(disk, files, state.logIndex().segment());
        segments.inherit(state.neededSegments(), state.end(), timesCopied);
        byte[] version = state.logIndex().records().get(Store.VERSION_KEY);
        int format = Math.max(Math.max(disk.leastLogFormat(), scan.highestFormat()), version == null ? 0 : version[0]);
        segments.start(state.logIndex().roll(next), state.logIndex().shelves(), format);
        deleteAll(name -> FileNames.isNewest(name) && !name.equals(FileNames.newest(next)));
    }

    private boolean hasOutlivedItsSegment(String name) {
        if (!FileNames.isLastFrame(name)) {
            return false;
        }
        String segment = FileNames.segmentOfLastFrame(name);
        return !files.contains(segment) && !files.contains(FileNames.setAside(segment));
    }

    private boolean isUnneeded(String name) {
        return FileNames.holdsData(name) && !needed.contains(name);
    }

    private void deleteAll(Predicate<String> which) throws IOException {
        for (String name : files) {
            if (which.test(name)) {
                disk.delete(name);
            }
        }
    }
}
