package io.muster.placement.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.plan.Balancer;
import io.muster.placement.plan.Inventory;
import io.muster.placement.plan.Planner;
import io.muster.placement.plan.Suspicions;
import io.muster.state.core.Slots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The planner and the directory's rules, with groups that split and move as soon as they are told to. */
public final class IdealCluster {
    private final HousekeepingSettings settings = HousekeepingSettings.defaults();
    private final Inventory inventory = new Inventory(settings);
    private final Planner planner = new Planner(
            settings, new Suspicions(settings, _ -> true), new Balancer(settings), inventory, _ -> List.of());
    private long now;
    public ClusterMap map;
    public int mostMovesAtOneNode;
    public IntToLongFunction limitBytes = _ -> 0;

    /** By a group's id, the bytes that it would have if it spanned all slots. */
    public IntToLongFunction density = _ -> 0;

    public IdealCluster(ClusterMap map) {
        this.map = map;
    }

    public void edit(Consumer<MapEdit> change) {
        MapEdit edit = new MapEdit(map);
        change.accept(edit);
        map = edit.result();
    }

    public void join(int count, int zones) {
        for (int i = 0; i < count; i++) {
            edit(edit -> edit.join(Layouts.member(map.header().nextNodeId(), zones)));
        }
    }

    public void drain(int node) {
        edit(edit -> edit.drain(map.member(node)));
    }

    public void giveUp(int node) {
        edit(edit -> edit.follow(map.version(), List.of(Directive.of(Directive.Kind.GIVE_UP, node))));
    }

    public void revive(int node) {
        edit(edit -> edit.announce(map.member(node)));
    }

    /** Runs until nothing is left to do, and returns the fraction of all replicas' data that was copied. */
    public double settle() {
        long slotsCopied = 0;
        for (int steps = 0; !map.isSettled(); steps++) {
            assertThat(steps).as("steps to settle").isLessThan(20_000);
            slotsCopied += step();
        }
        return slotsCopied / (3.0 * Slots.COUNT);
    }

    /** Returns how many slots were copied. */
    public long run(int seconds) {
        return IntStream.range(0, 2 * seconds).mapToLong(_ -> step()).sum();
    }

    /** The share of its limit that the fullest node holds. */
    public double fullest() {
        return map.activeMembers().stream()
                .map(member -> holdingsOf(member.id()))
                .mapToDouble(holdings -> (double) holdings.heldBytes() / holdings.limitBytes())
                .max()
                .orElseThrow();
    }

    public boolean hasRoomForAnotherCopyOf(GroupPlacement group) {
        return map.activeMembers().stream()
                .filter(member -> !group.target().contains(member.id()))
                .map(member -> holdingsOf(member.id()))
                .anyMatch(holdings -> holdings.heldBytes() + bytesOf(group) <= holdings.limitBytes());
    }

    private long bytesOf(GroupPlacement group) {
        return density.applyAsLong(group.id()) * group.size() / Slots.COUNT;
    }

    private GossipMessage.Holdings holdingsOf(int node) {
        Map<Integer, Long> densities = new HashMap<>();
        long held = 0;
        for (GroupPlacement group : map.dataGroups()) {
            if (group.target().contains(node)) {
                densities.put(group.id(), density.applyAsLong(group.id()));
                held += bytesOf(group);
            }
        }
        return new GossipMessage.Holdings(held, limitBytes.applyAsLong(node), densities);
    }

    public long step() {
        now += 500;
        map.activeMembers().stream()
                .filter(member -> limitBytes.applyAsLong(member.id()) > 0)
                .forEach(member -> inventory.record(member.id(), holdingsOf(member.id()), map, now));
        Planner.Decision decision = planner.step(map, now);
        if (decision == null) {
            return 0;
        }
        ClusterMap before = map;
        edit(edit -> edit.follow(decision.basis(), decision.orders()));
        long slotsCopied = 0;
        Map<Integer, Integer> arrivals = new HashMap<>();
        MapEdit reports = new MapEdit(map);
        for (GroupPlacement group : map.groups()) {
            if (group.splitAt() != GroupPlacement.NONE) {
                reports.report(group.id(), group.splitAt(), 0);
            } else if (group.moving()) {
                for (int node : group.target()) {
                    if (!before.group(group.id()).target().contains(node)) {
                        slotsCopied += group.size();
                        mostMovesAtOneNode = Math.max(mostMovesAtOneNode, arrivals.merge(node, 1, Integer::sum));
                    }
                }
                reports.report(group.id(), group.end(), group.planVersion());
            }
        }
        map = reports.result();
        return slotsCopied;
    }
}
