package io.muster.tools.faults;

import static io.muster.cli.common.CommandFailure.requireUsage;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.server.net.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description = {
            "Starts clusters, breaks them under load, and checks every call and reply against the promises.",
            "With --seconds it breaks nothing: it records and checks a load on the running cluster at --cluster."
        })
public final class FaultsCommand implements Callable<Integer> {
    private static final long MOST_CALLS = 100_000_000;
    private static final int MOST_CONNECTIONS = 100_000;

    @Option(names = "--short", description = "A few scenarios at a small size.")
    private boolean shortForm;

    @Option(
            names = "--only",
            paramLabel = "SCENARIO",
            split = ",",
            description = "Runs just these. Any of: ${COMPLETION-CANDIDATES}.")
    private List<Scenario> only = List.of();

    @Option(names = "--seed", paramLabel = "N", description = "Draws the calls and the faults. Default: a fresh one.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "Each running scenario takes 48 ports from here up. Default: any that are free.")
    private @Nullable Integer port;

    @Option(
            names = "--previous",
            paramLabel = "DIR",
            description = "A built checkout of the previous release. Each cluster then has nodes of both releases.")
    private @Nullable Path previous;

    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to record a running cluster.")
    private @Nullable Integer seconds;

    @Option(names = "--rate", paramLabel = "N", description = "With --seconds: counter calls a second. Default: 4000.")
    private int rate = Size.FULL.mixedRate();

    @Option(names = "--workers", paramLabel = "N", description = "With --seconds: their connections. Default: 200.")
    private int workers = 200;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<ScenarioReport> reports = seconds == null ? runScenarios() : List.of(observe(seconds));
        List<String> failed = reports.stream()
                .filter(report -> !report.passed())
                .map(ScenarioReport::scenario)
                .toList();
        long skipped =
                reports.stream().filter(report -> report.skipped() != null).count();
        System.out.println(
                json
                        ? Json.line(new Suite.Summary(failed.isEmpty(), seed, reports))
                        : "Seed %d: %d passed, %d skipped, %d failed%s"
                                .formatted(
                                        seed,
                                        reports.size() - failed.size() - skipped,
                                        skipped,
                                        failed.size(),
                                        failed.isEmpty() ? "." : ": " + String.join(", ", failed)));
        return failed.isEmpty() ? 0 : CommandFailure.REFUSED;
    }

    private List<ScenarioReport> runScenarios() throws IOException, InterruptedException {
        requireUsage(!isGiven("--cluster", "--rate", "--workers"), "--cluster, --rate and --workers go with --seconds");
        requireUsage(
                port == null || (port > 0 && port < Address.MAX_PORT - 2000), "--port must leave 2,000 ports above it");
        Releases releases = previous == null ? null : new Releases(previous, true);
        requireUsage(
                releases == null || Files.exists(releases.previousJar()),
                "--previous must be a checkout in which `./muster` has been run, and " + previous + " is not");
        Set<Scenario> usual = shortForm ? Scenario.shortForm() : EnumSet.allOf(Scenario.class);
        return new Suite(shortForm ? Size.SHORT : Size.FULL, seed, port, releases)
                .run(only.isEmpty() ? usual : EnumSet.copyOf(only), this::show);
    }

    private ScenarioReport observe(int length) throws InterruptedException {
        requireUsage(
                !isGiven("--short", "--only", "--port", "--previous"),
                "--short, --only, --port and --previous do not go with --seconds");
        requireUsage(length > 0 && rate > 0, "--seconds and --rate must be positive");
        requireUsage(workers > 0 && workers <= MOST_CONNECTIONS, "--workers must be from 1 to " + MOST_CONNECTIONS);
        requireUsage((long) length * rate <= MOST_CALLS, "a record can hold " + MOST_CALLS + " calls");
        ScenarioReport report = Observation.run(cluster::client, Duration.ofSeconds(length), workers, rate, seed);
        show(report);
        return report;
    }

    private void show(ScenarioReport report) {
        if (!json) {
            System.out.println(report.toText() + "\n");
        }
    }

    private boolean isGiven(String... options) {
        var parsed = Objects.requireNonNull(spec).commandLine().getParseResult();
        return List.of(options).stream().anyMatch(parsed::hasMatchedOption);
    }
}
