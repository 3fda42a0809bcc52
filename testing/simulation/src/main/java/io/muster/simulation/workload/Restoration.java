package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteWriter;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Restores a backup into a new cluster by the calls that {@code muster restore} makes, and then reads every object. */
public final class Restoration implements Workload {
    private static final long ATTEMPT = 1;
    private static final int FEW_PARTS = 4;

    /** The tiniest queue logs 4 KiB in each commit, which takes up to an eighth of a second. */
    public static final long SLOWEST_BYTES_PER_SECOND = 32 << 10;

    private final Cluster cluster;
    private final SimulatedBackup backup;
    private final Dice dice;
    private final NavigableMap<Integer, Lane> lanes = new TreeMap<>();
    private int lanesLoaded;
    private long repeatedBytes;
    private long advancedAt;
    private boolean restored;
    private boolean finishing;
    private int compared;

    /** The slots that one group had at the start. Should it split, each batch goes to every part. */
    private record Lane(int start, int end, List<ByteWriter> batches) {}

    public Restoration(Cluster cluster, SimulatedBackup backup) {
        this.cluster = cluster;
        this.backup = backup;
        dice = cluster.world().newDice();
        cluster.newestMap()
                .groups()
                .forEach(group -> lanes.put(group.id(), new Lane(group.id(), group.end(), new ArrayList<>())));
        cutIntoBatches(dice.spread(4 << 10, 128 << 10));
        changeAll(
                "restore-begin",
                List.of(ATTEMPT, "simulated"),
                () -> lanes.values().forEach(lane -> load(lane, 0)));
    }

    private void cutIntoBatches(long batchBytes) {
        backup.unpackTo((start, end, piece) -> {
            for (int slot = start; slot < end; ) {
                Lane lane = requireNonNull(lanes.floorEntry(slot)).getValue();
                if (lane.batches.isEmpty() || lane.batches.getLast().size() >= batchBytes) {
                    lane.batches.add(new ByteWriter());
                }
                lane.batches.getLast().raw(piece.toArray());
                slot = lane.end;
            }
        });
    }

    /** It dawdles, so that faults and snapshots come between its batches. */
    private void load(Lane lane, int sent) {
        if (sent < lane.batches.size()) {
            Set<Integer> reached = new HashSet<>();
            IntFunction<List<Object>> arguments = slot -> {
                if (reached.add(slot) && reached.size() > FEW_PARTS) {
                    advancedAt = cluster.world().now();
                    repeatedBytes += lane.batches.get(sent).size();
                }
                return List.of(ATTEMPT, sent + 1, lane.batches.get(sent).toArray(), true);
            };
            cluster.world()
                    .after(
                            dice.nextLong(8 * SECOND / lane.batches.size()),
                            () -> cluster.operator()
                                    .changeGroups(
                                            lane.start,
                                            lane.end,
                                            "restore-load",
                                            arguments,
                                            () -> load(lane, sent + 1)));
        } else if (++lanesLoaded == lanes.size()) {
            changeAll("restore-finish", List.of(ATTEMPT), () -> {
                restored = true;
                compareIfDue();
            });
        }
    }

    private void changeAll(String method, List<Object> arguments, Runnable then) {
        cluster.operator().changeGroups(0, Slots.DIRECTORY + 1, method, _ -> arguments, then);
    }

    /** Only many parts on a tiny queue take minutes, so a few earn no time. A call that is made again earns none. */
    @Override
    public long deadline(long usual) {
        return Math.clamp(advancedAt + MINUTE, usual, usual + repeatedBytes * SECOND / SLOWEST_BYTES_PER_SECOND);
    }

    @Override
    public void finish() {
        finishing = true;
        compareIfDue();
    }

    private void compareIfDue() {
        if (!restored || !finishing) {
            return;
        }
        cluster.world().count("cluster", "backup restored");
        SimulatedClient client = cluster.connect("client", null);
        backup.reads.forEach((look, expected) -> client.follow(
                        client.muster().readAsync(look.type(), look.name(), look.method()))
                .then(found -> {
                    if (!found.equals(expected)) {
                        throw new Violation(
                                look + " gave " + expected + " in the backup, and " + found + " after its restore");
                    }
                    compared++;
                }));
    }

    @Override
    public boolean isFinished() {
        return compared == backup.reads.size();
    }
}
