package io.muster.storage.log;

import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import io.muster.storage.disk.Mark;
import io.muster.storage.disk.UnwritableDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that can still be read in a stopped node's folder, which is never changed. A node goes back to the last state that
 * it has whole, since its peers have the rest. This may be the last copy, so it also offers what lies past the damage.
 */
public final class SalvageReader {
    private static final Set<String> NO_SIGN_OF_USE =
            Set.of("lock", "mark", FileNames.START_NOTE, FileNames.LAST_RUN, "lost+found");

    private final Disk disk;
    private final List<String> files;
    private final LogScan scan;
    private final @Nullable Mark mark;

    public SalvageReader(Disk disk) throws IOException {
        this.disk = disk;
        files = disk.list();
        mark = Mark.decode(disk.readMark());
        scan = new LogScan(disk, files, mark);
    }

    /** Whether the folder has files, though no node has ever kept a log in it. */
    public boolean isForeign() {
        boolean neverUsed = scan.newestSegment() == 0 && scan.damage() == null;
        return neverUsed
                && files.stream()
                        .anyMatch(name -> !FileNames.isScratch(name)
                                && !FileNames.isNewest(name)
                                && !NO_SIGN_OF_USE.contains(name));
    }

    /** What is wrong with the log, if anything is. */
    public @Nullable String damage() {
        Replay state = scan.latestWholeState();
        if (scan.damage() != null) {
            return scan.damage();
        } else if (state.logIndex().damaged()) {
            return "its node found it damaged or out of date";
        } else if (mark != null && state.isBehind(mark)) {
            return "its log ends short of what this machine has synced to it, or to a copy of it";
        }
        return scan.mayHaveLostItsEnd() ? "the last write in its log is broken, and may have been acknowledged" : null;
    }

    /** Whether some of the log is missing or unreadable. */
    public boolean hasGaps() {
        return scan.damage() != null;
    }

    /** Whether an earlier start dropped such a last write of that lineage. */
    public boolean mayHaveLostTheEndOf(long lineage) {
        return files.contains(FileNames.torn(lineage));
    }

    /** Only the mark can show that a log has lost no whole writes from its end since it had that lineage. */
    public boolean provesLineage(long lineage) {
        return mark != null
                && mark.lineage() == lineage
                && scan.latestWholeState().covers(mark);
    }

    /** The latest readable record of each negative key. */
    public NavigableMap<Integer, byte[]> nodeRecords() throws IOException {
        NavigableMap<Integer, byte[]> records = IdentityCopy.read(disk, files);
        records.putAll(scan.nodeRecords());
        return records;
    }

    /** What a node would start from. */
    public FrozenStore latestWholeState() {
        return new FrozenStore(disk, files, scan.latestWholeState());
    }

    /** Whether a node has started here after damage, and put aside what it could not use. */
    public boolean hasFilesSetAside() {
        return files.stream().anyMatch(FileNames::isSetAside);
    }

    /**
     * Every unbroken stretch of the log, and every snapshot by itself with no record, among files set aside too. A stretch
     * may lack a group's first entries.
     */
    public List<FrozenStore> fragments() throws IOException {
        Disk all = withFilesSetAside();
        List<String> names = all.list();
        List<FrozenStore> fragments = new ArrayList<>();
        for (Replay stretch : new LogScan(all, names, null).chains()) {
            fragments.add(new FrozenStore(all, names, stretch));
        }
        for (String name : names) {
            if (FileNames.isSnapshot(name)) {
                fragments.add(snapshotAlone(all, name));
            }
        }
        return fragments;
    }

    /** The files that hold replicas which their peers outvoted. */
    public List<String> outvotedCopies() {
        return files.stream().filter(FileNames::isOutvoted).toList();
    }

    public FrozenStore outvotedCopy(String name) throws IOException {
        return snapshotAlone(
                new Renamed(disk, Map.of(FileNames.beforeOutvoted(name), name)), FileNames.beforeOutvoted(name));
    }

    private static FrozenStore snapshotAlone(Disk disk, String name) throws IOException {
        try (var file = disk.open(name)) {
            Replay alone = new Replay();
            FilePosition end = new FilePosition(FileNames.snapshotSalt(name), file.size());
            alone.logIndex().snapshots().put(FileNames.snapshotGroup(name), end);
            return new FrozenStore(disk, disk.list(), alone);
        }
    }

    /** Shows the files that were set aside under the names that they had. */
    private Disk withFilesSetAside() {
        Map<String, String> realNames = new TreeMap<>();
        files.stream()
                .filter(FileNames::isSetAside)
                .forEach(name -> realNames.put(FileNames.beforeSetAside(name), name));
        files.stream()
                .filter(name -> FileNames.holdsData(name) || FileNames.isLastFrame(name))
                .forEach(name -> realNames.put(name, name));
        return new Renamed(disk, realNames);
    }

    /** Shows some of a disk's files, under other names. */
    private static final class Renamed extends UnwritableDisk {
        private final Disk disk;
        private final Map<String, String> realNames;

        Renamed(Disk disk, Map<String, String> realNames) {
            this.disk = disk;
            this.realNames = realNames;
        }

        @Override
        public List<String> list() {
            return List.copyOf(realNames.keySet());
        }

        @Override
        public Handle open(String name) throws IOException {
            return disk.open(realNames.getOrDefault(name, name));
        }
    }
}
