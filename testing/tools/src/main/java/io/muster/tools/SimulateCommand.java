package io.muster.tools;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.simulation.Campaign;
import io.muster.simulation.SeededRun;
import io.muster.simulation.kernel.Nanos;
import java.io.PrintWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = {
            "Runs whole clusters and their clients on simulated time, networks and disks, under random faults, and"
                    + " checks every answer.",
            "A seed decides everything in its run, so a failure can be replayed with --seed and --trace."
        })
final class SimulateCommand implements Callable<Integer> {
    private static final long PROGRESS_EVERY_NANOS = 2 * Nanos.SECOND;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(names = "--runs", paramLabel = "N", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
    private long runs = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds to run at a time (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Prints one seed's calls, answers, faults and node logs on stderr.")
    private boolean trace;

    @Option(names = "--counts", description = "Prints how often each fault struck and each rare path was taken.")
    private boolean counts;

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    private long finished;
    private long failed;
    private long reportedAt = System.nanoTime();

    record Report(long runs, int violations, String traceHash, List<Long> failedSeeds, Map<String, Long> counts) {}

    @Override
    public Integer call() {
        if (runs < 1 || threads < 1 || threads > 1024) {
            throw CommandFailure.wrongUsage("--runs must be at least 1, and --threads from 1 to 1024");
        }
        if (trace && runs > 1) {
            throw CommandFailure.wrongUsage("--trace shows one seed, so leave out --runs");
        }
        System.setProperty("org.slf4j.simpleLogger.log.io.muster", trace ? "info" : "off");
        PrintWriter err = command.commandLine().getErr();
        Campaign campaign = trace ? Campaign.replay(seed, err::println) : Campaign.run(seed, runs, threads, this::show);
        if (trace) {
            campaign.violations().values().forEach(violation -> violation.printStackTrace(err));
        }
        print(campaign, command.commandLine().getOut());
        return campaign.violations().isEmpty() ? 0 : CommandFailure.REFUSED;
    }

    private void show(SeededRun.Outcome outcome) {
        PrintWriter err = command.commandLine().getErr();
        finished++;
        if (outcome.violation() != null) {
            failed++;
            err.println("seed " + outcome.seed() + ": " + outcome.violation());
        }
        if (System.nanoTime() - reportedAt >= PROGRESS_EVERY_NANOS) {
            reportedAt = System.nanoTime();
            err.println(finished + " of " + runs + " seeds, " + failed + " failed");
        }
    }

    private void print(Campaign campaign, PrintWriter out) {
        Report report = new Report(
                campaign.runs(),
                campaign.violations().size(),
                HexFormat.of().toHexDigits(campaign.traceHash()),
                List.copyOf(campaign.violations().keySet()),
                campaign.tally().counts());
        if (json) {
            out.println(Json.line(report));
            return;
        }
        if (counts) {
            report.counts.forEach((what, times) -> out.printf(Locale.ROOT, "%,14d  %s%n", times, what));
        }
        out.printf(
                Locale.ROOT,
                "runs: %d, simulated seconds: %d, violations: %d, trace hash: %s%n",
                report.runs,
                campaign.simulatedNanos() / Nanos.SECOND,
                report.violations,
                report.traceHash);
        if (report.violations > 0 && !trace) {
            out.println("To replay the first: muster simulate --trace --seed " + report.failedSeeds.getFirst());
        }
    }
}
