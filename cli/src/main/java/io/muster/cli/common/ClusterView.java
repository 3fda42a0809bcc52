package io.muster.cli.common;

import io.muster.node.status.Absence;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.Pressure;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.placement.plan.PlanForecast;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster at about one moment, as its nodes told it. {@link Survey} makes it.
 *
 * @param statuses by node id, of the nodes that answered
 * @param blank the members at whose addresses a node runs on an empty folder
 */
public record ClusterView(ClusterMap map, Map<Integer, NodeStatus> statuses, Set<Integer> blank) {
    /** Where an object lives. The primary is null while the group has none. */
    public record Location(int group, @Nullable String primary, List<String> replicas) {}

    public ClusterHealth health() {
        Map<Integer, List<ReplicaReport>> replicas = new TreeMap<>();
        blank.forEach(node -> replicas.put(node, List.of()));
        statuses.forEach((node, status) -> replicas.put(node, status.replicas()));
        return ClusterHealth.of(map, replicas).withUpgrade(NodeStatus.upgradeProblemsOf(statuses.values()));
    }

    public boolean hasFaultyLinks() {
        return statuses.values().stream()
                .anyMatch(status -> !status.faultyLinks().peers().isEmpty());
    }

    /** Warnings of the nodes that do not answer, and are listed as keeping an outvoted replica. */
    public List<String> describeUnreachedOutvotedCopies() {
        return map.members().stream()
                .filter(member -> member.keepsOutvotedCopy() && !statuses.containsKey(member.id()))
                .map(
                        member -> "node " + member.id()
                                + " does not answer, and keeps an outvoted-* file or was about to: one of its replicas"
                                + " differed from the others, which may lack confirmed calls. Start it to learn more, or drain it if it is gone for good")
                .toList();
    }

    public Location locate(String name) {
        int slot = Slots.ofName(name);
        // The replicas know of a split before the map does.
        int group = statuses.values().stream()
                .flatMap(status -> status.replicas().stream())
                .filter(replica -> replica.group() <= slot && slot < replica.end())
                .mapToInt(ReplicaReport::group)
                .reduce(map.groupOwning(slot).id(), Math::max);
        ClusterHealth health = health();
        int primary = health.primaryOf(group);
        return new Location(group, primary < 0 ? null : addressOf(primary), addressesOf(health.votersOf(group)));
    }

    /** Why the node's replicas cannot be moved away now, or null if they can. */
    public @Nullable String whyUnsafeToDrain(Member member) {
        NodeStatus own = statuses.get(member.id());
        if (own != null && !own.outvotedCopies().isEmpty()) {
            return "it keeps " + String.join(", ", own.outvotedCopies())
                    + ", which may hold confirmed calls that the cluster lacks; see `muster status`";
        }
        ClusterHealth health = health();
        String danger = health.whyUnsafeToDrain(member.id());
        return danger != null
                ? danger
                : PlanForecast.whyNoRoom(
                        map,
                        member,
                        health::bytesOf,
                        byNode(Pressure::stateLimitBytes),
                        byNode(Pressure::diskRoomBytes),
                        blank);
    }

    /** Why groups cannot be given so many replicas now, or null if they can. Fewer need no room. */
    public @Nullable String whyUnsafeToHave(int replicas) {
        ClusterHealth health = health();
        String danger = health.whyUnsafeToHave(replicas);
        return danger != null || replicas < map.replicas()
                ? danger
                : PlanForecast.whyNoRoomFor(
                        map,
                        replicas,
                        health::bytesOf,
                        byNode(Pressure::stateLimitBytes),
                        byNode(Pressure::diskRoomBytes),
                        blank);
    }

    private Map<Integer, Long> byNode(ToLongFunction<Pressure> measure) {
        Map<Integer, Long> measures = new TreeMap<>();
        statuses.forEach((id, status) -> measures.put(id, measure.applyAsLong(status.pressure())));
        return measures;
    }

    /** Why none of a draining node's remaining replicas can move, or null if some can. */
    public @Nullable String whyNoneCanLeave(int node) {
        List<String> obstacles = map.groups().stream()
                .filter(group -> group.nodes().contains(node))
                .map(this::obstacleToMoving)
                .toList();
        return obstacles.isEmpty() || obstacles.contains("") ? null : obstacles.getFirst();
    }

    /** A move that has yet to start may also wait behind one that is stuck at the same node. */
    private String obstacleToMoving(GroupPlacement group) {
        for (int node : group.intended()) {
            NodeStatus status = statuses.get(node);
            if (status == null) {
                return addressOf(node) + " does not answer, and is to hold group " + group.id();
            }
            for (Absence absence : status.absences()) {
                if (!absence.isLeftOut() && (absence.group() == group.id() || !group.moving())) {
                    return addressOf(node) + " " + absence.describe();
                }
            }
        }
        return "";
    }

    /** Why stopping the node now would stall a group, or null if it is safe. */
    public @Nullable String whyUnsafeToStop(int node) {
        ClusterHealth health = health();
        Map<Integer, List<Integer>> unreached = new TreeMap<>();
        statuses.forEach((id, status) -> unreached.put(
                id,
                Stream.concat(status.unreachedPartners().stream(), status.faultyLinks().peers().stream())
                        .distinct()
                        .toList()));
        String danger = health.whyUnsafeToStop(node);
        return danger != null ? danger : health.whyCutOffWithout(node, unreached);
    }

    /** The member with this id or address. */
    public Member member(String idOrAddress) {
        return map.members().stream()
                .filter(member ->
                        idOrAddress.equals(String.valueOf(member.id())) || member.equals(map.memberAt(idOrAddress)))
                .findFirst()
                .orElseThrow(() ->
                        CommandFailure.refused(idOrAddress + " is not a member of this cluster; see `muster status`"));
    }

    public List<String> addressesOf(List<Integer> nodes) {
        return nodes.stream().map(this::addressOf).toList();
    }

    private String addressOf(int node) {
        return Objects.requireNonNullElse(map.addressOf(node), "node " + node);
    }
}
