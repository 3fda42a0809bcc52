package io.muster.server.monitor;

import io.muster.node.status.NodeStatus;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.server.monitor.MemberReports.Report;
import io.muster.state.api.HotObject;
import io.muster.state.core.Slots;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the status page shows.
 *
 * @param history of the whole cluster, newest first
 */
record Overview(
        String clusterId,
        int node,
        Verdict verdict,
        List<String> problems,
        List<String> warnings,
        List<String> advice,
        int periodSeconds,
        List<Period> history,
        List<NodeRow> nodes,
        List<GroupRow> groups,
        List<HotRow> hottest,
        Work work) {

    /** The latencies are in seconds, and null if no call was sampled. */
    record Period(
            long rate, @Nullable Double median, @Nullable Double tail) {
        static Period of(long[] counts) {
            return new Period(
                    Math.ceilDiv(counts[0], Activity.PERIOD_SECONDS), quantile(counts, 0.5), quantile(counts, 0.99));
        }

        private static @Nullable Double quantile(long[] counts, double share) {
            double rank = share * Arrays.stream(counts, 1, counts.length).sum();
            for (int i = 1; i < counts.length; rank -= counts[i++]) {
                if (counts[i] > 0 && rank <= counts[i]) {
                    return Traffic.LEAST_BOUND_SECONDS * Math.pow(Traffic.BOUND_FACTOR, i - 2 + rank / counts[i]);
                }
            }
            return null;
        }
    }

    /** {@code bytes} is null if the node does not answer. */
    record NodeRow(
            int id,
            String address,
            String http,
            String zone,
            String state,
            int replicas,
            int primaries,
            @Nullable Long bytes,
            @Nullable Period now) {}

    /** {@code target} is where its replicas are to be, and {@code state} says what keeps it from that. Without a primary, its counts are null. */
    record GroupRow(
            int id,
            boolean directory,
            String state,
            int primary,
            List<Integer> voters,
            List<Integer> target,
            @Nullable Long objects,
            @Nullable Long waiters) {}

    record HotRow(@Nullable String namespace, String type, String name, long rate) {}

    static Overview of(int node, MemberReports reports, List<long[]> history, Names names, Work work) {
        ClusterMap map = reports.map;
        Map<Integer, List<ReplicaReport>> replicas = reports.replicas();
        ClusterHealth health = reports.health();
        List<Activity> activities =
                reports.byNode.values().stream().map(Report::activity).toList();
        List<NodeRow> nodes = health.nodes().stream()
                .filter(summary -> summary.member().state() != Member.State.REMOVED)
                .map(summary -> row(summary, reports.byNode.get(summary.member().id())))
                .toList();
        List<String> warnings = Stream.concat(
                        health.warnings().stream(), NodeStatus.warningsOf(reports.statuses()).stream())
                .toList();
        boolean isAnyOverQuota =
                work.runs() != null && work.runs().rows().stream().anyMatch(Run::overQuota);
        return new Overview(
                map.clusterId(),
                node,
                Verdict.of(map, health, nodes, isAnyOverQuota || !warnings.isEmpty()),
                health.problems(),
                warnings,
                health.stuckGroups().stream()
                        .map(ClusterHealth.StuckGroup::advice)
                        .distinct()
                        .toList(),
                Activity.PERIOD_SECONDS,
                history.stream().map(Period::of).toList(),
                nodes,
                map.groups().stream().map(group -> row(group, health, replicas)).toList(),
                hottest(activities, names),
                work);
    }

    private static List<HotRow> hottest(List<Activity> activities, Names names) {
        return activities.stream()
                .flatMap(activity -> activity.hottest().stream())
                .sorted(Comparator.comparingLong(HotObject::calls).reversed())
                .limit(Activity.HOTTEST)
                .map(hot -> new HotRow(
                        names.of(hot.namespace()),
                        hot.type(),
                        hot.name(),
                        Math.ceilDiv(hot.calls(), Activity.PERIOD_SECONDS)))
                .toList();
    }

    private static NodeRow row(ClusterHealth.NodeSummary summary, @Nullable Report report) {
        Member member = summary.member();
        String standing = member.state().name().toLowerCase(Locale.ROOT);
        String liveness = report == null
                ? (summary.answered() ? "blank" : "down")
                : report.status().full() ? "full" : "up";
        List<long[]> periods = report == null ? List.of() : report.activity().periods();
        return new NodeRow(
                member.id(),
                member.address(),
                member.http(),
                member.zone(),
                liveness.equals("up") && member.state() != Member.State.ACTIVE ? standing : liveness,
                summary.replicas(),
                summary.primaries(),
                report == null
                        ? null
                        : report.status().replicas().stream()
                                .mapToLong(ReplicaReport::bytes)
                                .sum(),
                periods.isEmpty() ? null : Period.of(periods.getFirst()));
    }

    private static GroupRow row(
            GroupPlacement group, ClusterHealth health, Map<Integer, List<ReplicaReport>> replicas) {
        int primary = health.primaryOf(group.id());
        ReplicaReport report = Objects.requireNonNullElse(replicas.get(primary), List.<ReplicaReport>of()).stream()
                .filter(replica -> replica.group() == group.id())
                .findFirst()
                .orElse(null);
        return new GroupRow(
                group.id(),
                group.id() == Slots.DIRECTORY,
                stateOf(group, report),
                primary,
                health.votersOf(group.id()),
                group.intended(),
                report == null ? null : report.objects(),
                report == null ? null : report.waiters());
    }

    private static String stateOf(GroupPlacement group, @Nullable ReplicaReport primary) {
        if (primary == null) {
            return "stuck";
        } else if (group.moving()) {
            return "moving";
        } else if (!group.isSettled()) {
            return group.splitAt() == GroupPlacement.NONE ? "queued" : "splitting";
        }
        return primary.lagging().isEmpty() ? "healthy" : "lagging";
    }
}
