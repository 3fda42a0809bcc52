package io.muster.simulation.cluster;

import io.muster.node.group.Group;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Holds replicas against one another, and against their own earlier lives. */
final class Audit {
    private final World world;
    private final Map<EntryId, Written> entries = new HashMap<>();
    private final Map<StateId, Digest> digests = new HashMap<>();

    private record EntryId(int group, long index, long term) {}

    /** An entry that only one machine has written may be lost there, and its place used again. */
    private record Written(byte[] bytes, Machine machine, boolean shared) {}

    private record StateId(int group, long index) {}

    private record Digest(long value, String seenOn) {}

    Audit(World world) {
        this.world = world;
    }

    void appended(Machine machine, int group, long index, long term, byte[] bytes) {
        EntryId id = new EntryId(group, index, term);
        Written before = entries.get(id);
        boolean shared = before != null && (before.shared || !before.machine.equals(machine));
        if (before != null && shared && !Arrays.equals(before.bytes, bytes)) {
            throw new Violation(machine + " and " + before.machine + " logged different bytes as " + id);
        }
        entries.put(id, new Written(bytes, machine, shared));
    }

    void compare(RunningNode node) {
        if (node.status().digestMismatches() > 0) {
            throw new Violation(node + " found by its own audit that replicas differ");
        }
        for (Group replica : node.node().replicas()) {
            if (replica.hasState()) {
                WatchedStates.digest(replica.state())
                        .ifPresent(digest -> compare(
                                new StateId(replica.id(), replica.appliedIndex()),
                                new Digest(digest, node.toString())));
            }
        }
    }

    private void compare(StateId id, Digest digest) {
        Digest before = digests.putIfAbsent(id, digest);
        if (before != null && before.value != digest.value) {
            throw new Violation("replicas differ at " + id + ": " + before + " and " + digest);
        }
        if (before != null && !before.seenOn.equals(digest.seenOn)) {
            world.tally().count("digests compared");
        }
    }

    /** A forced recovery may take back what was applied. */
    void forget() {
        digests.clear();
    }
}
