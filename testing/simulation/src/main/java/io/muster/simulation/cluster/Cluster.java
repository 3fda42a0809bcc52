package io.muster.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.ext.deployed.CodeThread;
import io.muster.node.status.NodeStatus;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Payload;
import io.muster.simulation.check.ClusterTime;
import io.muster.simulation.check.History;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Nanos;
import io.muster.simulation.kernel.World;
import io.muster.state.api.GroupState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Machines that run real nodes, the network between them, and the history of the clients that use them. */
public final class Cluster {
    /** A node takes the rest of a step for a pause of its own, and does not count it. */
    private static final long MILLIS_PER_CLOCK_STEP = 110;

    /** It is kept current, and leads to any member. */
    static final String DNS_NAME = "cluster:7400";

    private static final int CLIENTS_PER_USER_OF_DNS = 8;

    private final World world;
    private final Setup setup;
    private final Dice dice;
    private final SimulatedNetwork network;
    private final ReplicaAudit audit;
    private final History history;
    private final Disturbances disturbances;
    private final WriteOrder writeOrder = new WriteOrder();
    private final Operator operator = new Operator(this);
    private final JoinOptions joinOptions = new JoinOptions(this);
    private final List<Machine> machines = new ArrayList<>();
    private final Map<String, Machine> byAddress = new HashMap<>();
    private final Map<String, Machine> byFormerAddress = new HashMap<>();
    private final Map<Integer, List<Machine>> byId = new HashMap<>();
    private final Map<Integer, ClusterMap> lastMapsOfRemoved = new HashMap<>();
    private final List<Integer> removedByEarlierClusters = new ArrayList<>();
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final Set<String> earlierClusterIds = new HashSet<>();
    private final ClusterMap foundingMap;
    private ClusterMap newestMap;
    private int clockSteps;
    private BiConsumer<Machine, Moment> watcher = (_, _) -> {};
    private @Nullable LogWatcher logWatcher;

    /** The founders start as soon as the world runs. */
    public Cluster(World world, Setup setup) {
        this.world = world;
        this.setup = setup;
        this.history = new History(time());
        this.disturbances = new Disturbances(world);
        this.dice = world.newDice();
        this.network = new SimulatedNetwork(world, setup.networkLatency);
        this.audit = new ReplicaAudit(world);
        this.foundingMap = setup.foundingMap();
        this.newestMap = foundingMap;
        for (int id = 0; id < setup.nodes; id++) {
            identity(addMachine(), id, true);
        }
    }

    public World world() {
        return world;
    }

    public SimulatedNetwork network() {
        return network;
    }

    public History history() {
        return history;
    }

    public WriteOrder writeOrder() {
        return writeOrder;
    }

    public Disturbances disturbances() {
        return disturbances;
    }

    public ClusterTime time() {
        return new ClusterTime(this::fastestClockMillis, setup.forgetAfterMillis());
    }

    /** It has all the drift and the steps of any node's. */
    private long fastestClockMillis() {
        return (long) (world.now() * (1 + setup.clockDrift)) / Nanos.MILLISECOND + clockSteps * MILLIS_PER_CLOCK_STEP;
    }

    void clockStepped() {
        clockSteps++;
    }

    public Operator operator() {
        return operator;
    }

    /** Every machine that ever was, in the order they came. */
    public List<Machine> machines() {
        return List.copyOf(machines);
    }

    public List<Machine> members() {
        return machines.stream().filter(Machine::isMember).toList();
    }

    List<String> memberAddresses() {
        return members().stream().map(Machine::address).toList();
    }

    /** Of several with copies of the node's folder, the one that is most surely in use. */
    public Machine machineOf(int node) {
        return Collections.max(
                machinesOf(node),
                Comparator.comparing(Machine::isMember)
                        .thenComparing(machine -> machine.running() != null)
                        .thenComparing(machine -> machine.address().equals(newestMap.addressOf(node))));
    }

    public List<Machine> machinesOf(int node) {
        return List.copyOf(requireNonNull(byId.get(node), "no such node"));
    }

    /** A new machine with a copy of the other's folder. It is a member, and is down. */
    public Machine copyToNewMachine(Machine original) {
        Machine copy = addMachine();
        copy.copyFolderOf(original);
        joinOptions.copy(original, copy);
        requireNonNull(byId.get(copy.id())).add(copy);
        return copy;
    }

    /** The machine must be down. Clients know nodes by names, which follow them; nodes know each other's addresses. */
    public void readdress(Machine machine, String address) {
        byFormerAddress.put(machine.address(), machine);
        byAddress.remove(machine.address(), machine);
        byAddress.put(address, machine);
        machine.setAddress(address);
    }

    public boolean isFounderInPlace(Machine machine) {
        return machine.address().equals(foundingMap.addressOf(machine.id()));
    }

    /** Whether each founder has had its identity. Until then they must stay at their addresses, and the id is not final. */
    public boolean haveFoundersMet() {
        return machines.stream()
                .limit(setup.nodes)
                .noneMatch(machine -> machine.clusterId().isEmpty());
    }

    /** The founders' machines, or none if one of them has left or has another address. */
    public List<Machine> foundersInPlace() {
        List<Machine> founders = machines().subList(0, setup.nodes);
        return founders.stream().allMatch(machine -> machine.isMember() && isFounderInPlace(machine))
                ? founders
                : List.of();
    }

    /** Empties the founders' disks and runs the first day's commands again. Every other machine stays as it is. */
    public void foundAgain() {
        List<Machine> founders = foundersInPlace();
        byId.keySet().stream().filter(newestMap()::hasRemoved).forEach(removedByEarlierClusters::add);
        founders.forEach(Machine::crash);
        setup.foundersMeet();
        newestMap = foundingMap;
        earlierClusterIds.addAll(machines.stream().map(Machine::clusterId).toList());
        ReplicaAudit fresh = new ReplicaAudit(world);
        founders.forEach(machine -> machine.foundAgain(fresh));
    }

    /** A client with a generated id that may use any node. */
    public SimulatedClient connect(String label, @Nullable Namespace namespace) {
        return connect(label, builder(), namespace);
    }

    public SimulatedClient connectAs(String name, @Nullable Namespace namespace) {
        return connect(name, builder().clientName(name), namespace);
    }

    public SimulatedClient connect(String label, Muster.Builder builder, @Nullable Namespace namespace) {
        SimulatedClient client = new SimulatedClient(this, label + "." + clients.size(), builder, namespace);
        clients.add(client);
        return client;
    }

    public List<SimulatedClient> liveClients() {
        return clients.stream().filter(client -> client.process().isAlive()).toList();
    }

    /** For a client that knows every member or a name for them all, and never gives up on a call. */
    public Muster.Builder builder() {
        // A stray copy of a folder is at no member's address. An old run's token would clash with a new cluster's id.
        String id = members().stream()
                .map(Machine::clusterId)
                .filter(each -> !each.isEmpty() && earlierClusterIds.isEmpty())
                .map(each -> each + "@")
                .findFirst()
                .orElse("");
        if (setup.hasDnsName && !id.isEmpty() && clients.size() % CLIENTS_PER_USER_OF_DNS == 0) {
            return Muster.builder().addresses(id + DNS_NAME).deadline(SimulatedClient.PATIENT);
        }
        // Without an id, only the founders' first addresses are sure to count as members'.
        boolean isBeingFounded = id.isEmpty() && earlierClusterIds.isEmpty();
        Stream<String> addresses = isBeingFounded
                ? IntStream.range(0, setup.nodes).mapToObj(founder -> requireNonNull(foundingMap.addressOf(founder)))
                : members().stream().map(machine -> id + machine.address());
        return Muster.builder().addresses(addresses.toList()).deadline(SimulatedClient.PATIENT);
    }

    /** The newest map that any node has been seen to hold. */
    public ClusterMap newestMap() {
        for (RunningNode node : running()) {
            learn(node.node().map());
        }
        return newestMap;
    }

    /** What {@code muster status} would say if every running node answered at this instant. */
    public ClusterHealth health() {
        Map<Integer, List<ReplicaReport>> answers = new TreeMap<>();
        List<NodeStatus> statuses = new ArrayList<>();
        for (int id : byId.keySet()) {
            RunningNode node = machineOf(id).running();
            if (node != null) {
                statuses.add(node.status());
                answers.put(id, statuses.getLast().replicas());
            }
        }
        return ClusterHealth.of(newestMap(), answers).withUpgrade(NodeStatus.upgradeProblemsOf(statuses));
    }

    /** Throws if any replica's digest differs from one that was seen earlier at the same index. */
    public void compareReplicas() {
        for (Machine machine : machines) {
            RunningNode node = machine.running();
            if (node != null) {
                machine.audit().compare(node);
            }
        }
    }

    /** A state that is loaded from a snapshot of the primary's. Null while there is no primary, or it has a snapshot open. */
    public @Nullable GroupState copyOf(int group) {
        int primary = health().primaryOf(group);
        RunningNode node = primary < 0 ? null : machineOf(primary).running();
        return node == null
                ? null
                : node.node().replicas().stream()
                        .filter(replica -> replica.id() == group)
                        .findAny()
                        .map(replica -> WatchedStates.copyOf(replica.state()))
                        .orElse(null);
    }

    public void tallyEvents() {
        running().forEach(RunningNode::tallyEvents);
    }

    /** Hears of an entry each time that a node logs it. */
    public interface LogWatcher {
        void onAppend(int group, long index, long term, byte[] bytes);
    }

    public void onAppend(LogWatcher entries) {
        logWatcher = entries;
    }

    void appended(int group, long index, long term, Payload entry) {
        if (logWatcher != null) {
            logWatcher.onAppend(group, index, term, entry.toArray());
        }
    }

    /** The watcher is called from inside the node, so it may only schedule what it wants to do. */
    public void onMoment(BiConsumer<Machine, Moment> watcher) {
        this.watcher = watcher;
    }

    private List<RunningNode> running() {
        return machines.stream().map(Machine::running).filter(Objects::nonNull).toList();
    }

    void reached(Machine machine, Moment moment) {
        world.count(machine, moment.description());
        watcher.accept(machine, moment);
    }

    Machine addMachine() {
        Machine machine = new Machine(this, machines.size());
        machines.add(machine);
        byAddress.put(machine.address(), machine);
        return machine;
    }

    void identity(Machine machine, int node, boolean founder) {
        byId.computeIfAbsent(node, _ -> new ArrayList<>()).add(machine);
        if (!founder) {
            joinOptions.nameTwoMembers(machine);
        }
        machine.identity(node, founder);
    }

    void learn(ClusterMap map) {
        boolean isNewer =
                map.version() > newestMap.version() || newestMap.clusterId().equals(foundingMap.clusterId());
        if (isNewer && !earlierClusterIds.contains(map.clusterId())) {
            byId.keySet().stream().filter(map::hasRemoved).forEach(id -> lastMapsOfRemoved.putIfAbsent(id, newestMap));
            newestMap = map;
        }
    }

    /** Unlike the newest map, this still knows once the cluster has been founded again. */
    public boolean hasRemoved(int node) {
        return newestMap().hasRemoved(node) || removedByEarlierClusters.contains(node);
    }

    /** The last map that was seen before the node's removal. */
    public ClusterMap lastMapWith(int node) {
        return requireNonNull(lastMapsOfRemoved.get(node));
    }

    @Nullable
    Machine findMachineAt(String address) {
        return byAddress.get(address);
    }

    /** Where a client that dials the address ends up. */
    public Machine machineAt(String address) {
        Machine machine = requireNonNull(byAddress.getOrDefault(address, byFormerAddress.get(address)), address);
        return machine.id() < 0 || machine.isMember() ? machine : machineOf(machine.id());
    }

    JoinOptions joinOptions() {
        return joinOptions;
    }

    /** For looking at stopped nodes' folders. */
    public GroupState.Factory statesForReading() {
        return setup.states(new CodeThread(Runnable::run, Runnable::run), () -> true);
    }

    /** Whether it is neither removed nor left over from a cluster that has been created again. */
    boolean isInTodaysCluster(Machine machine) {
        return !earlierClusterIds.contains(machine.clusterId()) && !newestMap.hasRemoved(machine.id());
    }

    ClusterMap foundingMap() {
        return foundingMap;
    }

    Setup setup() {
        return setup;
    }

    /** For a story in which the whole cluster goes back in time, so that its replicas differ from what they were. */
    public void forgetReplicas() {
        audit.forget();
    }

    ReplicaAudit audit() {
        return audit;
    }

    Dice dice() {
        return dice;
    }
}
