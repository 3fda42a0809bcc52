package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;

import io.muster.protocol.CallHeader;
import io.muster.protocol.SparseDoubles;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.StateReads;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.Reconciliation;
import io.muster.state.snapshot.Unpacker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A copy of every group of a cluster at rest, and what a read of each object in its default namespace gives. */
public final class SimulatedBackup {
    /** Too long for one part of a snapshot, so that a restore has it half loaded for a while. */
    private static final int LONG_VECTOR = 40_000;

    private static final String LARGE_MAP = "long-vectors";

    final Map<ModelRequest, ModelResult> reads = new LinkedHashMap<>();
    private final NavigableMap<Integer, GroupState> states = new TreeMap<>();

    public SimulatedBackup(Cluster cluster, Dice dice) {
        addLargeMap(cluster, dice);
        for (int slot = 0;
                slot <= Slots.DIRECTORY;
                slot = states.lastEntry().getValue().end()) {
            copy(cluster, slot);
        }
        cluster.history().looksAtEveryObject(CallHeader.DEFAULT_NAMESPACE).stream()
                .filter(look -> !look.type().equals("turn")) // A deployed object is read through the log.
                .forEach(this::read);
        read(ModelRequest.lookAt("map", LARGE_MAP));
    }

    /** The sum is exact, and only the vector's last part needs more than one number for an element. */
    private static void addLargeMap(Cluster cluster, Dice dice) {
        SimulatedClient client = cluster.connect("client", null);
        Object tiny = new SparseDoubles(LONG_VECTOR, new int[] {LONG_VECTOR - 1}, new double[] {1e-30});
        for (Object term : List.of(dice.doubles(LONG_VECTOR).toArray(), tiny)) {
            Answer answer = client.follow(client.muster().callAsync("map", LARGE_MAP, "merge", "sum", term));
            if (!cluster.world().runUntil(answer::isGiven, 3 * MINUTE)) {
                throw new Violation("a healthy cluster left a merge waiting");
            }
        }
    }

    private void copy(Cluster cluster, int group) {
        if (!cluster.world()
                .pollUntil(() -> states.computeIfAbsent(group, cluster::copyOf) != null, 10 * MILLISECOND, MINUTE)) {
            throw new Violation("group " + group + " never had a primary that was free for a backup");
        }
    }

    private void read(ModelRequest look) {
        StateReads.read(states, look).ifPresent(result -> reads.put(look, result));
    }

    /** A restore of one namespace would not bring them. */
    public boolean hasDeployedTypes() {
        return states.values().stream()
                .anyMatch(state -> !Reconciliation.typesOf(state).isEmpty());
    }

    void unpackTo(Unpacker.Sink sink) {
        List<Unpacker> unpackers = new ArrayList<>();
        Unpacker.Numbers numbers = new Unpacker.Numbers();
        for (GroupState state : states.values()) {
            unpackers.add(new Unpacker(sink, new MemorySpill(new ArrayList<>()), numbers));
            GroupState.Snapshot snapshot = state.freeze();
            for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
                unpackers.getLast().add(chunk);
            }
        }
        Unpacker.finish(unpackers);
    }

    private record MemorySpill(List<byte[]> kept) implements Unpacker.Spill {
        @Override
        public long put(byte[] bytes, int offset, int length) {
            kept.add(Arrays.copyOfRange(bytes, offset, offset + length));
            return kept.size() - 1L;
        }

        @Override
        public byte[] get(long place) {
            return kept.get((int) place);
        }
    }
}
