package io.muster.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Muster;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.server.text.JsonText;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the whole cluster for the page's data: only while somebody looks, and once a second however many look for the same. */
final class StatusPage {
    private static final Duration FRESH_FOR = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    private final Monitor monitor;
    private final TrafficHistory history = new TrafficHistory();
    private final Supplier<Muster.Builder> operators;
    private final String address;
    private byte @Nullable [] latest;
    private long latestAt;
    private String latestSearch = "";

    StatusPage(Monitor monitor, String address, Supplier<Muster.Builder> operators) {
        this.monitor = monitor;
        this.address = address;
        this.operators = operators;
    }

    synchronized byte[] json(String search) {
        if (latest == null || !search.equals(latestSearch) || System.nanoTime() - latestAt > FRESH_FOR.toNanos()) {
            latest = JsonText.line(gather(search)).getBytes(UTF_8);
            latestSearch = search;
            latestAt = System.nanoTime();
        }
        return latest;
    }

    private Overview gather(String search) {
        Monitor.Look look = monitor.look();
        ClusterMap map = look.map();
        int self = look.status().node();
        MemberReports reports = new MemberReports(map);
        Names names = new Names();
        Work work;
        try (Muster muster = ownClient().build();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            reports.askAll(threads, this::clientOf);
            work = Work.ask(muster, map, names, search);
        }
        Map<Integer, List<long[]>> periods = new HashMap<>();
        reports.byNode.forEach(
                (node, report) -> periods.put(node, report.activity().periods()));
        return Overview.of(self, reports, history.sum(periods, System.nanoTime()), names, work);
    }

    ClusterHealth askHealth(ClusterMap map) {
        MemberReports reports = new MemberReports(map);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            reports.askAll(threads, this::clientOf);
        }
        return reports.health();
    }

    /** A client of this node, for a quick question. */
    Muster.Builder ownClient() {
        return clientOf(address);
    }

    private Muster.Builder clientOf(String address) {
        return operators.get().addresses(address).pinned().deadline(PATIENCE);
    }
}
