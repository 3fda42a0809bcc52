package io.muster.tools.faults;

import static io.muster.cli.common.CommandFailure.requireUsage;

import io.muster.cli.common.CommandFailure;
import io.muster.server.net.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "soak",
        description = {
            "Starts three nodes and runs a workload of `bench` on them, with a node killed every minute and one wiped"
                    + " every ten. Checks that disk, memory and round time stay level, that every refill finishes and"
                    + " that no call fails.",
            "Example: muster soak --minutes 30 -- round --bytes 32768 --values double"
        })
public final class SoakCommand implements Callable<Integer> {
    private static final int WIPE_EVERY = 10;
    private static final int LEAST_HEAP_MIB = 256;
    private static final int MOST_MINUTES = 24 * 60;

    @Parameters(arity = "1..*", paramLabel = "BENCH_ARGUMENT", description = "The workload and its options.")
    private List<String> bench = List.of();

    @Option(names = "--minutes", paramLabel = "N", description = "How long to run. Default: 30.")
    private int minutes = 30;

    @Option(names = "--period", paramLabel = "S", description = "The seconds from one kill to the next. Default: 60.")
    private int periodSeconds = 60;

    @Option(names = "--node-heap", paramLabel = "MIB", description = "Each node's heap. Default: 2048.")
    private int nodeHeapMib = 2048;

    @Option(names = "--bench-heap", paramLabel = "MIB", description = "The workers' heap. Default: 4096.")
    private int benchHeapMib = 4096;

    @Option(names = "--port", paramLabel = "PORT", description = "Takes 12 ports from here up. Default: free ones.")
    private @Nullable Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireUsage(minutes > 0 && minutes <= MOST_MINUTES, "--minutes must be from 1 to " + MOST_MINUTES);
        requireUsage(periodSeconds > 0 && periodSeconds <= 60 * minutes, "--period must be from 1 s to the whole run");
        requireUsage(Math.min(nodeHeapMib, benchHeapMib) >= LEAST_HEAP_MIB, "a heap needs " + LEAST_HEAP_MIB + " MiB");
        requireUsage(
                port == null || (port > 0 && port < Address.MAX_PORT - Rig.PORTS),
                "--port must leave " + Rig.PORTS + " ports above it");
        // A heap that grows as the workers run would show in their round times.
        List<String> jvmFlags = List.of(
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "-XX:+AlwaysPreTouch",
                "-Xms" + benchHeapMib + "m",
                "-Xmx" + benchHeapMib + "m");
        Soak soak =
                new Soak(60 * minutes / periodSeconds, Duration.ofSeconds(periodSeconds), WIPE_EVERY, bench, jvmFlags);
        ScenarioReport report = new Suite(Size.FULL, ThreadLocalRandom.current().nextLong(), port)
                .runHere(
                        "soak",
                        Hardware.THREE_NODES.withHeapMib(nodeHeapMib),
                        0,
                        trial -> soak.play(trial, System.out::println));
        System.out.println("\n" + report.toText());
        return report.passed() ? 0 : CommandFailure.REFUSED;
    }
}
