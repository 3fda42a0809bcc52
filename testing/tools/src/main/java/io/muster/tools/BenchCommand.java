package io.muster.tools;

import io.muster.bench.Bench;
import io.muster.bench.measure.Report;
import io.muster.bench.options.BenchOptions;
import io.muster.bench.store.FleetException;
import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.cli.common.Survey;
import io.muster.client.MusterException;
import io.muster.node.status.NodeStatus;
import io.muster.placement.map.ReplicaReport;
import java.io.PrintWriter;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "bench", description = "Puts load on a running cluster, and checks every answer.")
final class BenchCommand implements Callable<Integer> {
    @Mixin
    private BenchOptions options = new BenchOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws InterruptedException {
        try {
            options.validate();
        } catch (IllegalArgumentException e) {
            throw CommandFailure.wrongUsage(String.valueOf(e.getMessage()));
        }
        Report report = options.beside() > 0 ? runCountingElections() : run();
        report.problems().forEach(System.err::println);
        System.out.print(json ? Json.line(report.figures()) + "\n" : report.toText());
        return report.passed() ? 0 : CommandFailure.REFUSED;
    }

    private Report runCountingElections() throws InterruptedException {
        Map<Integer, Long> before = termsByGroup();
        Report report = run();
        long elections = termsByGroup().entrySet().stream()
                .mapToLong(after -> after.getValue() - before.getOrDefault(after.getKey(), after.getValue()))
                .sum();
        report.figures().put("elections", elections);
        return report;
    }

    private Map<Integer, Long> termsByGroup() {
        return statuses()
                .flatMap(status -> status.replicas().stream())
                .collect(Collectors.toMap(ReplicaReport::group, ReplicaReport::term, Math::max));
    }

    /** A cluster that cannot be reached costs the report this one figure. */
    private Map<Integer, Long> logBytesWritten() {
        try {
            return statuses().collect(Collectors.toMap(NodeStatus::node, NodeStatus::logBytesWritten));
        } catch (CommandFailure | MusterException e) {
            return Map.of();
        }
    }

    private Stream<NodeStatus> statuses() {
        return new Survey(cluster.addresses(), cluster::client, Survey.USUAL_TIMEOUT)
                .take().statuses().values().stream();
    }

    private Report run() throws InterruptedException {
        try {
            return Bench.run(
                    cluster::client,
                    this::logBytesWritten,
                    options,
                    new PrintWriter(System.err, true, System.err.charset()));
        } catch (FleetException e) {
            throw CommandFailure.refused(String.valueOf(e.getMessage()));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
