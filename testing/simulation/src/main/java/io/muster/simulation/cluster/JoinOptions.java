package io.muster.simulation.cluster;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Each machine's {@code --join}. As in a unit file, it is written once and then goes stale. */
final class JoinOptions {
    private final Cluster cluster;
    private final Map<Machine, List<String>> byMachine = new HashMap<>();

    JoinOptions(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Whoever is at those addresses now. */
    List<Machine> seedsOf(Machine machine) {
        return addressesOf(machine).stream()
                .map(cluster::findMachineAt)
                .filter(Objects::nonNull)
                .toList();
    }

    void nameTwoMembers(Machine machine) {
        byMachine.put(
                machine, othersThan(machine).limit(2).map(Machine::address).toList());
    }

    void copy(Machine original, Machine copy) {
        byMachine.put(copy, addressesOf(original));
    }

    /** The manual asks for a new option in one case only: the node is not where it is listed, and every node that it knows has moved or is blank. */
    void reviseIfAllHaveMoved(Machine machine, ClusterMap known) {
        List<String> addresses = Stream.concat(
                        addressesOf(machine).stream(),
                        known.members().stream()
                                .map(Member::address)
                                // A founder does not ask at its own listed address, even if another node has moved
                                // there.
                                .filter(listed ->
                                        !machine.awaitsIdentity() || !listed.equals(known.addressOf(machine.id()))))
                .toList();
        boolean isAtListedAddress = Stream.of(known, cluster.newestMap())
                .allMatch(map -> machine.address().equals(map.addressOf(machine.id())));
        if (!isAtListedAddress && othersThan(machine).noneMatch(other -> addresses.contains(other.address()))) {
            machine.count("given a new --join");
            nameTwoMembers(machine);
        }
    }

    private List<String> addressesOf(Machine machine) {
        return byMachine.getOrDefault(machine, List.of());
    }

    private Stream<Machine> othersThan(Machine machine) {
        return cluster.members().stream()
                .filter(other -> other.id() != machine.id()
                        && !other.awaitsIdentity()
                        && !cluster.newestMap().hasRemoved(other.id()));
    }
}
