package io.muster.simulation.oldlogs;

import io.muster.node.entry.Commands;
import io.muster.node.entry.Pieces;
import io.muster.replication.Entry;
import io.muster.state.GroupStates;
import io.muster.state.core.Slots;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Takes the logs of a run of a release's own simulator, which hold what only nodes write: totals, cohorts and batches of tasks. */
public final class SimulatedLogs {
    private static final int ENTRIES_PER_SNAPSHOT = 150;

    /** By group and index. */
    private static final TreeMap<Integer, TreeMap<Long, Entry>> LOGS = new TreeMap<>();

    private SimulatedLogs() {}

    /** The release's nodes call this. */
    public static void onAppend(int group, long index, long term, byte[] bytes) {
        LOGS.computeIfAbsent(group, _ -> new TreeMap<>())
                .merge(index, new Entry(term, bytes), (old, given) -> given.term() > old.term() ? given : old);
    }

    static History record(Release release, long seed) {
        return record(release, seed, () -> release.callStatic("SeededRun", "run", seed, null));
    }

    /** What the release makes of the entries that the run passes to {@link #onAppend}. */
    static synchronized History record(Release release, long seed, Runnable run) {
        LOGS.clear();
        run.run();
        ReleasedGroups groups =
                new ReleasedGroups(release, "simulated-" + seed, GroupStates.DEFAULT_FORGET_AFTER_MILLIS);
        TreeSet<Integer> founded = new TreeSet<>(LOGS.keySet());
        LOGS.values().stream()
                .flatMap(log -> log.values().stream())
                .filter(entry -> entry.kind() == Commands.SPLIT)
                .forEach(split -> founded.remove(split.body().natural()));
        founded.forEach(id -> groups.found(id, id == Slots.DIRECTORY ? id + 1 : founded.higher(id)));
        LOGS.forEach((group, log) -> {
            if (groups.ids().contains(group)) {
                apply(log, group, groups);
            }
        });
        return groups.history;
    }

    private static void apply(Map<Long, Entry> log, int group, ReleasedGroups groups) {
        Pieces pieces = new Pieces();
        log.forEach((index, entry) -> {
            pieces.dropUnlessOfTerm(entry.term());
            switch (entry.kind()) {
                case Commands.PIECE -> pieces.add(entry);
                case Commands.LAST_PIECE ->
                    groups.apply(group, Pieces.join(pieces.take(entry)).bytes().toArray());
                default -> groups.apply(group, entry.bytes().toArray());
            }
            if (index % ENTRIES_PER_SNAPSHOT == 0) {
                groups.snapshot(group);
            }
        });
        groups.snapshot(group);
    }
}
