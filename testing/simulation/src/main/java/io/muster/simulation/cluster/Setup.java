package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MICROSECOND;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.ext.Extensions;
import io.muster.ext.deployed.CodeThread;
import io.muster.node.env.JunctionSettings;
import io.muster.node.env.NodeSettings;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.ObjectType;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Member;
import io.muster.placement.plan.Genesis;
import io.muster.protocol.Versions;
import io.muster.replication.Timing;
import io.muster.simulation.kernel.Dice;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.storage.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a simulated cluster is made of. A new one has the settings that Muster ships with, on fast hardware. */
public final class Setup {
    /** Two or three small calls, so that some entries are handed over at once and others wait. */
    private static final long DEFERRED_ENTRY_BYTES = 128;

    private static final long MEMORY_BYTES = 1L << 30;
    public static final long USUAL_STATE_BYTES =
            NodeSettings.defaults(MEMORY_BYTES).stateBytes();

    /** Even a few nodes use junctions: always, or from a rate that comes and goes in a run, or never. */
    private static final List<JunctionSettings> JUNCTIONS =
            List.of(new JunctionSettings(2, 2, 0), new JunctionSettings(100, 2, 20), JunctionSettings.DEFAULT);

    final int nodes;
    final WatchedAllreduces allreduces = new WatchedAllreduces();
    int relays = 1;
    long networkLatency = 200 * MICROSECOND;
    long diskLatency = MILLISECOND;
    long wakeDelay = 50 * MICROSECOND;
    double clockDrift;

    /** If not, the founders start as if they had already agreed on an id. */
    boolean foundersMeet;

    int firstVersion = Versions.CURRENT;
    boolean keepsTwins;
    boolean hasDnsName;

    private final List<ObjectType> moreTypes = new ArrayList<>();
    NodeSettings node = NodeSettings.defaults(MEMORY_BYTES);
    StoreSettings store = StoreSettings.defaults();
    private JunctionSettings junctions = node.junctions();
    private long bulkLogBytes;
    private IntUnaryOperator heapFactors = _ -> 1;
    private int groups;
    private int replicas = ClusterMap.FEWEST_REPLICAS;
    private boolean keepsFiveReplicas;
    private IntFunction<String> zones = _ -> "";

    public Setup(int nodes) {
        this.nodes = nodes;
    }

    /** Mostly small thresholds, so that a few seconds see what would take a real cluster hours. */
    public static Setup draw(Dice dice) {
        Setup setup = new Setup(dice.oneOf(1, 2, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 7));
        if (dice.chance(0.9)) {
            setup.groups(
                    dice.oneOf(1, 1, 2, 3, 4), setup.nodes >= 5 && dice.chance(0.5) ? 5 : ClusterMap.FEWEST_REPLICAS);
        }
        setup.foundersMeet = true;
        setup.hasDnsName = true;
        setup.relays = dice.between(1, 2);
        setup.networkLatency = dice.spread(50 * MICROSECOND, 10 * MILLISECOND);
        setup.diskLatency = dice.spread(100 * MICROSECOND, 20 * MILLISECOND);
        setup.wakeDelay = dice.spread(10 * MICROSECOND, 2 * MILLISECOND);
        setup.clockDrift = dice.oneOf(0, 0, 1, 20) / 100.0;
        setup.store = new StoreSettings(dice.spread(2 << 10, 1 << 20), dice.oneOf(0, 2), dice.spread(256, 1 << 20));
        setup.junctions = JUNCTIONS.get(dice.oneOf(0, 1, 2));
        setup.bulkLogBytes = 1 << 20;
        setup.thresholds(
                dice.spread(256, 1 << 20),
                dice.chance(0.4) ? dice.spread(512, 64 << 10) : setup.node.queuedBytes(),
                dice.spread(2 << 10, 1 << 20),
                dice.oneOf(500, 5_000),
                dice.oneOf(2_000, 5_000, 120_000));
        if (dice.chance(0.3)) {
            setup.node = setup.node.withTiming(new Timing(40, 200));
        }
        setup.node = setup.node.withHousekeeping(HousekeepingSettings.defaults()
                .withGraceMillis(dice.oneOf(1_000, 3_000, 30_000))
                .withSettleMillis(dice.oneOf(0, 300))
                .withMovesPerNode(dice.oneOf(3, 20)));
        return setup;
    }

    /** About how long so much bulk takes to be logged: a window for each commit, whose write and sync wait for the ones before. */
    public long nanosToLog(long bytes) {
        // Not the node's own figure, which would excuse a window that is too narrow.
        long windowBytes = Math.max(4 << 10, node.queuedBytes() / 2);
        return Math.ceilDiv(bytes, windowBytes) * (2 * networkLatency + 4 * diskLatency);
    }

    /** In place of the usual first map: group i is on the nodes from i on, and the directory is with group 0. */
    public Setup groups(int count, int replicasEach) {
        groups = count;
        replicas = replicasEach;
        return this;
    }

    /** The first map asks for five replicas if its groups have five, and its version allows that. */
    public Setup keepFiveReplicas() {
        keepsFiveReplicas = true;
        return this;
    }

    public int nodes() {
        return nodes;
    }

    public Setup networkLatency(long nanos) {
        networkLatency = nanos;
        return this;
    }

    public Setup zones(IntFunction<String> zoneOfMachine) {
        zones = zoneOfMachine;
        return this;
    }

    /** The size of a log file, of the log kept in memory, and of the log on disk that sets off a snapshot. */
    public Setup logBytes(long bytes) {
        store = store.withSegmentBytes(bytes);
        return thresholds(bytes, node.queuedBytes(), bytes, node.auditMillis(), node.forgetAfterMillis());
    }

    public Setup logBytes(long bytes, long forBulk) {
        bulkLogBytes = forBulk;
        return logBytes(bytes);
    }

    public Setup wakeDelay(long mostNanos) {
        wakeDelay = mostNanos;
        return this;
    }

    /** A type that every node has beside the built-in ones. */
    public Setup withType(ObjectType type) {
        moreTypes.add(type);
        return this;
    }

    public Setup segmentBytes(long bytes) {
        store = store.withSegmentBytes(bytes);
        return this;
    }

    public Setup junctions(JunctionSettings settings) {
        junctions = settings;
        return forgetAfterMillis(node.forgetAfterMillis());
    }

    public Setup queuedBytes(long bytes) {
        return thresholds(
                node.keptLogBytes(), bytes, node.snapshotAfterBytes(), node.auditMillis(), node.forgetAfterMillis());
    }

    /** It applies to each node from its next start. */
    public Setup stateBytes(long bytes) {
        return stateLimit(() -> bytes);
    }

    /** Running nodes follow it as it changes. */
    public Setup stateLimit(LongSupplier bytes) {
        return node(usual -> usual.withStateLimit(bytes));
    }

    public Setup diskReserveBytes(long bytes) {
        node = new NodeSettings(
                node.timing(),
                node.stateLimit(),
                node.keptLogBytes(),
                node.queuedBytes(),
                node.deferredEntryBytes(),
                node.snapshotAfterBytes(),
                node.bulkLogBytes(),
                bytes,
                node.auditMillis(),
                node.forgetAfterMillis(),
                node.junctions(),
                node.housekeeping());
        return this;
    }

    long forgetAfterMillis() {
        return node.forgetAfterMillis();
    }

    public Setup forgetAfterMillis(long millis) {
        return thresholds(
                node.keptLogBytes(), node.queuedBytes(), node.snapshotAfterBytes(), node.auditMillis(), millis);
    }

    private Setup thresholds(
            long keptLogBytes, long queuedBytes, long snapshotAfterBytes, long auditMillis, long forgetAfterMillis) {
        node = new NodeSettings(
                node.timing(),
                node.stateLimit(),
                keptLogBytes,
                queuedBytes,
                DEFERRED_ENTRY_BYTES,
                snapshotAfterBytes,
                bulkLogBytes,
                node.diskReserveBytes(),
                auditMillis,
                forgetAfterMillis,
                junctions,
                node.housekeeping());
        return this;
    }

    public Setup node(UnaryOperator<NodeSettings> change) {
        node = change.apply(node);
        return this;
    }

    /** Multiplies each machine's budgets, and the log that sets off its snapshots, so that replicas save at different points. */
    public Setup unequalHeaps(IntUnaryOperator factorOfMachine) {
        heapFactors = factorOfMachine;
        return this;
    }

    public int heapFactorOf(Machine machine) {
        return heapFactors.applyAsInt(machine.index());
    }

    NodeSettings nodeOn(Machine machine) {
        NodeSettings least = node;
        int factor = heapFactorOf(machine);
        return new NodeSettings(
                least.timing(),
                () -> factor * least.stateBytes(),
                factor * least.keptLogBytes(),
                factor * least.queuedBytes(),
                least.deferredEntryBytes(),
                factor * least.snapshotAfterBytes(),
                factor * least.bulkLogBytes(),
                least.diskReserveBytes(),
                least.auditMillis(),
                least.forgetAfterMillis(),
                least.junctions(),
                least.housekeeping());
    }

    GroupState.Factory states(CodeThread codeThread, BooleanSupplier canRunCode) {
        return new GroupStates(
                Stream.of(BuiltInTypes.all(), SystemTypes.all(), moreTypes)
                        .<ObjectType>flatMap(List::stream)
                        .map(allreduces::inPlaceOf)
                        .toList(),
                node.forgetAfterMillis(),
                new Extensions(_ -> new TurnProgram(canRunCode), codeThread));
    }

    Member member(int id, int machine) {
        return member(id, machine, Machine.addressOf(machine));
    }

    Member member(int id, int machine, String address) {
        return Member.of(id, address, "", "", zones.apply(machine), "");
    }

    /** Each replica then has a twin, which is loaded from its snapshot at every audit, and must equal it at the next. */
    public Setup keepTwins() {
        keepsTwins = true;
        return this;
    }

    public Setup foundersMeet() {
        foundersMeet = true;
        return this;
    }

    /** As if the previous release had founded the cluster. It stays at that version until the operator finishes the upgrade. */
    public Setup beginAtPreviousVersion() {
        return beginAtVersion(Versions.PREVIOUS);
    }

    public Setup beginAtVersion(int version) {
        firstVersion = version;
        return this;
    }

    ClusterMap foundingMap() {
        ClusterMap map = placedGroups().withClusterVersion(firstVersion);
        return keepsFiveReplicas && replicas == ClusterMap.MOST_REPLICAS && firstVersion >= Versions.VERSION_7
                ? map.withReplicas(replicas)
                : map;
    }

    private ClusterMap placedGroups() {
        List<Member> founders =
                IntStream.range(0, nodes).mapToObj(id -> member(id, id)).toList();
        if (groups == 0) {
            return Genesis.plan("simulated", founders);
        }
        List<List<Integer>> voters = IntStream.range(0, groups)
                .mapToObj(group -> IntStream.range(0, Math.min(replicas, nodes))
                        .mapToObj(replica -> (group + replica) % nodes)
                        .toList())
                .toList();
        return ClusterMap.genesis("simulated", founders, voters, voters.getFirst());
    }

    @Override
    public String toString() {
        return nodes + " nodes at version " + firstVersion + ", "
                + (groups == 0 ? "the usual groups" : groups + " groups of " + Math.min(replicas, nodes))
                + ", network " + networkLatency / MICROSECOND + " us, disk " + diskLatency / MICROSECOND
                + " us, drift " + clockDrift + ", " + store + ", "
                + node.toString().replace(node.stateLimit().toString(), Long.toString(node.stateBytes()));
    }
}
