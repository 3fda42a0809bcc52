package io.muster.node.identity;

import io.muster.node.identity.FoundingStatement.Founded;
import io.muster.node.identity.FoundingStatement.Waiting;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.state.core.Slots;
import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A folder that is meant to found a cluster, until the cluster has its id. Each founder draws a token at its first start.
 * The first founder draws the id once it has seen all the tokens, and the id is good for those tokens alone. So the same
 * commands make another cluster each time, and a folder that was prepared again cannot bring empty replicas into the old.
 *
 * <p>Its owner polls the others. Whatever this class writes must be durable before the node tells anybody anything.
 */
public final class Founder {
    private static final int PLAN_KEY = -3;
    private static final int FOUNDED_KEY = -4;
    private static final long NO_TOKEN = 0;

    private final Store store;
    private final RandomGenerator random;
    private final ClusterMap firstMap;
    private final Waiting self;
    private final Map<Integer, Long> tokens = new TreeMap<>();
    private final Set<String> disagreeing = new TreeSet<>();
    private final Set<String> membersOfNamesake = new TreeSet<>();
    private boolean isConfirming;
    private int poll;

    /** How a poll ended. */
    public enum Outcome {
        WAITING,
        /** The folder now has its {@link NodeIdentity}. */
        HAS_IDENTITY,
        /** A cluster of this name was founded without this folder, which can only join it like any blank one. */
        TOO_LATE
    }

    private Founder(Store store, RandomGenerator random, int node, ClusterMap firstMap, long token) {
        this.store = store;
        this.random = random;
        this.firstMap = firstMap;
        CRC32C checksum = new CRC32C();
        checksum.update(firstMap.encode());
        self = new Waiting(checksum.getValue(), node, token);
    }

    /** Makes a blank folder a founder's. The map's id is the cluster's name. */
    public static void prepare(Store store, int node, ClusterMap firstMap) {
        savePlan(store, node, firstMap, NO_TOKEN);
    }

    /** The name of the cluster that a folder was prepared for, or null. */
    public static @Nullable String plannedName(Store.Contents contents) {
        byte[] saved = contents.records().get(PLAN_KEY);
        return saved == null
                ? null
                : ClusterMap.decode(new ByteReader(saved).blob()).clusterName();
    }

    /** For a prepared folder without an identity. The token is drawn only now, so that copies of such a folder differ. */
    public static Founder start(Store store, Store.Contents contents, RandomGenerator random) {
        ByteReader in = new ByteReader(contents.records().getOrDefault(PLAN_KEY, new byte[0]));
        ClusterMap firstMap = ClusterMap.decode(in.blob());
        int node = in.natural();
        long token = in.i64();
        if (token == NO_TOKEN) {
            token = random.nextLong() | 1;
            savePlan(store, node, firstMap, token);
            FolderOrigin.record(store);
        }
        return new Founder(store, random, node, firstMap, token);
    }

    /** What a node that has an identity tells founders. */
    public static byte[] statementOf(NodeIdentity identity, Store.Contents contents) {
        return contents.records()
                .getOrDefault(FOUNDED_KEY, new Founded(identity.map().clusterId(), List.of()).encode());
    }

    /**
     * A late founder waits for the directory to admit it, unless that may need this one. So it does if it has under three
     * voters, or if most are running and have all restarted.
     */
    public static boolean joinsByMap(ClusterMap map, int node, Predicate<Integer> isRunning) {
        GroupPlacement directory = map.group(Slots.DIRECTORY);
        return directory != null
                && directory.target().contains(node)
                && (directory.target().size() < ClusterMap.FEWEST_REPLICAS
                        || (directory.moving() && directory.leaving().isEmpty())
                        || 2 * directory.target().stream().filter(isRunning).count()
                                > directory.target().size());
    }

    /** What this founder tells the others. */
    public byte[] statement() {
        return self.encode();
    }

    /** The addresses to ask in the next poll. Anybody but the first founder asks two, so a large founding stays cheap. */
    public List<String> whomToAsk() {
        List<Member> others = firstMap.members().stream()
                .filter(member -> member.id() != self.node())
                .toList();
        List<Member> asked = isFirst()
                ? others.stream()
                        .filter(member -> !tokens.containsKey(member.id()))
                        .toList()
                : List.of(others.getFirst(), others.get(poll % others.size()));
        return asked.stream().map(Member::address).distinct().toList();
    }

    /** Takes the statements of those that answered, by address. Nodes that are no founders may be among them. */
    public Outcome endPoll(Map<String, List<byte[]>> statements) {
        poll++;
        membersOfNamesake.clear();
        List<Founded> namesakes = new ArrayList<>();
        statements.forEach((address, said) -> said.forEach(bytes -> {
            switch (decodeOrNull(bytes)) {
                case Waiting other -> note(address, other);
                case Founded cluster
                when ClusterMap.nameIn(cluster.clusterId()).equals(firstMap.clusterName()) -> {
                    namesakes.add(cluster);
                    membersOfNamesake.add(address);
                }
                case null, default -> {}
            }
        }));
        for (Founded cluster : namesakes) {
            if (cluster.tokens().contains(self.token())) {
                return takeIdentity(cluster);
            }
        }
        if (!namesakes.isEmpty()) {
            tokens.clear();
            isConfirming = false;
            return Outcome.TOO_LATE;
        }
        return isFirst() ? decideIfAllHaveAnswered() : Outcome.WAITING;
    }

    /** Where the last poll met a cluster of this name. */
    public List<String> membersOfNamesake() {
        return List.copyOf(membersOfNamesake);
    }

    /** For the operator. */
    public String describeWait() {
        if (!membersOfNamesake.isEmpty()) {
            return "a cluster called " + firstMap.clusterName() + " already runs at "
                    + String.join(", ", membersOfNamesake)
                    + ", and this node will join it once it has a majority. To create a new cluster instead, stop its nodes";
        }
        String awaited = isFirst()
                ? String.join(", ", whomToAsk())
                : firstMap.members().getFirst().address() + ", which waits for all the others";
        return "cluster " + firstMap.clusterName() + " begins once all its founders run, and this one is waiting for "
                + awaited
                + (disagreeing.isEmpty()
                        ? ""
                        : ". Another name or other members were given to " + String.join(", ", disagreeing)
                                + ", or another release prepared the folder there");
    }

    private void note(String address, Waiting other) {
        disagreeing.remove(address);
        if (other.plan() != self.plan()) {
            disagreeing.add(address);
        } else if (address.equals(firstMap.addressOf(other.node()))) {
            tokens.put(other.node(), other.token());
        }
    }

    /** It asks twice, since a founder that answered long ago may have been prepared again since. */
    private Outcome decideIfAllHaveAnswered() {
        tokens.put(self.node(), self.token());
        if (tokens.size() < firstMap.members().size()) {
            return Outcome.WAITING;
        } else if (isConfirming) {
            return takeIdentity(new Founded(firstMap.drawClusterId(random), List.copyOf(tokens.values())));
        }
        isConfirming = true;
        tokens.clear();
        return Outcome.WAITING;
    }

    private Outcome takeIdentity(Founded cluster) {
        store.saveRecord(FOUNDED_KEY, cluster.encode());
        new NodeIdentity(self.node(), firstMap.withClusterId(cluster.clusterId())).found(store);
        return Outcome.HAS_IDENTITY;
    }

    /** The first founder is the one that draws the id. */
    public boolean isFirst() {
        return self.node() == firstMap.members().getFirst().id();
    }

    private static @Nullable FoundingStatement decodeOrNull(byte[] bytes) {
        try {
            return FoundingStatement.decode(bytes);
        } catch (MalformedException _) {
            return null;
        }
    }

    private static void savePlan(Store store, int node, ClusterMap firstMap, long token) {
        store.saveRecord(
                PLAN_KEY,
                new ByteWriter().blob(firstMap.encode()).varint(node).i64(token).toArray());
    }
}
