package io.muster.node.replica;

import io.muster.node.compat.Format3Calls;
import io.muster.node.compat.OldHolds;
import io.muster.node.identity.GroupRecord;
import io.muster.node.status.Absence;
import io.muster.replication.Entry;
import io.muster.replication.HardState;
import io.muster.replication.Log;
import io.muster.replication.LogPosition;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a node's replicas from its disk. It goes through the log once, and loads a group's snapshot when it comes to
 * the group's first entry. So the groups grow and shrink together as they did before, within the memory that they had.
 */
final class GroupLoader {
    private static final Logger LOG = LoggerFactory.getLogger(GroupLoader.class);
    private static final long TRIM_EVERY_BYTES = 1 << 20;

    private static final Comparator<Start> BY_POSITION =
            Comparator.comparing(start -> start.header().position());

    private final NodeView view;
    private final Store store;
    private final Replicas groups;
    private final Store.Contents contents;
    private final NavigableMap<Integer, GroupRecord> records = new TreeMap<>();
    private final NavigableSet<Integer> unloaded = new TreeSet<>();
    private final Map<Integer, Start> children = new HashMap<>();

    /** The groups whose entries follow from the state that was loaded. */
    private final Int2ObjectMap<GroupReplica> replaying = new Int2ObjectOpenHashMap<>();

    /** Empty and removed replicas, whose entries are left over from before. */
    private final IntSet toErase = new IntOpenHashSet();

    private long untrimmedBytes;
    private @Nullable OldHolds oldHolds;

    /** The state that a log starts from. */
    private record Start(
            SnapshotHeader header,
            GroupState state,
            @Nullable GroupReplica parent) {}

    GroupLoader(NodeView view, Store store, Replicas groups, Store.Contents contents) {
        this.view = view;
        this.store = store;
        this.groups = groups;
        this.contents = contents;
        contents.records().tailMap(0).forEach((id, bytes) -> records.put(id, GroupRecord.decode(bytes)));
        unloaded.addAll(records.keySet());
    }

    void loadAll() {
        if (contents.damaged()) {
            LOG.error("The log on disk is damaged or old: every replica will be refilled from its peers");
            records.replaceAll((_, record) -> record.with(record.hardState().damaged()));
            records.forEach((id, record) -> store.saveRecord(id, record.encode()));
        }
        records.forEach((id, record) -> {
            boolean hasData = record.base() != GroupRecord.Base.NONE && record.base() != GroupRecord.Base.REMOVED;
            if (hasData && groups.leftOut.starts.isFatal(id)) {
                unloaded.remove(id);
                groups.leftOut.add(id, record, Absence.Cause.FATAL_STEP);
            }
        });
        contents.readEntries(this::replay);
        while (!unloaded.isEmpty()) { // In rising order, which puts parents before their children.
            load(unloaded.first(), null);
        }
        groups.all().stream()
                .filter(GroupReplica::hasState)
                .forEach(group -> view.clock().observe(group.state().clusterTime()));
    }

    /** Takes the state that a replayed split has made. Returns false if the disk has no data of that child. */
    boolean offer(GroupReplica parent, GroupState state, SnapshotHeader birth) {
        int id = state.start();
        GroupRecord record = records.get(id);
        if (record == null) {
            return false;
        }
        if (unloaded.contains(id) && record.base() == GroupRecord.Base.NONE) {
            load(id, null);
        } else if (unloaded.contains(id) && record.base() == GroupRecord.Base.SPLIT && !hasSnapshot(id)) {
            children.merge(id, new Start(birth, state, parent), BinaryOperator.maxBy(BY_POSITION));
        }
        return record.base() != GroupRecord.Base.NONE;
    }

    /** Only a salvage guesses what release 0.3.0 did with a Redis pipeline. An upgrade is refused instead. */
    private void foreseeHolds(GroupReplica group, Entry next) {
        group.state()
                .foreseeHolds(OldHolds.in(next, group.applier.pieces.toList()).stream()
                        .distinct()
                        .collect(Collectors.toMap(
                                hold -> hold, hold -> oldHolds().of(hold))));
    }

    /** Of all groups together, since a split can put a hold in one log and its end in another. */
    private OldHolds oldHolds() {
        if (oldHolds == null) {
            OldHolds found = new OldHolds();
            Map<Integer, Format3Calls> logs = new HashMap<>();
            contents.readEntries(entry -> found.read(
                    new Entry(entry.term(), entry.bytes()),
                    logs.computeIfAbsent(entry.group(), _ -> new Format3Calls(List.of()))));
            oldHolds = found;
        }
        return oldHolds;
    }

    private void replay(Store.LoggedEntry entry) {
        int id = entry.group();
        if (!replaying.containsKey(id) && unloaded.contains(id)) {
            load(id, entry);
        }
        GroupReplica group = replaying.get(id);
        if (group == null || group.retired) {
            if (toErase.remove(id)) {
                store.erase(id);
            }
            return;
        }
        Entry next = new Entry(entry.term(), entry.bytes());
        long commit = recordOf(id).hardState().commit();
        group.replica.restore(next, commit);
        if (commit == HardState.ALL_COMMITTED && Format3Calls.areIn(next)) {
            foreseeHolds(group, next);
        }
        group.applier.watchThrough(entry.index());
        group.applier.applyAll();
        groups.leftOut.makeRoom(0);
        untrimmedBytes += next.length();
        if (untrimmedBytes >= TRIM_EVERY_BYTES) {
            untrimmedBytes = 0;
            KeptLogs.trimTo(groups.all(), view.settings().keptLogBytes() / 2);
        }
    }

    private void load(int id, Store.@Nullable LoggedEntry first) {
        unloaded.remove(id);
        GroupRecord record = recordOf(id);
        if (record.base() == GroupRecord.Base.REMOVED) {
            groups.lifecycle.addRemoved(id, record);
            eraseLeftovers(id);
            return;
        }
        // A crash can fall between a snapshot's adoption and the record that says so. For an empty replica the
        // snapshot might instead be one that was being discarded, and fetching it again is safe.
        boolean empty = record.base() == GroupRecord.Base.NONE;
        boolean hasSnapshot = !empty && hasSnapshot(id);
        Start start = hasSnapshot ? readSnapshot(id) : startWithoutSnapshot(id, record);
        if (start == null
                && !hasSnapshot
                && record.base() == GroupRecord.Base.SPLIT
                && groups.leftOut.hasAnyBefore(id)) {
            groups.leftOut.add(id, record, Absence.Cause.PARENT_LEFT_OUT);
        }
        if (groups.leftOut.contains(id)) {
            return;
        }
        if (start == null
                || (first != null && first.index() != start.header().position().index() + 1)) {
            if (!empty) {
                LOG.error("Group {}: its data on disk is damaged, and will be refilled from its peers", id);
                contents.setSnapshotAside(id);
            }
            groups.addEmpty(
                    id,
                    empty
                            ? record.hardState()
                            : HardState.empty(record.hardState().term()));
            eraseLeftovers(id);
            return;
        }
        Log log = new Log(start.header().position(), start.header().membership());
        GroupRecord current = hasSnapshot ? GroupRecord.of(GroupRecord.Base.SNAPSHOT, record.hardState()) : record;
        GroupReplica group = groups.add(id, current, log, start.state(), true);
        group.applier.pieces.restore(start.header().pieces());
        group.eras.use(start.header().eras());
        if (start.parent() != null) {
            start.parent().dependants.add(group);
        }
        replaying.put(id, group);
        groups.leftOut.count(group);
    }

    /** A snapshot goes at once, and entries if any turn up. */
    private void eraseLeftovers(int id) {
        if (hasSnapshot(id)) {
            store.erase(id);
        } else {
            toErase.add(id);
        }
    }

    private boolean hasSnapshot(int id) {
        return store.snapshotBytes(id) > 0;
    }

    private GroupRecord recordOf(int id) {
        return Objects.requireNonNull(records.get(id));
    }

    private @Nullable Start startWithoutSnapshot(int id, GroupRecord record) {
        return switch (record.base()) {
            case FOUNDED ->
                new Start(
                        new SnapshotHeader(LogPosition.BIRTH, record.membership()),
                        view.states().empty(id, record.end(), record.version()),
                        null);
            case SPLIT -> children.remove(id);
            case NONE, SNAPSHOT, REMOVED -> null;
        };
    }

    private @Nullable Start readSnapshot(int id) {
        Reading reading = new Reading(id);
        boolean whole = contents.readSnapshot(id, reading::add) == Store.SnapshotCondition.WHOLE;
        return whole && reading.reader != null
                ? new Start(reading.reader.header(), reading.reader.finish(), null)
                : null;
    }

    /** One snapshot, which is given up if the heap has no room for it. */
    private final class Reading {
        private final int id;
        private @Nullable SnapshotReader reader = new SnapshotReader(view.states());
        private long chunks;

        Reading(int id) {
            this.id = id;
        }

        void add(byte[] chunk) {
            if (reader == null) {
                return;
            }
            chunks++;
            int step = groups.leftOut.starts.begin(id, -chunks);
            reader.add(chunk);
            groups.leftOut.starts.end(step);
            if (!groups.leftOut.makeRoom(reader.bytes())) {
                reader = null;
                groups.leftOut.add(id, recordOf(id), Absence.Cause.TOO_MUCH_DATA);
            }
        }
    }
}
