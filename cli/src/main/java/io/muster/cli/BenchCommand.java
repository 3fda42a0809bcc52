package io.muster.cli;

import io.muster.bench.Bench;
import io.muster.bench.BenchOptions;
import io.muster.bench.Report;
import io.muster.bench.store.FleetException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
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
        Report report = run();
        report.problems().forEach(System.err::println);
        System.out.print(json ? Json.line(report.figures()) + "\n" : report.toText());
        return report.passed() ? 0 : CommandFailure.REFUSED;
    }

    private Report run() throws InterruptedException {
        try {
            return Bench.run(cluster::client, options, new PrintWriter(System.err, true, System.err.charset()));
        } catch (FleetException e) {
            throw CommandFailure.refused(String.valueOf(e.getMessage()));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
