package io.muster.tools.faults;

import io.muster.cli.common.Json;
import io.muster.cli.local.SparePorts;
import io.muster.faults.check.Finding;
import io.muster.simulation.kernel.Dice;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Runs scenarios, each on a fresh cluster. Several run side by side as cores allow, each from a process of its own, so
 * that they share no descriptors, heap or opinions of nodes.
 */
final class Suite {
    /** The collector's pauses would count as the cluster's. */
    private static final List<String> RECORDER_FLAGS =
            List.of("-XX:+UseZGC", "-XX:MaxRAMPercentage=40", "-Xlog:disable");

    private final Size size;
    private final long seed;
    private final @Nullable Integer firstPort;
    private final @Nullable Releases releases;
    private final Set<Integer> portBlocksInUse = ConcurrentHashMap.newKeySet();

    record Summary(boolean passed, long seed, List<ScenarioReport> scenarios) {}

    Suite(Size size, long seed, @Nullable Integer firstPort) {
        this(size, seed, firstPort, null);
    }

    /** With two releases, every cluster is mixed. */
    Suite(Size size, long seed, @Nullable Integer firstPort, @Nullable Releases releases) {
        this.releases = releases;
        this.size = size;
        this.seed = seed;
        this.firstPort = firstPort;
    }

    List<ScenarioReport> run(Collection<Scenario> scenarios, Consumer<ScenarioReport> progress)
            throws IOException, InterruptedException {
        if (scenarios.size() == 1) {
            ScenarioReport report = runHere(scenarios.iterator().next());
            progress.accept(report);
            return List.of(report);
        }
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
        int allCores = Runtime.getRuntime().availableProcessors();
        Semaphore cores = new Semaphore(allCores);
        List<CompletableFuture<ScenarioReport>> reports = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            int share = size.equals(Size.SHORT) ? 1 : Math.min(scenario.cores(), allCores);
            cores.acquire(share);
            int port = takePorts();
            reports.add(CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            ScenarioReport report = Uncheck.get(() -> runApart(scenario, port));
                            progress.accept(report);
                            return report;
                        } finally {
                            portBlocksInUse.remove(port);
                            cores.release(share);
                        }
                    },
                    Thread::startVirtualThread));
        }
        return reports.stream().map(CompletableFuture::join).toList();
    }

    private ScenarioReport runHere(Scenario scenario) throws IOException, InterruptedException {
        return runHere(scenario.label(), scenario.hardware(), scenario.name().hashCode(), scenario::play);
    }

    /** The salt gives each script draws of its own from the suite's seed. */
    ScenarioReport runHere(String label, Hardware hardware, int salt, Scenario.Script script)
            throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory("muster-" + label + "-").toRealPath();
        ScenarioReport report;
        try (PrintWriter events =
                new PrintWriter(Files.newOutputStream(folder.resolve("events")), true, StandardCharsets.UTF_8)) {
            Rig rig = new Rig(
                    hardware,
                    size.jvmFlags(),
                    releases,
                    folder,
                    takePorts(),
                    event -> events.println(Instant.now() + " " + event));
            Runtime.getRuntime().addShutdownHook(new Thread(rig::dismantle));
            try {
                rig.found();
                report = new Trial(rig, size, new Dice(seed ^ salt)).run(label, script);
            } catch (Skipped e) {
                report = ScenarioReport.skipped(label, String.valueOf(e.getMessage()));
            } finally {
                rig.dismantle();
            }
        }
        if (report.passed()) {
            PathUtils.deleteDirectory(folder);
        } else {
            Files.writeString(folder.resolve("report"), report.toText() + "\n");
            System.err.println("The logs of " + label + " are in " + folder);
        }
        return report;
    }

    private ScenarioReport runApart(Scenario scenario, int port) throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("faults", "--json", "--only=" + scenario, "--seed=" + seed, "--port=" + port));
        if (size.equals(Size.SHORT)) {
            arguments.add("--short");
        }
        if (releases != null) {
            arguments.add("--previous=" + releases.previousCheckout());
        }
        Path output = Files.createTempFile("muster-report-", ".json");
        List<String> flags = new ArrayList<>(RECORDER_FLAGS);
        flags.addAll(size.jvmFlags());
        flags.add("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
        try {
            Process process = new ProcessBuilder(Processes.muster(flags, arguments))
                    .redirectOutput(output.toFile())
                    .redirectError(Redirect.INHERIT)
                    .start();
            int status = process.onExit().join().exitValue();
            if (Files.size(output) > 0) {
                return Json.read(output, Summary.class).scenarios().getFirst();
            }
            Finding crash = Finding.of(
                    Trial.PROGRESS, "the scenario runs to its end", 0, List.of("it exited with status " + status));
            return ScenarioReport.of(scenario.label(), 0, List.of(), Map.of(), List.of(crash));
        } finally {
            Files.delete(output);
        }
    }

    /** A block that no running scenario has, though it may not have opened all its ports yet. */
    private int takePorts() {
        IntStream candidates = firstPort == null
                ? IntStream.generate(SparePorts::reserve)
                : IntStream.iterate(firstPort, port -> port + Rig.PORTS);
        int port = candidates
                .filter(first -> portBlocksInUse.stream().allMatch(used -> Math.abs(used - first) >= Rig.PORTS))
                .findFirst()
                .orElseThrow();
        portBlocksInUse.add(port);
        return port;
    }
}
