package io.muster.server.monitor;

import io.muster.node.Node;
import io.muster.node.replica.GroupReplica;
import io.muster.node.status.Latencies;
import io.muster.node.status.NodeStatus;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.ReplicaReport;
import io.muster.server.net.EventThread;
import io.muster.state.api.HotObject;
import io.muster.state.api.RoundSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks at the node from another thread, and keeps its {@link Activity} where other nodes' pages can ask for it. */
public final class Monitor {
    private static final long PATIENCE_SECONDS = 2;

    final IntSupplier clientConnections;
    private final Node node;
    private final EventThread nodeThread;
    private final Traffic traffic;
    private final Deque<long[]> periods = new ArrayDeque<>();
    private final RoundMetrics rounds = new RoundMetrics();
    private long[] totals;
    private volatile List<HotObject> hottest = List.of();

    /** The node at one moment. */
    record Look(
            NodeStatus status,
            ClusterMap map,
            boolean serving,
            boolean cutOff,
            Latencies latencies,
            long lastBackupMillis) {
        boolean isReady() {
            return whyNotReady() == null;
        }

        @Nullable
        String whyNotReady() {
            if (status.credentials().expired()) {
                return "the node's certificate has expired";
            } else if (status.faultyLinks().givesWay()) {
                return map.isAside(status.node())
                        ? "it " + map.asideOf(status.node()).description
                        : "its links to other nodes are faulty";
            } else if (!serving
                    || !map.groups().stream().allMatch(this::holdsItsShareOf)
                    || status.replicas().stream().anyMatch(replica -> replica.recovering() || replica.lost())) {
                return "starting, catching up or stopping";
            } else if (cutOff) {
                return "it cannot reach the primaries of most of its groups";
            } else if (status.replicas().stream().anyMatch(ReplicaReport::restoring)) {
                return ClusterHealth.UNFINISHED_RESTORE;
            }
            return null;
        }

        /** A blank node has no replica that could say that it is recovering. One that has yet to split holds both parts. */
        private boolean holdsItsShareOf(GroupPlacement group) {
            return group.moving()
                    || !group.target().contains(status.node())
                    || status.replicas().stream()
                            .anyMatch(replica -> replica.group() <= group.id() && group.id() < replica.end());
        }
    }

    public Monitor(
            Node node, EventThread nodeThread, Traffic traffic, IntSupplier clientConnections, EventThread ownThread) {
        this.clientConnections = clientConnections;
        this.node = node;
        this.nodeThread = nodeThread;
        this.traffic = traffic;
        totals = traffic.totals();
        // The rounds that the log has replayed were counted before the restart.
        nodeThread.execute(() -> node.replicas().stream()
                .filter(GroupReplica::hasState)
                .forEach(group -> group.state().view().takeRounds()));
        ownThread.every(TimeUnit.SECONDS.toMillis(Activity.PERIOD_SECONDS), this::endPeriod);
    }

    Traffic traffic() {
        return traffic;
    }

    RoundMetrics rounds() {
        return rounds;
    }

    /** Blocks, and throws if the node's thread does not answer in time. */
    Look look() {
        Supplier<Look> look = () -> new Look(
                node.status(),
                node.map(),
                node.isServing(),
                node.isCutOff(),
                node.latencies(),
                node.lastBackupMillis());
        return CompletableFuture.supplyAsync(look, nodeThread)
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private void endPeriod() {
        long[] now = traffic.totals();
        long[] period = new long[now.length];
        Arrays.setAll(period, i -> now[i] - totals[i]);
        totals = now;
        periods.addFirst(period);
        if (periods.size() > Activity.PERIODS) {
            periods.removeLast();
        }
        byte[] activity = new Activity(List.copyOf(periods), hottest).encode();
        nodeThread.execute(() -> {
            node.publishActivity(activity);
            hottest = takeHottest();
            takeRounds();
        });
    }

    private void takeRounds() {
        for (GroupReplica group : node.replicas()) {
            List<RoundSummary> taken =
                    group.hasState() && !group.isBusy() ? group.state().view().takeRounds() : List.of();
            if (!taken.isEmpty() && group.report().primary() == node.id()) {
                taken.forEach(rounds::add);
            }
        }
    }

    /** Followers' samples are taken too, or one that became primary would report all that it ever applied. */
    private List<HotObject> takeHottest() {
        List<HotObject> led = new ArrayList<>();
        for (GroupReplica group : node.replicas()) {
            List<HotObject> taken =
                    group.hasState() && !group.isBusy() ? group.state().view().takeHottest() : List.of();
            if (group.report().primary() == node.id()) {
                led.addAll(taken);
            }
        }
        return led.stream()
                .filter(hot -> !hot.type().startsWith("$"))
                .sorted(Comparator.comparingLong(HotObject::calls).reversed())
                .limit(Activity.HOTTEST)
                .toList();
    }
}
