package io.muster.tools;

import io.muster.bench.Bench;
import io.muster.bench.options.BenchOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.local.AotCache;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "tune",
        description = {
            "Profiles a temporary cluster, so that new nodes start sooner and are fast at once.",
            "It writes the JVM's cache beside the program. Run it again after changing the JDK."
        })
final class TuneCommand implements Callable<Integer> {
    /** They run side by side, since a method's profile ends as soon as it is hot. */
    private static final List<String> LOADS = List.of(
            "round --workers=600 --values=double",
            "round --workers=200 --bytes=32768 --claim-apart",
            "round --workers=30 --bytes=262144 --values=double",
            "tasks --workers=60 --bytes=32768 --values=double",
            "levels --workers=8 --tasks=16 --level=2",
            "levels --workers=4 --tasks=8 --level=9",
            "allreduce --workers=60",
            "mix --workers=300 --objects=30000 --rate=0");

    private static final String RECORDING = "recording";
    private static final int MOST_SECONDS = 300;
    private static final int SPARE_SECONDS = 60;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to keep it busy. Default: 12.")
    private int seconds = 12;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds < 1 || seconds > MOST_SECONDS) {
            throw CommandFailure.wrongUsage("--seconds must be from 1 to " + MOST_SECONDS);
        }
        if (!Files.isWritable(AotCache.FILE.resolveSibling("."))) {
            throw CommandFailure.refused("this user may not write " + AotCache.FILE);
        }
        try (TemporaryCluster temporary = new TemporaryCluster()) {
            LocalCluster cluster = temporary.start(3, AotCache.flagsToRecordIn(RECORDING));
            keepBusy(cluster);
            cluster.node(0).stop();
            cluster.close();
            AotCache.makeFrom(cluster.node(0).log().resolveSibling(RECORDING));
        }
        return 0;
    }

    private void keepBusy(LocalCluster cluster) throws InterruptedException {
        List<Callable<List<String>>> loads = new ArrayList<>();
        LOADS.forEach(load -> loads.add(() -> problemsOf(load, cluster)));
        loads.add(() -> failOver(cluster));
        try {
            for (Future<List<String>> problems : Executors.newCachedThreadPool()
                    .invokeAll(loads, (long) seconds + SPARE_SECONDS, TimeUnit.SECONDS)) {
                problems.get().forEach(System.err::println);
            }
        } catch (CancellationException _) {
            throw CommandFailure.noAnswer("the temporary cluster did not get through its load in time");
        } catch (ExecutionException e) {
            throw CommandFailure.refused("a load on the temporary cluster failed: " + e.getCause());
        }
    }

    /** Or a node would load and link that code during its first real one, while callers wait. */
    private List<String> failOver(LocalCluster cluster) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(seconds).multipliedBy(3).dividedBy(4));
        cluster.node(2).kill();
        return List.of();
    }

    private List<String> problemsOf(String load, LocalCluster cluster) throws InterruptedException {
        String[] words = (load + " --warmup=0 --seconds=" + seconds).split(" ", -1);
        BenchOptions options = new BenchOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(words);
        options.validate();
        return Bench.run(cluster::client, Map::of, options, new PrintWriter(Writer.nullWriter()))
                .problems();
    }
}
