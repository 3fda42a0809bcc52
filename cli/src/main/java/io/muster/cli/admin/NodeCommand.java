package io.muster.cli.admin;

import static io.muster.cli.common.CommandFailure.requireUsage;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.replication.Timing;
import io.muster.server.Founding;
import io.muster.server.NodeLocation;
import io.muster.server.Server;
import io.muster.server.ServerSettings;
import io.muster.server.ServerSettings.Threads;
import io.muster.server.net.Address;
import io.muster.server.net.Fatal;
import io.muster.server.net.StartFailure;
import io.muster.server.security.Security;
import io.muster.server.security.TlsSecurity;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = {
            "Runs one node in the foreground.",
            "A folder that belongs to a cluster just starts, also at a new address. A blank one needs --join. "
                    + "SIGTERM hands over the node's primaries before it exits."
        },
        footer = "%nA flag such as --repair-after can also be given as MUSTER_REPAIR_AFTER in the environment, or as "
                + "repair-after=... in the --config file. Flags come first, then the environment.%n",
        defaultValueProvider = SettingSources.class)
public final class NodeCommand implements Runnable {
    private static final int MAX_RELAY_THREADS = 64;
    private static final int MAX_LABEL_LENGTH = 100;

    /** A removed node stays for a few seconds, to send its last clients elsewhere. */
    private static final Duration LONGEST_LINGER = Duration.ofSeconds(15);

    @Option(names = "--data", paramLabel = "DIR", description = "The node's data folder. Required.")
    private @Nullable Path data;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "For clients and peers. Default: 127.0.0.1:7400.")
    private Address listen = new Address("127.0.0.1", 7400);

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Where others reach this node. Default: --listen.")
    private @Nullable Address advertise;

    @Option(
            names = "--join",
            paramLabel = "HOST:PORT",
            split = ",",
            description =
                    "Members to ask for a place if the folder is blank, where a wiped node gets its old place back. Nodes whose addresses have changed find each other through these too.")
    private List<Address> join = List.of();

    @Option(
            names = "--founders",
            paramLabel = "HOST:PORT[@ZONE]",
            split = ",",
            description =
                    "In place of `init`, and the same on every node. Blank nodes at these addresses create the cluster that --cluster-id names, unless it runs already. Any other blank node joins it.")
    private List<String> founders = List.of();

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            description = "A cluster's name or whole id. The node refuses to be part of any other.")
    private @Nullable String clusterId;

    @Option(
            names = "--stays-alone",
            paramLabel = "true|false",
            arity = "0..1",
            fallbackValue = "true",
            description = "Lets no other node join this one, which then needs no `trust-disk` after a reboot.")
    private boolean staysAlone;

    @Option(
            names = "--drain-on-stop",
            fallbackValue = "true",
            description = "SIGTERM drains the node, and so removes it from the cluster for good, before it exits.")
    private boolean drainOnStop;

    @Option(names = "--zone", paramLabel = "ZONE", description = "A group's replicas are spread over zones.")
    private @Nullable String zone;

    @Option(names = "--machine", paramLabel = "NAME", description = "And over machines. Default: the advertised host.")
    private @Nullable String machine;

    @Option(
            names = "--resp-port",
            paramLabel = "PORT",
            description = "The Redis port. Default: the node's port + 1000.")
    private @Nullable Integer respPort;

    @Option(names = "--http-port", paramLabel = "PORT", description = "The HTTP port. Default: the node's port + 2000.")
    private @Nullable Integer httpPort;

    @Option(
            names = "--repair-after",
            paramLabel = "TIME",
            description = "How long a node may be silent before its replicas are rebuilt elsewhere. Default: 30s.")
    private Duration repairAfter = Duration.ofSeconds(30);

    @Option(
            names = "--election-timeout",
            paramLabel = "TIME",
            description = "How long a primary may be silent before it is replaced, at most. Default: 500ms.")
    private Duration electionTimeout = Duration.ofMillis(Timing.DEFAULT.electionMillis());

    @Option(
            names = "--relay-threads",
            paramLabel = "N",
            description = "Threads for clients' connections. Default: cores - 1.")
    private @Nullable Integer relayThreads;

    @Option(
            names = "--relay-on-node-thread",
            paramLabel = "true|false",
            arity = "1",
            description = "Whether the thread that replicates also takes clients. Default: with one or two cores.")
    private @Nullable Boolean relayOnNodeThread;

    @Option(
            names = "--node-credentials",
            paramLabel = "DIR",
            description = "The `node` folder from `muster secure`. Every port then demands TLS and a token.")
    private @Nullable Path credentials;

    @Option(
            names = "--insecure",
            paramLabel = "true|false",
            arity = "0..1",
            fallbackValue = "true", // A bare flag would mean the opposite of what the environment or the file says.
            description = "Listens beyond loopback with no TLS and no tokens: whoever reaches the node is an operator.")
    private boolean insecure;

    @SuppressWarnings("UnusedVariable") // SettingSources reads it through the option.
    @Option(
            names = SettingSources.FILE_OPTION,
            paramLabel = "FILE",
            description = "A properties file of these settings.")
    private @Nullable Path config;

    @Override
    public void run() {
        try {
            serve(settings());
        } catch (StartFailure e) {
            // A service manager is told by the status whether to try again.
            throw e.mayPass() ? e : CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
    }

    private void serve(ServerSettings settings) {
        Fatal.logInBackground();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Fatal.halt(failure));
        Server server = Server.start(settings);
        AtomicBoolean dismissed = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            String address = settings.location().address().toString();
            if (drainOnStop && !dismissed.get() && new DrainOnStop(address, credentials).run()) {
                Polling.await(LONGEST_LINGER, Duration.ofMillis(100), dismissed::get);
            }
            server.stop();
            Fatal.exit(0); // A planned stop is a success, though a signal began it.
        }));
        server.awaitDismissal().ifPresent(reason -> {
            System.err.println("muster: stopping, because " + reason + ".");
            Fatal.exit(CommandFailure.WRONG_USAGE); // A service manager must not start it again.
        });
        dismissed.set(true);
        System.err.println("muster: this node was removed from its cluster. To add it again, empty " + settings.data()
                + " and start it with --join.");
    }

    private ServerSettings settings() {
        if (data == null) {
            throw CommandFailure.wrongUsage("a node needs --data DIR");
        }
        InetAddress host = listen.resolve().getAddress();
        requireUsage(
                advertise != null || host == null || !host.isAnyLocalAddress(),
                "listening on " + listen + " needs --advertise");
        requireUsage(
                credentials != null || insecure || host == null || host.isLoopbackAddress(),
                "listening on " + listen + " needs --node-credentials from `muster secure`, or else --insecure");
        requireUsage(credentials == null || !insecure, "give either --node-credentials or --insecure");
        requireUsage(repairAfter.toSeconds() >= 1, "--repair-after must be 1s or more");
        requireUsage(
                electionTimeout.toMillis() >= 100 && electionTimeout.compareTo(repairAfter) <= 0,
                "--election-timeout must be 100ms or more, and no more than --repair-after");
        requireUsage(
                Stream.of(zone, machine).allMatch(label -> label == null || label.length() <= MAX_LABEL_LENGTH),
                "--zone and --machine may have " + MAX_LABEL_LENGTH + " characters");
        requireUsage(
                Stream.of(respPort, httpPort).allMatch(port -> port == null || (port > 0 && port <= Address.MAX_PORT)),
                "a port must be from 1 to " + Address.MAX_PORT);
        NodeLocation location =
                new NodeLocation(Objects.requireNonNullElse(advertise, listen), respPort, httpPort, zone, machine);
        Security security = credentials == null ? Security.NONE : TlsSecurity.read(credentials, data);
        return new ServerSettings(
                data,
                listen,
                location,
                join,
                founding(),
                clusterId,
                staysAlone,
                repairAfter,
                electionTimeout,
                security,
                threads());
    }

    private @Nullable Founding founding() {
        if (founders.isEmpty()) {
            return null;
        } else if (clusterId == null) {
            throw CommandFailure.wrongUsage("--founders needs --cluster-id with the cluster's name");
        }
        try {
            return InitCommand.founding(clusterId, founders);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage("--founders: " + e.getMessage());
        }
    }

    private Threads threads() {
        Threads usual = Threads.forCores(Runtime.getRuntime().availableProcessors());
        int count = Objects.requireNonNullElse(relayThreads, usual.relayThreads());
        requireUsage(
                count >= 0 && count <= MAX_RELAY_THREADS, "--relay-threads must be from 0 to " + MAX_RELAY_THREADS);
        return new Threads(count, Objects.requireNonNullElse(relayOnNodeThread, usual.relayOnNodeThread()));
    }
}
