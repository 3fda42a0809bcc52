package io.muster.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.node.status.NodeStatus;
import io.muster.placement.directory.Joining;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Operation;
import io.muster.server.net.BlankNodes;
import io.muster.server.text.JsonText;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
        Map<Integer, Overview.Report> reports = new ConcurrentHashMap<>();
        Set<Integer> blank = ConcurrentHashMap.newKeySet();
        Names names = new Names();
        Work work;
        try (Muster muster = ownClient().build();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Member member : map.members()) {
                if (member.state() != Member.State.REMOVED) {
                    threads.execute(() -> ask(member, map.clusterId(), reports, blank));
                }
            }
            work = Work.ask(muster, map, names, search);
        }
        Map<Integer, List<long[]>> periods = new HashMap<>();
        reports.forEach((node, report) -> periods.put(node, report.activity().periods()));
        return Overview.of(map, self, reports, blank, history.sum(periods, System.nanoTime()), names, work);
    }

    /** The page matters most when something is down, and it shows what did not answer. */
    private void ask(Member member, String clusterId, Map<Integer, Overview.Report> reports, Set<Integer> blank) {
        try (Muster node = clientOf(member.address()).build()) {
            NodeStatus status = NodeStatus.decode(read(node, "status"));
            byte[] activity = read(node, "activity");
            if (status.node() == member.id()
                    && clusterId.equals(node.clusterId().orElse(null))) {
                reports.put(member.id(), new Overview.Report(status, Activity.decode(activity)));
            }
        } catch (MusterException e) {
            if (BlankNodes.caused(e)) {
                blank.add(member.id());
            }
        }
    }

    /** A client of this node, for a quick question. */
    Muster.Builder ownClient() {
        return clientOf(address);
    }

    private Muster.Builder clientOf(String address) {
        return operators.get().addresses(address).pinned().deadline(PATIENCE);
    }

    private static byte[] read(Muster node, String method) {
        return (byte[]) Objects.requireNonNull(node.read(Operation.NODE_TYPE, Joining.NAME, method));
    }
}
