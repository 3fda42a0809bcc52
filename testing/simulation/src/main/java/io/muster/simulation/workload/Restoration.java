package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.util.Objects.requireNonNullElse;

import io.muster.client.Namespace;
import io.muster.placement.map.GroupPlacement;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.state.apply.OperatorMethods;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.NamespaceSieve;
import io.muster.state.snapshot.Unpacker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restores a backup into a new cluster by the calls that {@code muster restore} makes, and then reads every object. */
public final class Restoration implements Workload {
    private static final long ATTEMPT = 1;
    private static final int FEW_PARTS = 4;

    /** The tiniest queue logs 4 KiB in each commit, which takes up to an eighth of a second. */
    public static final long SLOWEST_BYTES_PER_SECOND = 32 << 10;

    private final Cluster cluster;
    private final SimulatedBackup backup;
    private final Dice dice;
    private final long batchBytes;

    /** Null if the whole cluster is restored. */
    private @Nullable Namespace namespace;

    private int lanesLeft;
    private long repeatedBytes;
    private long advancedAt;
    private boolean restored;
    private boolean finishing;
    private int compared;

    @SuppressWarnings("ArrayRecordComponent")
    private record Piece(int start, int end, byte[] bytes) {}

    /**
     * The slots that one group had when it last answered. If it has split since, a batch goes whole to every part.
     *
     * @param pieces those that are still to be sent
     */
    private record Lane(int start, int end, Queue<Piece> pieces) {
        static Lane of(int start, int end, Collection<Piece> among) {
            return new Lane(
                    start,
                    end,
                    among.stream()
                            .filter(piece -> piece.start < end && piece.end > start)
                            .collect(Collectors.toCollection(ArrayDeque::new)));
        }
    }

    public Restoration(Cluster cluster, SimulatedBackup backup) {
        this(cluster, backup, false);
    }

    /** As a namespace, the backup's default one goes into a cluster that serves others meanwhile. */
    public Restoration(Cluster cluster, SimulatedBackup backup, boolean asNamespace) {
        this.cluster = cluster;
        this.backup = backup;
        dice = cluster.world().newDice();
        batchBytes = dice.spread(4 << 10, 128 << 10);
        List<Piece> pieces = new ArrayList<>();
        Unpacker.Sink sink = (start, end, piece) -> pieces.add(new Piece(start, end, piece.toArray()));
        backup.unpackTo(asNamespace ? new NamespaceSieve(CallHeader.DEFAULT_NAMESPACE, sink) : sink);
        pieces.removeIf(piece -> asNamespace && piece.start == Slots.DIRECTORY);
        List<Lane> lanes = cluster.newestMap().groups().stream()
                .sorted(Comparator.comparingInt(GroupPlacement::id))
                .map(group -> Lane.of(group.id(), group.end(), pieces))
                .toList();
        lanesLeft = lanes.size();
        Runnable load = () -> lanes.forEach(lane -> begin(lane, 0, new TreeSet<>()));
        if (!asNamespace) {
            changeAll("restore-begin", List.of(ATTEMPT, "simulated"), load);
            return;
        }
        cluster.operator().createNamespace("restored", created -> {
            namespace = created;
            changeAll(OperatorMethods.BEGIN_NAMESPACE, List.of(ATTEMPT, created.generation(), 0), load);
        });
    }

    private void begin(Lane lane, int sent, NavigableSet<Integer> knownParts) {
        int batches = 0;
        for (Queue<Piece> left = new ArrayDeque<>(lane.pieces); !left.isEmpty(); batches++) {
            takeBatch(left);
        }
        load(lane, sent, knownParts, 8 * SECOND / Math.max(1, batches));
    }

    private byte[] takeBatch(Queue<Piece> pieces) {
        ByteWriter batch = new ByteWriter();
        while (!pieces.isEmpty() && batch.size() < batchBytes) {
            batch.raw(pieces.remove().bytes);
        }
        return batch.toArray();
    }

    /**
     * It dawdles, so that faults and snapshots come between its batches. Like the command, it has filled the next batch by
     * the time that it learns of a split.
     */
    private void load(Lane lane, int sent, NavigableSet<Integer> knownParts, long longestPause) {
        if (lane.pieces.isEmpty()) {
            onLaneLoaded();
            return;
        }
        byte[] batch = takeBatch(lane.pieces);
        NavigableSet<Integer> reached = new TreeSet<>();
        IntFunction<List<Object>> arguments = slot -> {
            if (reached.add(slot) && reached.size() > FEW_PARTS) {
                advancedAt = cluster.world().now();
                repeatedBytes += batch.length;
            }
            return List.of(ATTEMPT, sent + 1, batch, true);
        };
        Runnable goOn = () -> {
            if (knownParts.size() <= 1) {
                load(lane, sent + 1, reached, longestPause);
                return;
            }
            lanesLeft += knownParts.size() - 1;
            for (int start : knownParts) {
                int end = requireNonNullElse(knownParts.higher(start), lane.end);
                begin(Lane.of(start, end, lane.pieces), sent + 1, reached.subSet(start, true, end, false));
            }
        };
        cluster.world()
                .after(
                        dice.nextLong(longestPause),
                        () -> cluster.operator().changeGroups(lane.start, lane.end, "restore-load", arguments, goOn));
    }

    private void onLaneLoaded() {
        if (--lanesLeft == 0) {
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
        cluster.world().count("cluster", namespace == null ? "backup restored" : "namespace restored");
        SimulatedClient client = cluster.connect("client", namespace);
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
