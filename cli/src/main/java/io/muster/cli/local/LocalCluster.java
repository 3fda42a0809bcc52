package io.muster.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.placement.map.ClusterHealth;
import io.muster.protocol.Operation;
import io.muster.server.Founding;
import io.muster.server.NodeLocation;
import io.muster.server.net.Address;
import io.muster.server.security.CredentialsFolder;
import io.muster.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/**
 * A cluster of separate processes on this machine, kept in one folder. The nodes outlive this process unless it
 * {@linkplain #close closes} the cluster. Failures that the user can act on are thrown as {@link CommandFailure}.
 */
public final class LocalCluster implements AutoCloseable {
    public static final int MAX_NODES = 48;

    /** The node flag that makes a cluster with credentials. Nodes run in their own folders. */
    public static final String SECURE = "--node-credentials=../credentials/node";

    private static final Duration SERVING_LIMIT = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(100);

    private final Path directory;
    private volatile ClusterLayout layout;
    private List<String> jvmFlags = List.of();
    private boolean inheritsSettings = true;

    private LocalCluster(Path directory, ClusterLayout layout) {
        this.directory = directory;
        this.layout = layout;
    }

    public static boolean existsIn(Path directory) {
        return ClusterLayout.existsIn(directory);
    }

    /** Creates and starts a cluster on ports that are free, and returns once it serves. */
    public static LocalCluster create(Path directory, int nodes) throws IOException {
        return create(directory, nodes, SparePorts.reserve(), List.of(), List.of());
    }

    /**
     * Creates and starts a cluster, and returns once it serves. If that fails, no node is left running.
     *
     * @param cpus lists of CPUs such as {@code 0-3}, which the nodes take in turn; empty for no pinning
     * @param nodeFlags more flags for every {@code muster node}, such as {@code --repair-after=5s}
     */
    public static LocalCluster create(Path directory, int nodes, int port, List<String> cpus, List<String> nodeFlags)
            throws IOException {
        return planned(directory, nodes, port, cpus, nodeFlags).foundAndStart();
    }

    /** Its nodes ignore the settings in the environment, such as ports and credentials, which are meant for a real node. */
    static LocalCluster createTemporary(Path directory, int nodes, List<String> jvmFlags) throws IOException {
        LocalCluster cluster = planned(directory, nodes, SparePorts.reserve(), List.of(), List.of());
        cluster.jvmFlags = jvmFlags;
        cluster.inheritsSettings = false;
        return cluster.foundAndStart();
    }

    private static LocalCluster planned(Path directory, int nodes, int port, List<String> cpus, List<String> nodeFlags)
            throws IOException {
        String id = "local-"
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
        ClusterLayout layout = new ClusterLayout(id, port, nodes, cpus, nodeFlags, List.of());
        return new LocalCluster(Files.createDirectories(directory).toRealPath(), layout);
    }

    private LocalCluster foundAndStart() throws IOException {
        found();
        try {
            startAll();
            await("start to serve", nodes(), view -> view.health().isHealthy());
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
        return this;
    }

    /** An existing cluster, whose nodes may be up or down. */
    public static LocalCluster open(Path directory) throws IOException {
        ClusterLayout layout = ClusterLayout.readFrom(directory);
        return new LocalCluster(directory.toRealPath(), layout);
    }

    public String clusterId() {
        return layout.clusterId();
    }

    public int size() {
        return layout.nodes();
    }

    public NodeProcess node(int index) {
        if (index < 0 || index >= size()) {
            throw CommandFailure.wrongUsage(
                    "there is no node " + index + ": this cluster has nodes 0 to " + (size() - 1));
        }
        return new NodeProcess(index, directory, layout.addressOf(index));
    }

    /** The node that listens at an address, such as a group's primary. */
    public NodeProcess nodeAt(String address) {
        return node(Address.parse(address).port() - layout.port());
    }

    public List<NodeProcess> nodes() {
        return IntStream.range(0, size()).mapToObj(this::node).toList();
    }

    public List<String> addresses() {
        return nodes().stream().map(NodeProcess::address).toList();
    }

    public Muster.Builder client() {
        Muster.Builder client = Muster.builder().addresses(addresses());
        return isSecure() ? client.credentials(Credentials.read(credentials().operator())) : client;
    }

    public boolean isSecure() {
        return layout.nodeFlags().contains(SECURE);
    }

    public CredentialsFolder credentials() {
        return new CredentialsFolder(directory.resolve("credentials"));
    }

    /** Starts the node if it is down, and returns once it listens. One whose data was wiped joins again. */
    public void start(int index) throws IOException {
        start(List.of(node(index)));
    }

    /** Starts the nodes that are down, and returns once they listen. */
    public void startAll() throws IOException {
        start(nodes());
    }

    /** Starts more nodes, and returns once they are members. */
    public synchronized void add(int count) throws IOException {
        List<NodeProcess> added;
        try (FileChannel _ = lock()) {
            ClusterLayout before = ClusterLayout.readFrom(directory);
            LocalCluster grown = new LocalCluster(directory, before.withNodes(before.nodes() + count));
            added = grown.nodes().subList(before.nodes(), grown.size());
            added.forEach(NodeProcess::checkPortFree);
            if (nodes().stream().noneMatch(NodeProcess::isRunning)) {
                throw CommandFailure.refused("the cluster is down: start it before adding nodes");
            }
            save(grown.layout);
            if (before.nodes() == 1) {
                try (Muster first =
                        client().addresses(node(0).address()).pinned().build()) {
                    first.call(Operation.NODE_TYPE, "self", "let-join"); // It was started with --stays-alone.
                }
            }
        }
        start(added);
        await(
                "take in the new nodes",
                added,
                view -> added.stream()
                        .map(node -> view.map().memberAt(node.address()))
                        .allMatch(member -> member != null && view.statuses().containsKey(member.id())));
    }

    /** Asks the nodes how they are, and for instance who is an object's primary. */
    public ClusterView view() {
        return survey().take();
    }

    /** Waits until every group has a primary and all its replicas have caught up, and no move is left to make. */
    public void awaitHealthy() {
        await("become healthy", List.of(), view -> view.health().isHealthy());
    }

    /** Stops every node with SIGTERM, and waits until they have gone. */
    public void stop() {
        Map<NodeProcess, ProcessHandle> running = new LinkedHashMap<>();
        nodes().forEach(node -> node.process().ifPresent(process -> running.put(node, process)));
        running.values().forEach(ProcessHandle::destroy);
        running.forEach(NodeProcess::awaitExit);
    }

    /** Kills every node. Nothing that was acknowledged is lost, and the folder stays. */
    @Override
    public void close() {
        nodes().forEach(NodeProcess::kill);
    }

    /** Kills every node, and deletes the folder with everything in it. */
    public void delete() throws IOException {
        close();
        for (NodeProcess node : nodes()) {
            if (Files.exists(node.data())) {
                FileDisk.removeMark(node.data());
            }
        }
        PathUtils.deleteDirectory(directory);
    }

    int port() {
        return layout.port();
    }

    List<String> nodeFlags() {
        return layout.nodeFlags();
    }

    /** Applies to nodes that start from now on. */
    synchronized void pinTo(List<String> cpus) throws IOException {
        try (FileChannel _ = lock()) {
            save(ClusterLayout.readFrom(directory).withCpus(cpus));
        }
    }

    /** Gives up at once if one of the starting nodes exits. */
    private void await(String goal, List<NodeProcess> starting, Predicate<ClusterView> reached) {
        boolean inTime = Polling.await(SERVING_LIMIT, POLL, () -> {
            for (NodeProcess node : starting) {
                if (!node.isRunning()) {
                    throw node.failure();
                }
            }
            return survey().tryTake().filter(reached).isPresent();
        });
        if (!inTime) {
            ClusterHealth health = view().health();
            throw CommandFailure.noAnswer("the cluster did not " + goal + " in time: " + health.problems() + " "
                    + health.stuckGroups() + "; see the logs in " + directory);
        }
    }

    private Survey survey() {
        return new Survey(addresses(), this::client, Survey.USUAL_TIMEOUT);
    }

    private void found() throws IOException {
        try (FileChannel _ = lock()) {
            if (existsIn(directory) || nodes().stream().anyMatch(node -> Files.exists(node.data()))) {
                throw CommandFailure.refused(directory + " already holds a cluster's data");
            }
            nodes().forEach(NodeProcess::checkPortFree);
            if (isSecure() && !credentials().exists()) {
                credentials().create(List.of(), CredentialsFolder.USUAL_LIFE);
            }
            List<Address> founders = addresses().stream().map(Address::parse).toList();
            Founding founding = new Founding(
                    clusterId(),
                    founders.stream()
                            .map(address -> NodeLocation.of(address, null))
                            .toList());
            for (NodeProcess node : nodes()) {
                founding.write(node.data(), founders.get(node.index()));
            }
            save(layout);
        } catch (GeneralSecurityException e) {
            throw CommandFailure.refused("cannot make credentials: " + e.getMessage());
        }
    }

    private void start(List<NodeProcess> wanted) throws IOException {
        Map<NodeProcess, Process> launched = new LinkedHashMap<>();
        synchronized (this) {
            try (FileChannel _ = lock()) {
                List<NodeProcess> down =
                        wanted.stream().filter(node -> !node.isRunning()).toList();
                down.forEach(NodeProcess::checkPortFree);
                for (NodeProcess node : down) {
                    List<String> others = addresses().stream()
                            .filter(other -> !other.equals(node.address()))
                            .toList();
                    launched.put(node, node.launch(layout, others, jvmFlags, inheritsSettings));
                }
            }
        }
        launched.forEach(NodeProcess::awaitListening);
    }

    private void save(ClusterLayout changed) throws IOException {
        changed.writeTo(directory);
        layout = changed;
    }

    /** Keeps other commands out of the folder until it is closed. */
    private FileChannel lock() throws IOException {
        FileChannel file = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        file.lock();
        return file;
    }
}
