package io.muster.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Payload;
import io.muster.replication.Log;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Holds replicas against one another, and against their own earlier lives. */
final class ReplicaAudit {
    private final World world;
    private final Map<EntryId, List<Copy>> entries = new HashMap<>();

    /** The machines that were given a folder after the entry had been logged in it, and have not logged it again. */
    private final Map<EntryId, List<Machine>> heirs = new HashMap<>();

    private final Map<StateId, Digest> digests = new HashMap<>();

    private final Map<List<Long>, EntryId> firstOfTerm = new HashMap<>();
    private final Map<Integer, Long> answeredThrough = new HashMap<>();
    private final Map<Integer, Long> checkedThrough = new HashMap<>();

    record EntryId(int group, long index, long term) {}

    /** An entry in one machine's log. It may count once it is synced and its replica has recovered, or has died. */
    record Copy(Machine machine, Payload bytes, int hashWhenLogged, BooleanSupplier mayBeDurable) {}

    private record StateId(int group, long index) {}

    private record Digest(long value, String seenOn) {}

    ReplicaAudit(World world) {
        this.world = world;
    }

    void forget() {
        Stream.of(entries, heirs, digests, firstOfTerm, answeredThrough, checkedThrough)
                .forEach(Map::clear);
    }

    boolean hasLogged(Machine machine, EntryId id, Payload bytes) {
        return entries.getOrDefault(id, List.of()).stream()
                .anyMatch(copy -> copy.machine.equals(machine) && copy.bytes.equals(bytes));
    }

    /** Two logs agree wherever index and term do. An entry that never left its folder may be lost, and replaced. */
    void appended(EntryId id, Copy copy) {
        List<Copy> copies = entries.computeIfAbsent(id, _ -> new ArrayList<>(3));
        copies.removeIf(other -> isSameFolder(other.machine, copy.machine) && !other.bytes.equals(copy.bytes));
        for (Copy other : copies) {
            if (!other.bytes.equals(copy.bytes)) {
                throw new Violation(copy.machine + " and " + other.machine + " logged different bytes as " + id);
            }
        }
        copies.add(copy);
        Optional.ofNullable(heirs.get(id)).ifPresent(machines -> machines.remove(copy.machine));
        firstOfTerm.putIfAbsent(List.of((long) id.group, id.term), id);
    }

    void onFolderCopied(Machine original, Machine heir) {
        entries.forEach((id, copies) -> {
            if (copies.stream().anyMatch(copy -> copy.machine.equals(original))
                    || heirs.getOrDefault(id, List.of()).contains(original)) {
                heirs.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(heir);
            }
        });
    }

    /** An heir counts only while a trusted replica there really has the entry in its log. */
    private static boolean stillHolds(Machine heir, EntryId id) {
        RunningNode running = heir.running();
        return running != null
                && running.node().replicas().stream()
                        .anyMatch(held ->
                                held.id == id.group && !held.replica.isRecovering() && has(held.replica.log(), id));
    }

    private static boolean has(Log log, EntryId id) {
        return id.index <= log.base().index() || (id.index <= log.lastIndex() && log.termAt(id.index) == id.term);
    }

    private static boolean isSameFolder(Machine earlier, Machine later) {
        return earlier.equals(later) || (earlier.id() == later.id() && !earlier.isMember());
    }

    /** Entries that wait their turn are checked when they commit, as the voters and the primary may change meanwhile. */
    void committedAhead(ReplicaReport primary, List<Integer> swapping, long commit) {
        EntryId id = new EntryId(primary.group(), commit, primary.term());
        if (commit > checkedThrough.getOrDefault(id.group, 0L) && entries.containsKey(id)) {
            requireMajority(id, primary, swapping);
            checkedThrough.put(id.group, commit);
        }
    }

    /** P1 at its source. The history would show a breach only if power failed within the next millisecond. */
    void applying(ReplicaReport primary, List<Integer> swapping) {
        EntryId id = new EntryId(primary.group(), primary.appliedIndex(), primary.term());
        boolean firstTime = id.index > answeredThrough.getOrDefault(id.group, 0L);
        answeredThrough.merge(id.group, id.index, Math::max);
        if (id.index <= checkedThrough.getOrDefault(id.group, 0L)) {
            return;
        }
        if (entries.containsKey(id)) {
            requireMajority(id, primary, swapping);
        } else if (firstTime) {
            // An entry of an earlier term is safe only under one of this term.
            requireMajority(requireNonNull(firstOfTerm.get(List.of((long) id.group, id.term))), primary, swapping);
        }
    }

    /** While one voter takes another's place, it takes a majority without the one, and also without the other. */
    private void requireMajority(EntryId id, ReplicaReport primary, List<Integer> swapping) {
        for (Copy copy : entries.getOrDefault(id, List.of())) {
            if (copy.bytes.hashCode() != copy.hashWhenLogged) {
                throw new Violation(copy.machine + " changed the bytes of " + id + " after it logged them");
            }
        }
        for (int leftOut : swapping.isEmpty() ? List.of(-1) : swapping) {
            List<Integer> voters =
                    primary.voters().stream().filter(node -> node != leftOut).toList();
            long durable = Stream.concat(
                            entries.getOrDefault(id, List.of()).stream()
                                    .filter(copy -> copy.mayBeDurable.getAsBoolean())
                                    .map(Copy::machine),
                            heirs.getOrDefault(id, List.of()).stream().filter(heir -> stillHolds(heir, id)))
                    .map(Machine::id)
                    .filter(voters::contains)
                    .distinct()
                    .count();
            if (2 * durable <= voters.size()) {
                throw new Violation(
                        id + " was relied on while on the trusted disks of only " + durable + " of " + voters);
            }
        }
    }

    void compare(RunningNode node) {
        if (node.node().contradictions() > 0) {
            throw new Violation(node + " got a message that contradicts its history");
        }
        if (node.status().digestMismatches() > 0) {
            throw new Violation(node + " found by its own audit that replicas differ");
        }
        for (GroupReplica replica : node.node().replicas()) {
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
}
