package io.muster.server.monitor;

import io.muster.node.status.Latencies;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.Pressure;
import io.muster.node.status.VersionStatus;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** One scrape of a node's metrics. Only round times have a user's text in a label, and their series are limited. */
final class Metrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final PrometheusRegistry registry = new PrometheusRegistry();

    private Metrics() {}

    static byte[] scrape(Monitor monitor, StatusPage page) throws IOException {
        Metrics metrics = new Metrics();
        Monitor.Look look = monitor.look();
        metrics.addTraffic(monitor.traffic());
        metrics.addNode(look);
        metrics.addVersions(look.status().versions());
        metrics.addLatencies(look.latencies());
        metrics.gauge("client_connections", "Clients' open connections.", monitor.clientConnections.getAsInt());
        HistogramSnapshot rounds = monitor.rounds().collect(page::ownClient);
        metrics.registry.register((Collector) () -> rounds);
        metrics.addReplicas(look.status());
        metrics.gauge(
                "needs_trust_disk",
                "1 if a group is stuck that would serve after `muster trust-disk` for this node.",
                needsTrust(look, page) ? 1 : 0);
        JvmMemoryMetrics.builder().register(metrics.registry);
        JvmGarbageCollectorMetrics.builder().register(metrics.registry);
        ProcessMetrics.builder().register(metrics.registry);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(out, metrics.registry.scrape());
        return out.toByteArray();
    }

    /** Only the whole cluster can tell, so it is asked only while a replica here has no primary. */
    private static boolean needsTrust(Monitor.Look look, StatusPage page) {
        NodeStatus own = look.status();
        return own.replicas().stream().anyMatch(replica -> replica.primary() < 0)
                && page.askHealth(look.map()).whyNotTrustDisk(own.node()) == null;
    }

    private void addTraffic(Traffic traffic) {
        registry.register(traffic.latency);
        CounterWithCallback.builder()
                .name("muster_calls_total")
                .help("Calls that this node has answered for its clients.")
                .labelNames("status")
                .callback(series -> Arrays.stream(Status.values())
                        .filter(status -> status.outcome() != Status.Outcome.SEND_AGAIN)
                        .forEach(status -> series.call((double) traffic.calls(status), label(status))))
                .register(registry);
    }

    private void addNode(Monitor.Look look) {
        NodeStatus status = look.status();
        gauge("ready", "1 if the node takes calls and none of its replicas is recovering.", look.isReady() ? 1 : 0);
        gauge("full", "1 if the node is short of memory or disk.", status.full() ? 1 : 0);
        if (status.credentials().hasCertificate()) {
            gauge(
                    "certificate_expiry_timestamp_seconds",
                    "When the certificate in use stops being valid, in Unix time.",
                    status.credentials().expiresAtSeconds());
            gauge(
                    "credentials_reload_failing",
                    "1 if the credentials on disk cannot be used, so that earlier ones still are.",
                    status.credentials().reloadFailing() ? 1 : 0);
        }
        Pressure pressure = status.pressure();
        gauge(
                "state_limit_bytes",
                "How much the replicas may hold before the node is full.",
                pressure.stateLimitBytes());
        counter(
                "calls_held_back_total",
                "Times that a call had to wait for room, or to come again.",
                pressure.heldBackCalls());
        gauge("holding_back_seconds", "For how long that has gone on without a break.", pressure.heldBackSeconds());
        status.events().forEach((event, count) -> counter(event.label() + "_total", event.description(), count));
        gauge(
                "last_backup_timestamp_seconds",
                "The instant that the last backup holds, in Unix time. 0 if none was finished since the node started.",
                look.lastBackupMillis() / 1000);
        gauge("log_bytes", "The size of the write-ahead log.", status.logBytes());
        counter("log_written_bytes_total", "Bytes added to the write-ahead log.", status.logBytesWritten());
        gauge("map_version", "The version of the cluster map that the node has.", status.mapVersion());
        gauge(
                "groups_unsettled",
                "The cluster's groups that are yet to finish a move or a split.",
                look.map().groups().stream().filter(group -> !group.isSettled()).count());
        counter("digests_compared_total", "Comparisons of a replica with a peer's.", status.digestsCompared());
        counter("digest_mismatches_total", "Comparisons that differed, which is a bug.", status.digestMismatches());
        List<Member> members = look.map().members();
        GaugeWithCallback.builder()
                .name("muster_members")
                .help("The cluster's nodes, as this one knows them.")
                .labelNames("state")
                .callback(series -> Arrays.stream(Member.State.values())
                        .forEach(state -> series.call(
                                (double) members.stream()
                                        .filter(member -> member.state() == state)
                                        .count(),
                                label(state))))
                .register(registry);
    }

    private void addVersions(VersionStatus versions) {
        Info.builder()
                .name("muster_node_info")
                .help("The release that the node runs.")
                .labelNames("release")
                .register(registry)
                .addLabelValues(versions.release());
        gauge("cluster_version", "The version of the formats and protocols that the cluster uses.", versions.cluster());
        gauge(
                "old_replicas",
                "Replicas with entries or a snapshot of an earlier version than that.",
                versions.oldReplicas());
    }

    private void addLatencies(Latencies latencies) {
        counter("log_syncs_total", "Syncs of the write-ahead log.", latencies.syncs());
        CounterWithCallback.builder()
                .name("muster_log_sync_seconds_total")
                .help("The time from handing writes to the log until they were durable.")
                .callback(series -> series.call(latencies.syncMillis() / 1e3))
                .register(registry);
        GaugeWithCallback.builder()
                .name("muster_peer_round_trip_seconds")
                .help("The median round trip to each neighbour just now. An idle node measures none.")
                .labelNames("node")
                .callback(series ->
                        latencies.tripNanos().forEach((node, nanos) -> series.call(nanos / 1e9, node.toString())))
                .register(registry);
    }

    private void addReplicas(NodeStatus status) {
        List<ReplicaReport> all = status.replicas();
        List<ReplicaReport> held =
                all.stream().filter(each -> each.group() != Slots.DIRECTORY).toList();
        List<ReplicaReport> led =
                held.stream().filter(each -> each.primary() == status.node()).toList();
        gauge("replicas", "Replicas on this node, without the directory.", held.size());
        gauge("primaries", "Those of them that are primaries.", led.size());
        gauge("replicas_recovering", "Replicas yet to catch up.", sum(all, each -> each.recovering() ? 1 : 0));
        gauge("replicas_without_primary", "Replicas that know none.", sum(all, each -> each.primary() < 0 ? 1 : 0));
        gauge(
                "backups_lagging",
                "Silent or far behind this node's primaries.",
                sum(all, each -> each.lagging().size()));
        gauge("state_bytes", "An estimate of the memory that the replicas hold.", sum(all, ReplicaReport::bytes));
        gauge("objects", "Objects in the groups that this node leads.", sum(led, ReplicaReport::objects));
        gauge("waiters", "Calls waiting in the groups that this node leads.", sum(led, ReplicaReport::waiters));
    }

    private void gauge(String name, String help, long value) {
        GaugeWithCallback.builder()
                .name("muster_" + name)
                .help(help)
                .callback(series -> series.call((double) value))
                .register(registry);
    }

    private void counter(String name, String help, long value) {
        CounterWithCallback.builder()
                .name("muster_" + name)
                .help(help)
                .callback(series -> series.call((double) value))
                .register(registry);
    }

    private static long sum(List<ReplicaReport> replicas, ToLongFunction<ReplicaReport> measure) {
        return replicas.stream().mapToLong(measure).sum();
    }

    private static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
