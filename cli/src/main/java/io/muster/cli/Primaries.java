package io.muster.cli;

import io.muster.bench.store.Routes;
import io.muster.client.Muster;
import io.muster.node.NodeStatus;
import io.muster.placement.ClusterMap;
import io.muster.protocol.Operation;
import io.muster.state.Slots;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Which node leads each group, as an index into the addresses. A stale answer only means that a call is relayed. */
record Primaries(List<String> addresses, NavigableMap<Integer, Integer> byGroup) {
    static Primaries ask(Supplier<Muster.Builder> clients) {
        List<String> addresses = ClusterMap.decode(read(clients.get(), "map")).servingAddresses();
        NavigableMap<Integer, Integer> byGroup = new TreeMap<>();
        for (String address : addresses) {
            NodeStatus status =
                    NodeStatus.decode(read(clients.get().addresses(address).pinned(), "status"));
            status.replicas().stream()
                    .filter(replica -> replica.primary() == status.node())
                    .forEach(replica -> byGroup.put(replica.group(), addresses.indexOf(address)));
        }
        return new Primaries(addresses, byGroup);
    }

    Routes routes() {
        return new Routes(
                addresses,
                name -> Objects.requireNonNull(byGroup.floorEntry(Slots.ofName(name)))
                        .getValue());
    }

    private static byte[] read(Muster.Builder builder, String method) {
        try (Muster muster = builder.connect()) {
            return (byte[]) Objects.requireNonNull(muster.read(Operation.NODE_TYPE, "any", method));
        }
    }
}
