package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.cli.data.FlawedTypes;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.node.status.NodeStatus;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Versions;
import io.muster.state.core.Slots;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = {
            "Shows the nodes, whether the cluster is healthy, and what any stuck group needs.",
            "It exits with 1 while replicas differ, or a node keeps the copy of an outvoted one."
        })
public final class StatusCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int WARNINGS_SHOWN = 12;
    private static final String LEFT_OUT =
            "Nodes have started without it, and have kept its files. The warnings above say what to do.";

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description = "Waits up to this long for the cluster to be healthy, and exits with 1 if it is not.")
    private @Nullable Duration wait;

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    record Report(
            boolean healthy,
            String clusterId,
            int groups,
            int replicas,
            int version,
            int oldReplicas,
            List<NodeRow> nodes,
            List<String> problems,
            List<String> warnings,
            List<String> notices,
            List<Stuck> stuck) {}

    record NodeRow(
            int id,
            String address,
            String resp,
            String http,
            String zone,
            String state,
            boolean up,
            boolean blank,
            boolean full,
            @Nullable String release,
            boolean pinned,
            @Nullable Long percentUsed,
            int replicas,
            int primaries,
            @Nullable String certificateExpires) {}

    record Stuck(int group, List<String> waitingFor, String advice) {}

    @Override
    public Integer call() {
        Survey survey = options.survey();
        // The view that ended the wait is the one to show: under load, the next may find a replica behind.
        ClusterView found = wait == null
                ? survey.takeOfAnyCluster()
                : Polling.find(
                                wait,
                                POLL,
                                () -> survey.tryTake()
                                        .filter(view -> view.health().isHealthy() && !view.hasFaultyLinks()))
                        .orElseGet(survey::takeOfAnyCluster);
        Report report = report(found, survey.strangersTo(found.map()), flawedTypes(survey, found));
        survey.refusals().forEach(refusal -> System.err.println("muster: " + refusal));
        System.out.println(json ? Json.line(report) : text(report));
        return (wait == null || report.healthy()) && !haveReplicasDiffered(found) ? 0 : CommandFailure.REFUSED;
    }

    /** The outvoted replica may have been the right one, so the matter is open until the operator deletes its copy. */
    private static boolean haveReplicasDiffered(ClusterView view) {
        return view.statuses().values().stream().anyMatch(NodeStatus::hasSeenReplicasDiffer)
                || !view.describeUnreachedOutvotedCopies().isEmpty();
    }

    /** None are listed while no answer comes, or to a worker's credential. */
    private static List<String> flawedTypes(Survey survey, ClusterView view) {
        if (view.statuses().isEmpty() || !view.health().stuckGroups().isEmpty()) {
            return List.of();
        }
        try (Muster muster = survey.clientOf(
                view.addressesOf(List.copyOf(view.statuses().keySet())).getFirst())) {
            return FlawedTypes.describe(muster);
        } catch (MusterException | CompletionException _) {
            return List.of();
        }
    }

    private static Report report(ClusterView view, List<String> strangers, List<String> flawedTypes) {
        ClusterHealth health = view.health();
        List<String> problems = new ArrayList<>(strangers);
        problems.addAll(health.problems());
        if (view.hasFaultyLinks()) {
            problems.add("links between nodes are faulty");
        }
        // An upgrade needs every member, so trusting the others' disks would not help.
        boolean isBeyondAdvice = health.isClosedByUpgrade()
                && (view.statuses().size() < view.map().members().size()
                        || view.statuses().values().stream()
                                .anyMatch(status -> status.upgrade().isRefused()));
        return new Report(
                problems.isEmpty(),
                view.map().clusterId(),
                view.map().groups().size() - 1,
                view.map().replicas(),
                view.map().clusterVersion(),
                view.statuses().values().stream()
                        .mapToInt(status -> status.versions().oldReplicas())
                        .sum(),
                health.nodes().stream()
                        .map(node -> row(node, view.statuses().get(node.member().id())))
                        .toList(),
                problems,
                Stream.of(
                                flawedTypes,
                                view.describeUnreachedOutvotedCopies(),
                                health.warnings(),
                                NodeStatus.warningsOf(view.statuses().values()))
                        .flatMap(List::stream)
                        .toList(),
                NodeStatus.upgradeNoticesOf(view.statuses().values()),
                health.stuckGroups().stream()
                        .filter(_ -> !isBeyondAdvice)
                        .map(stuck -> new Stuck(
                                stuck.group(),
                                view.addressesOf(stuck.waitingFor()),
                                isLeftOut(view, stuck.group()) ? LEFT_OUT : stuck.advice()))
                        .toList());
    }

    private static boolean isLeftOut(ClusterView view, int group) {
        return view.statuses().values().stream().anyMatch(status -> status.leavesOut(group));
    }

    private static NodeRow row(ClusterHealth.NodeSummary node, @Nullable NodeStatus status) {
        Member member = node.member();
        return new NodeRow(
                member.id(),
                member.address(),
                member.resp(),
                member.http(),
                member.zone(),
                member.state().name().toLowerCase(Locale.ROOT),
                status != null,
                node.answered() && status == null,
                status != null && status.full(),
                status == null ? null : status.versions().release(),
                status != null && status.versions().isPinnedToThisRelease(),
                status == null ? null : status.pressure().percentUsed(),
                node.replicas(),
                node.primaries(),
                status == null || !status.credentials().hasCertificate()
                        ? null
                        : Instant.ofEpochSecond(status.credentials().expiresAtSeconds())
                                .toString());
    }

    private static String text(Report report) {
        List<String> lines = new ArrayList<>();
        String replicas =
                report.replicas() == ClusterMap.FEWEST_REPLICAS ? "" : " of " + report.replicas() + " replicas each";
        lines.add("Cluster %s, with %d groups and a directory%s, is %s."
                .formatted(report.clusterId(), report.groups(), replicas, verdict(report)));
        report.problems().forEach(problem -> lines.add("  " + problem));
        report.warnings().stream().limit(WARNINGS_SHOWN).forEach(warning -> lines.add("  " + warning));
        if (report.warnings().size() > WARNINGS_SHOWN) {
            lines.add("  and " + (report.warnings().size() - WARNINGS_SHOWN) + " more, which --json lists");
        }
        report.notices().forEach(notice -> lines.add("  since the upgrade, " + notice));
        describeUpgrade(report).ifPresent(line -> lines.add("  " + line));
        int width = report.nodes().stream()
                .mapToInt(node -> node.address().length())
                .max()
                .orElse(1);
        String columns = "%4s  %-" + width + "s  %-14s  %8s  %9s  %6s  %-7s  %s";
        lines.add("");
        lines.add(columns.formatted("NODE", "ADDRESS", "STATE", "REPLICAS", "PRIMARIES", "MEMORY", "RELEASE", "ZONE"));
        for (NodeRow node : report.nodes()) {
            String memory = node.percentUsed() == null ? "" : node.percentUsed() + "%";
            String zone = node.zone().replaceAll("\\p{Cntrl}", "?");
            lines.add(columns.formatted(
                            node.id(),
                            node.address(),
                            state(node),
                            node.replicas(),
                            node.primaries(),
                            memory,
                            Objects.requireNonNullElse(node.release(), ""),
                            zone)
                    .stripTrailing());
        }
        report.nodes().stream()
                .map(NodeRow::certificateExpires)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .ifPresent(first -> lines.add("\nThe nodes' certificates are good until " + first + "."));
        for (String advice :
                report.stuck().stream().map(Stuck::advice).distinct().toList()) {
            List<String> groups = report.stuck().stream()
                    .filter(stuck -> stuck.advice().equals(advice))
                    .map(stuck ->
                            stuck.group() == Slots.DIRECTORY ? stuck.group() + " (the directory)" : "" + stuck.group())
                    .toList();
            lines.add("");
            lines.add("Stuck: " + (groups.size() == 1 ? "group " : "groups ") + String.join(", ", groups));
            lines.add("  " + advice);
        }
        return String.join("\n", lines);
    }

    private static Optional<String> describeUpgrade(Report report) {
        if (report.version() < Versions.CURRENT) {
            String wayBack = report.nodes().stream().anyMatch(NodeRow::pinned)
                    ? "nodes are pinned to version " + Versions.CURRENT + " and cannot go back"
                    : "every node can run release " + Versions.releaseOf(Versions.PREVIOUS);
            return Optional.of("it is at version " + report.version() + ", and " + wayBack + ". Once all run release "
                    + Versions.releaseOf(Versions.CURRENT) + ", run `muster upgrade finish`");
        }
        return report.oldReplicas() == 0
                ? Optional.empty()
                : Optional.of("it is at version " + report.version() + ", and " + report.oldReplicas()
                        + " replicas still hold entries of an earlier one");
    }

    /** A strained cluster still passes {@code --wait}, since whoever waits may be about to free room. */
    private static String verdict(Report report) {
        if (!report.healthy()) {
            return "not healthy";
        }
        return report.warnings().isEmpty() ? "healthy" : "strained";
    }

    private static String state(NodeRow node) {
        String liveness = node.blank() ? "blank" : !node.up() ? "down" : node.full() ? "full" : "up";
        return node.state().equals("active") ? liveness : liveness + ", " + node.state();
    }
}
