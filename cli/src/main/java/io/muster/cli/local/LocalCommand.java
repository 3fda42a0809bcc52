package io.muster.cli.local;

import io.muster.cli.common.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "local", description = "Runs a cluster of separate processes on this machine.")
public final class LocalCommand {
    private static final int DEFAULT_NODES = 3;
    private static final int DEFAULT_PORT = 7400;

    static final class Folder {
        @Option(
                names = "--dir",
                paramLabel = "D",
                required = true,
                description = "The cluster's folder. Node I has D/node-I/data, D/node-I/pid and D/node-I/log.")
        private Path path = Path.of("");
    }

    static final class Shape {
        @Option(
                names = "--nodes",
                paramLabel = "N",
                description = "How many nodes a new cluster has, 1 to 48. Default: 3.")
        private @Nullable Integer nodes;

        @Option(names = "--port", paramLabel = "PORT", description = "Node I listens on this port + I. Default: 7400.")
        private @Nullable Integer port;

        @Option(
                names = "--cpus",
                paramLabel = "LIST",
                split = "/",
                description = "Pins each node to its list of CPUs, such as 0-3/4-7/8-11.")
        private List<String> cpus = List.of();

        @Option(
                names = "--repair-after",
                paramLabel = "TIME",
                description =
                        "For a new cluster: how long a node may be down before its replicas are rebuilt elsewhere. Default: 30s.")
        private @Nullable Duration repairAfter;

        @Option(
                names = "--secure",
                description = "For a new cluster: demands TLS and tokens, which it makes in D/credentials.")
        private boolean secure;

        /** The folder remembers the lists, so a bad one would spoil later starts too. */
        void checkCpus() throws IOException, InterruptedException {
            for (String list : cpus) {
                Process trial = new ProcessBuilder("taskset", "-c", list, "true").start();
                CommandFailure.requireUsage(
                        trial.waitFor() == 0,
                        "'" + list + "' is not a list of this machine's CPUs, such as 0-3 or 0,2");
            }
        }

        List<String> nodeFlags() {
            List<String> flags = new ArrayList<>();
            if (repairAfter != null) {
                CommandFailure.requireUsage(repairAfter.toSeconds() >= 1, "--repair-after must be 1s or more");
                flags.add("--repair-after=" + repairAfter.toSeconds() + "s");
            }
            if (secure) {
                flags.add(LocalCluster.SECURE);
            }
            return flags;
        }
    }

    @Command(
            description = {
                "Creates a cluster and returns once it serves.",
                "On an existing folder, starts the nodes that are down and returns once they listen."
            })
    void start(
            @Mixin Folder folder,
            @Mixin Shape shape,
            @Option(names = "--only", paramLabel = "I", description = "Starts just this node of an existing cluster.")
                    @Nullable
                    Integer only)
            throws IOException, InterruptedException {
        shape.checkCpus();
        if (only == null && !LocalCluster.existsIn(folder.path)) {
            int nodes = Objects.requireNonNullElse(shape.nodes, DEFAULT_NODES);
            int port = Objects.requireNonNullElse(shape.port, DEFAULT_PORT);
            System.err.println("Creating a cluster in " + folder.path + "...");
            report(LocalCluster.create(folder.path, nodes, port, shape.cpus, shape.nodeFlags()));
            return;
        }
        LocalCluster cluster = LocalCluster.open(folder.path);
        if ((shape.nodes != null && shape.nodes != cluster.size())
                || (shape.port != null && shape.port != cluster.port())) {
            throw CommandFailure.refused(folder.path + " holds a cluster of " + cluster.size() + " nodes from port "
                    + cluster.port() + ": leave out --nodes and --port, or use `muster local add`");
        }
        if (shape.secure && !cluster.isSecure()) {
            throw CommandFailure.refused(folder.path + " holds a cluster that was created without --secure");
        }
        if (!cluster.nodeFlags().containsAll(shape.nodeFlags())) {
            throw CommandFailure.refused(folder.path + " holds a cluster that was created with another --repair-after");
        }
        if (!shape.cpus.isEmpty()) {
            cluster.pinTo(shape.cpus);
        }
        if (only == null) {
            cluster.startAll();
        } else {
            cluster.start(only);
        }
        report(cluster);
    }

    @Command(description = "Adds nodes to a running cluster. Replicas then spread onto them by themselves.")
    void add(
            @Mixin Folder folder,
            @Option(names = "--nodes", paramLabel = "K", required = true, description = "How many to add.") int count)
            throws IOException {
        CommandFailure.requireUsage(count >= 1, "--nodes must be 1 or more, not " + count);
        LocalCluster cluster = LocalCluster.open(folder.path);
        cluster.add(count);
        report(cluster);
    }

    @Command(description = "Stops every node. The data stays, for a later start.")
    void stop(@Mixin Folder folder) throws IOException {
        LocalCluster.open(folder.path).stop();
        System.out.println("Stopped.");
    }

    private static void report(LocalCluster cluster) {
        List<String> up = cluster.nodes().stream()
                .filter(NodeProcess::isRunning)
                .map(NodeProcess::address)
                .toList();
        System.out.println(up.size() + " of " + cluster.size() + " nodes are up: MUSTER_CLUSTER=" + String.join(",", up)
                + (cluster.isSecure()
                        ? " MUSTER_CREDENTIALS=" + cluster.credentials().operator()
                        : ""));
    }
}
