package io.muster.cli.common;

import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.engine.transport.GivenAddresses;
import io.muster.server.net.Address;
import io.muster.server.security.CredentialsFolder;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How a command reaches a running cluster. Every client that a command makes starts from here. */
public final class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "[ID@]HOST:PORT",
            split = ",",
            converter = AddressForm.class,
            defaultValue = "${env:MUSTER_CLUSTER:-127.0.0.1:7400}",
            description = "Any live nodes. Behind a load balancer, calls on objects need the cluster's ID. "
                    + "Default: MUSTER_CLUSTER, or else 127.0.0.1:7400.")
    private List<String> nodes = List.of();

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "For a secured cluster: the `worker`, `operator` or `node` folder from `muster secure`. "
                    + "Default: MUSTER_TLS_CA and MUSTER_TOKEN, or else MUSTER_CREDENTIALS.")
    private @Nullable Path folder;

    private @Nullable Credentials credentials;

    static final class AddressForm implements ITypeConverter<String> {
        @Override
        public String convert(String written) {
            try {
                Address.parse(GivenAddresses.parse(List.of(written)).addresses().getFirst());
                return written;
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    public List<String> addresses() {
        return given().addresses();
    }

    public Muster.Builder client() {
        Muster.Builder client = Muster.builder().addresses(given().withId());
        return credentials().map(client::credentials).orElse(client);
    }

    private GivenAddresses given() {
        return CommandFailure.readUsage(() -> GivenAddresses.parse(nodes));
    }

    /** Read once, since a command may make thousands of clients. */
    public synchronized Optional<Credentials> credentials() {
        Path given = folder;
        if (credentials == null) {
            credentials = given == null
                    ? CommandFailure.readUsage(() -> Credentials.fromEnvironment(CredentialsFolder::readAny))
                            .orElse(null)
                    : CommandFailure.readUsage(() -> CredentialsFolder.readAny(given));
        }
        return Optional.ofNullable(credentials);
    }
}
