package io.muster.node.tasks;

import io.muster.node.pile.Pile;
import io.muster.node.pile.PileMemory;
import io.muster.node.pile.Pulls;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.map.KeyShapes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Payload;
import io.muster.state.apply.CheckedKeys;
import io.muster.state.apply.StagedWrites;
import io.muster.state.apply.Staging;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The writes of some attempts, by step and slot, with their merges added up in piles. Any threads may add to it at once,
 * and afterwards encode it at once.
 */
final class PiledWrites {
    /** Mostly for the calls that it becomes. */
    static final int BYTES_PER_STOP = 768;

    private static final int BYTES_PER_ENTRY = 128;
    private static final int STRETCH_BYTES = 4 << 20;
    private static final int MOST_ADDED_IN_TURN = 16;

    private final Map<Stop, Run> runs = new ConcurrentHashMap<>();
    private final Set<String> mapsWithMerges = ConcurrentHashMap.newKeySet();
    private final Set<String> mapsWithOtherWrites = ConcurrentHashMap.newKeySet();
    private final IdentityHashMap<Entry, CheckedKeys> checkedKeys = new IdentityHashMap<>(0);
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong nodeBytes;
    private final PileMemory memory;
    private volatile boolean hasTotals;

    /** Where some writes go, and when. */
    record Stop(int step, int slot) implements Comparable<Stop> {
        @Override
        public int compareTo(Stop other) {
            return step != other.step ? Integer.compare(step, other.step) : Integer.compare(slot, other.slot);
        }
    }

    /** Some of a stop's writes that follow one another. */
    record Stretch(Stop stop, int from, int to, long mostEncodedBytes) {
        /** For a wave, which has only one step. */
        ByteWriter writeTo(ByteWriter out) {
            return out.varint(stop.slot).varint(from).varint(to).varint(mostEncodedBytes);
        }

        static Stretch read(ByteReader in) {
            return new Stretch(new Stop(0, in.natural()), in.natural(), in.natural(), in.varint());
        }
    }

    private record Target(String object, Object withinObject) {}

    /** A whole operation, or the names of one and its total. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(
            String object,
            byte[] head,
            boolean leads,
            @Nullable Target target,
            @Nullable Pile total) {
        long mostEncodedBytes() {
            return 8L + head.length + (total == null ? 0 : total.mostEncodedBytes());
        }

        CallView view() {
            return new CallView().wrapOperation(head, 0, head.length);
        }

        KeyShapes shapes() {
            if (total == null) {
                return new KeyShapes(view().method().toString(), view().arguments());
            }
            ByteWriter out = new ByteWriter();
            total.writeTo(out);
            return new KeyShapes(Combiner.METHOD, new ByteReader(out.array(), 0, out.size()));
        }

        long bytes() {
            return BYTES_PER_ENTRY + head.length + (total == null ? 0 : total.bytes());
        }
    }

    /** @param nodeBytes what all the node's tasks hold */
    PiledWrites(PileMemory memory, AtomicLong nodeBytes) {
        this.memory = memory;
        this.nodeBytes = nodeBytes;
    }

    /** Keeps none of the writes' bytes. */
    void add(List<AttemptWrite> writes) {
        if (writes.size() <= MOST_ADDED_IN_TURN) {
            addInTurn(writes);
            return;
        }
        Map<Boolean, List<AttemptWrite>> byKind =
                writes.stream().collect(Collectors.partitioningBy(AttemptWrite::sumsManyKeys));
        addInTurn(byKind.getOrDefault(false, List.of()));
        byKind.getOrDefault(true, List.of()).stream()
                .collect(Collectors.groupingBy(
                        write -> List.of(write.step(), write.object()), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::addByHalves);
    }

    /** Each addition to such a total walks all its keys, so only totals of like size are added. */
    private void addByHalves(List<AttemptWrite> sums) {
        if (sums.size() <= MOST_ADDED_IN_TURN) {
            addInTurn(sums);
            return;
        }
        PiledWrites both = new PiledWrites(memory, nodeBytes);
        both.addByHalves(sums.subList(0, sums.size() / 2));
        both.addByHalves(sums.subList(sums.size() / 2, sums.size()));
        takeOver(both);
    }

    private void addInTurn(List<AttemptWrite> writes) {
        long gained = 0;
        for (AttemptWrite write : writes) {
            gained += runAt(new Stop(write.step(), write.slot())).add(write);
            if (write.isOfMap()) {
                (write.isMerge() ? mapsWithMerges : mapsWithOtherWrites).add(write.object());
            }
        }
        count(gained);
    }

    /** Adds the sums of another, which nobody else is using, and frees that. */
    void takeOver(PiledWrites other) {
        other.runs.forEach((stop, run) -> count(runAt(stop).takeOver(run.entries)));
        mapsWithMerges.addAll(other.mapsWithMerges);
        other.runs.clear();
        other.free();
    }

    long bytes() {
        return bytes.get();
    }

    boolean hasTotals() {
        return hasTotals;
    }

    /** Whether some merges may meet other values than their maps hold now. */
    boolean mayReplaceMergedKeys() {
        return mapsWithOtherWrites.stream().anyMatch(mapsWithMerges::contains);
    }

    /** Finds the merges' {@link CheckedKeys}, between adding and encoding. Returns why one of them would be refused, or null. */
    @Nullable
    String checkReplacedKeys() {
        Map<String, List<Entry>> byMap = runs.keySet().stream()
                .sorted()
                .flatMap(stop -> runAt(stop).entries.stream())
                .filter(entry -> mapsWithMerges.contains(entry.object) && mapsWithOtherWrites.contains(entry.object))
                .collect(Collectors.groupingBy(Entry::object, LinkedHashMap::new, Collectors.toList()));
        for (List<Entry> entries : byMap.values()) {
            String mismatch = new ReplacedKeys<>(entries, Entry::shapes, checkedKeys)
                    .check(entries.stream().mapToLong(Entry::bytes).sum());
            if (mismatch != null) {
                CallView call = entries.getFirst().view();
                return StagedWrites.describeRefusal(
                        call.type().toString(), call.name().toString(), mismatch);
            }
        }
        return null;
    }

    int stopCount() {
        return runs.size();
    }

    /** All the writes in their order, in stretches that are short enough to be copied. */
    List<Stretch> stretches() {
        return stretchesOf(STRETCH_BYTES);
    }

    /** The same as a wave's parts, several of which fit into one sum. */
    List<Stretch> parts() {
        return stretchesOf(mostSumBytes(memory) / 4);
    }

    /** Nothing is added to a sum of this length, which must fit a packet, and the piles' memory as it is copied. */
    static long mostSumBytes(PileMemory memory) {
        return Math.min(memory.limitBytes() / 3, Pulls.MOST_ANSWER_BYTES);
    }

    private List<Stretch> stretchesOf(long bytes) {
        return runs.keySet().stream()
                .sorted()
                .flatMap(stop -> runAt(stop).cut(stop, bytes).stream())
                .toList();
    }

    Stretch allAt(Stop stop) {
        Run run = runs.get(stop);
        return run == null
                ? new Stretch(stop, 0, 0, 0)
                : run.cut(stop, Long.MAX_VALUE).getFirst();
    }

    /** The writes as {@code stage} takes them, or null if they have been freed. */
    @Nullable
    Payload encode(Stretch stretch) {
        Run run = runs.get(stretch.stop);
        return run == null ? null : run.encode(stretch);
    }

    /** Nothing may be added during or after this. */
    void free() {
        runs.values().forEach(Run::free);
        runs.clear();
        count(-bytes());
    }

    private Run runAt(Stop stop) {
        Run run = runs.get(stop);
        return run != null ? run : runs.computeIfAbsent(stop, _ -> new Run());
    }

    private void count(long gained) {
        bytes.addAndGet(gained);
        nodeBytes.addAndGet(gained);
    }

    /** The writes of one stop, in their order. */
    private final class Run {
        private final List<Entry> entries = new ArrayList<>(1);
        private final Map<Target, Pile> totals = new HashMap<>(2);

        synchronized long add(AttemptWrite write) {
            Partial more = write.partial();
            if (more == null) {
                return append(new Entry(write.object(), copyOf(write, write.length()), write.leads(), null, null));
            }
            Target target = new Target(write.object(), more.target());
            Pile open = totals.get(target);
            long before = open == null ? 0 : open.bytes();
            if (open != null && isShortEnough(open) && mayAdd(open, more) && open.add(more)) {
                return open.bytes() - before;
            }
            Pile fresh = new Pile(memory);
            fresh.add(more);
            return append(new Entry(write.object(), copyOf(write, write.namesLength()), write.leads(), target, fresh));
        }

        private boolean isShortEnough(Pile open) {
            long most = mostSumBytes(memory);
            return open.bytes() < most || open.mostEncodedBytes() < most;
        }

        /** Sparse sums become dense only if there is room. */
        private boolean mayAdd(Pile open, Partial more) {
            long growth = open.growthOnAdding(more);
            return growth <= open.bytes() + 2 * more.bytes() || memory.hasRoomFor(growth);
        }

        synchronized long takeOver(List<Entry> others) {
            long gained = 0;
            for (Entry other : others) {
                Pile open = totals.get(other.target);
                long before = open == null ? 0 : open.bytes();
                boolean added = open != null
                        && other.total != null
                        && isShortEnough(open)
                        && open.takeOver(other.total, more -> mayAdd(open, more));
                gained += open != null && added ? open.bytes() - before : append(other);
            }
            return gained;
        }

        private long append(Entry entry) {
            entries.add(entry);
            if (entry.target != null && entry.total != null) {
                hasTotals = true;
                totals.put(entry.target, entry.total);
            }
            return entry.bytes() + (entries.size() == 1 ? BYTES_PER_STOP : 0);
        }

        synchronized List<Stretch> cut(Stop stop, long mostBytes) {
            List<Stretch> stretches = new ArrayList<>(1);
            int from = 0;
            long length = 0;
            for (int i = 0; i < entries.size(); i++) {
                if (length >= mostBytes) {
                    stretches.add(new Stretch(stop, from, i, length));
                    from = i;
                    length = 0;
                }
                length += entries.get(i).mostEncodedBytes();
            }
            stretches.add(new Stretch(stop, from, entries.size(), length));
            return stretches;
        }

        synchronized @Nullable Payload encode(Stretch stretch) {
            if (entries.isEmpty()) {
                return null;
            }
            ByteWriter out = new ByteWriter(Math.toIntExact(stretch.mostEncodedBytes));
            for (Entry entry : entries.subList(stretch.from, stretch.to)) {
                CheckedKeys checked = checkedKeys.get(entry);
                if (checked != null) {
                    checked.writeTo(out);
                }
                int begun = Staging.beginWrite(out, entry.total != null, entry.leads);
                out.raw(entry.head);
                if (entry.total != null) {
                    entry.total.writeTo(out);
                }
                out.endSection(begun);
            }
            return Payload.of(out.array(), 0, out.size());
        }

        synchronized void free() {
            for (Entry entry : entries) {
                if (entry.total != null) {
                    entry.total.free();
                }
            }
            entries.clear();
        }
    }

    private static byte[] copyOf(AttemptWrite write, int length) {
        return Arrays.copyOfRange(write.bytes(), write.offset(), write.offset() + length);
    }
}
