package io.muster.cli;

import io.muster.client.Muster;
import io.muster.server.net.Address;
import java.util.List;
import picocli.CommandLine.Option;

/** How a command reaches a running cluster. Every client that a command makes starts from here. */
public final class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "${env:MUSTER_CLUSTER:-127.0.0.1:7400}",
            description = "Any live nodes. Default: MUSTER_CLUSTER, or else 127.0.0.1:7400.")
    private List<Address> nodes = List.of();

    public List<String> addresses() {
        return nodes.stream().map(Address::toString).toList();
    }

    public Muster.Builder client() {
        return Muster.builder().addresses(addresses());
    }
}
