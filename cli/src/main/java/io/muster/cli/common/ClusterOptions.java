package io.muster.cli.common;

import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import io.muster.server.security.CredentialsFolder;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "For a secured cluster: the `worker`, `operator` or `node` folder from `muster secure`. "
                    + "Default: MUSTER_TLS_CA and MUSTER_TOKEN, or else MUSTER_CREDENTIALS.")
    private @Nullable Path folder;

    private @Nullable Credentials credentials;

    public List<String> addresses() {
        return nodes.stream().map(Address::toString).toList();
    }

    public Muster.Builder client() {
        Muster.Builder client = Muster.builder().addresses(addresses());
        return credentials().map(client::credentials).orElse(client);
    }

    /** Read once, since a command may make thousands of clients. */
    public synchronized Optional<Credentials> credentials() {
        try {
            if (credentials == null) {
                Path given = folder;
                credentials = given != null
                        ? CredentialsFolder.operatorIn(given).orElseGet(() -> Credentials.read(given))
                        : Credentials.fromEnvironment().orElse(null);
            }
            return Optional.ofNullable(credentials);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
    }
}
