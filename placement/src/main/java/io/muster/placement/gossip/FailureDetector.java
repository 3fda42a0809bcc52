package io.muster.placement.gossip;

import io.muster.placement.map.GossipMessage;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Notices which neighbours are silent, and how busy this node's primaries are. It says nothing when all is quiet. */
public final class FailureDetector {
    /** A node with fewer calls a second than this is not worth balancing. */
    public static final long BUSY_RATE = 2_000;

    /** Steady loads are repeated once in this many balancing periods, for a directory that has restarted or moved. */
    public static final int PERIODS_PER_REPEAT = 6;

    private final LocalNode node;
    private final HousekeepingSettings settings;
    private final Consumer<GossipMessage> directory;
    private final Map<Integer, Long> watchedSince = new HashMap<>();
    private long nextWatchMillis;
    private Map<Integer, Long> callsByGroup = new HashMap<>();
    private Map<Integer, Long> toldRates = new TreeMap<>();
    private long measuredAt;
    private int periodsUntold;

    public FailureDetector(LocalNode node, HousekeepingSettings settings, Consumer<GossipMessage> directory) {
        this.node = node;
        this.settings = settings;
        this.directory = directory;
        measuredAt = node.nowMillis();
    }

    public void watch(List<Integer> neighbours, long now) {
        if (now < nextWatchMillis) {
            return;
        }
        nextWatchMillis = now + settings.pulseMillis();
        watchedSince.keySet().retainAll(neighbours);
        Map<Integer, Long> silences = new TreeMap<>();
        for (int neighbour : neighbours) {
            long silence =
                    now - Math.max(watchedSince.computeIfAbsent(neighbour, _ -> now), node.lastHeardMillis(neighbour));
            if (silence >= settings.suspectMillis()) {
                silences.put(neighbour, silence);
            }
        }
        if (!silences.isEmpty()) {
            directory.accept(new GossipMessage.Silences(silences));
        }
    }

    public void measure(List<ReplicaReport> replicas, long now) {
        if (now - measuredAt < settings.balanceMillis()) {
            return;
        }
        Map<Integer, Long> rates = new TreeMap<>();
        for (ReplicaReport replica : replicas) {
            if (replica.primary() == node.id()) {
                long calls = replica.calls() - callsByGroup.getOrDefault(replica.group(), 0L);
                rates.put(replica.group(), Math.max(0, calls) * 1_000 / (now - measuredAt));
            }
        }
        callsByGroup = replicas.stream().collect(Collectors.toMap(ReplicaReport::group, ReplicaReport::calls));
        measuredAt = now;
        long total = Math.max(sum(rates), sum(toldRates));
        long shift = rates.entrySet().stream()
                .mapToLong(rate -> Math.abs(rate.getValue() - toldRates.getOrDefault(rate.getKey(), 0L)))
                .sum();
        // Half the threshold, so that the balancer also knows of the nearly busy nodes that it might hand groups to.
        if (2 * total >= BUSY_RATE && (5 * shift > total || ++periodsUntold >= PERIODS_PER_REPEAT)) {
            toldRates = rates;
            periodsUntold = 0;
            directory.accept(new GossipMessage.Loads(rates));
        }
    }

    private static long sum(Map<Integer, Long> rates) {
        return rates.values().stream().mapToLong(Long::longValue).sum();
    }
}
