package io.muster.tools.faults;

import io.muster.cli.common.ClusterView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Runs a workload for many periods, and in each one kills a node and starts it again. Node 0 is spared, so that whatever
 * it leaks adds up. A period lasts at least until the cluster is healthy again, and the load until the last period has.
 *
 * @param wipeEvery in one of so many periods, the node also loses its disk
 * @param bench the arguments of {@code muster bench}
 */
record Soak(int periods, Duration period, int wipeEvery, List<String> bench, List<String> benchJvmFlags) {
    /** Fewer periods show no trend. */
    private static final int PERIODS_FOR_A_TREND = 6;

    /** The node stays down for this part of a period, after it has run for as long. */
    private static final int DOWN_ONE_IN = 6;

    /** A refill may take a period, or this long if that is more. It includes the start of the node's JVM. */
    private static final Duration LEAST_REFILL_BOUND = Duration.ofMinutes(1);

    private static final String STEADY = "steady state";

    /** The scenario of the fault suite. */
    static void playBriefly(Trial trial) throws IOException, InterruptedException {
        List<String> bench = List.of("round", "--bytes=32768", "--values=double", "--workers=" + trial.size.workers());
        List<String> jvmFlags = new ArrayList<>(List.of("-XX:+UseParallelGC", "-Xmx2g"));
        jvmFlags.addAll(trial.size.jvmFlags());
        new Soak(1 + trial.size.repeats(), Duration.ofSeconds(9), 2, bench, jvmFlags).play(trial, trial.rig::log);
    }

    void play(Trial trial, Consumer<String> table) throws IOException, InterruptedException {
        trial.underProbes();
        List<SoakPeriod> rows = new ArrayList<>();
        try (BenchProcess load = new BenchProcess(trial.rig, Releases.Release.CURRENT, benchJvmFlags, bench);
                DiskGauge disks = new DiskGauge(trial.rig)) {
            trial.await(Trial.PROGRESS, "the workload starts", () -> load.isMeasuring() || !load.isRunning());
            table.accept(SoakPeriod.HEADING);
            for (int number = 1; number <= periods && (number == 1 || load.isRunning()); number++) {
                long end = System.nanoTime() + period.toNanos();
                boolean wiped = number % wipeEvery == wipeEvery / 2;
                long refillMillis = killAndRefill(trial, trial.rig.machines().get(1 + number % 2), wiped);
                trial.expect(STEADY, "every refill finishes under load", load.isRunning());
                TimeUnit.NANOSECONDS.sleep(end - period.toNanos() / DOWN_ONE_IN - System.nanoTime());
                long liveMib = trial.rig.machines().getFirst().liveHeapMib();
                TimeUnit.NANOSECONDS.sleep(end - System.nanoTime());
                rows.add(new SoakPeriod(number, wiped, refillMillis, disks.takePeaks(), liveMib, load.takeProgress()));
                table.accept(rows.getLast().toString());
            }
            trial.note("P1 P2 P3 P4", "no call of the workload fails, and every answer is right", load.finish());
        }
        judge(trial, rows);
    }

    private long killAndRefill(Trial trial, NodeMachine victim, boolean wiped)
            throws IOException, InterruptedException {
        Thread.sleep(period.dividedBy(DOWN_ONE_IN));
        victim.kill();
        if (wiped) {
            victim.disk().clearMark();
            victim.disk().wipe();
        }
        Thread.sleep(period.dividedBy(DOWN_ONE_IN));
        long started = trial.recorder.now();
        victim.start();
        trial.awaitView(STEADY, "every refill finishes", Soak::hasEveryReplica);
        long refillMillis = trial.millisSince(started);
        trial.awaitView(
                STEADY,
                "the cluster is healthy after every refill",
                view -> view.health().isHealthy());
        long boundMillis = Math.max(period.toMillis(), LEAST_REFILL_BOUND.toMillis());
        trial.note(
                STEADY,
                "a refill takes at most " + boundMillis / 1000 + " s",
                refillMillis <= boundMillis ? List.of() : List.of("one took " + refillMillis + " ms"));
        return refillMillis;
    }

    /** The node may have yet to take its primaries back. */
    private static boolean hasEveryReplica(ClusterView view) {
        return view.health().problems().stream().allMatch(problem -> problem.endsWith("the preferred primary"));
    }

    private static void judge(Trial trial, List<SoakPeriod> rows) {
        for (SoakPeriod row : rows) {
            trial.figure("longest refill in ms", row.refillMillis());
            trial.figure("largest folder in MiB", row.disk().folderMib());
            trial.figure("longest log in MiB", row.disk().logMib());
            trial.figure("largest live heap in MiB", row.liveMib());
            trial.expect(
                    STEADY,
                    "the log stays within its limit",
                    row.disk().logMib() <= row.disk().logLimitMib());
        }
        if (rows.size() >= PERIODS_FOR_A_TREND) {
            expectLevel(trial, "the disk", rows, row -> row.disk().folderMib(), 128);
            expectLevel(trial, "memory", rows, SoakPeriod::liveMib, 32);
            expectLevel(trial, "round time", rows, row -> row.progress().medianRoundMillis(), 20);
        }
    }

    /** The last third of the run may exceed the first by a quarter, and by what a figure wavers by anyway. */
    private static void expectLevel(
            Trial trial, String what, List<SoakPeriod> rows, ToLongFunction<SoakPeriod> figure, long noise) {
        int third = rows.size() / 3;
        long early = medianOf(rows.subList(0, third), figure);
        long late = medianOf(rows.subList(rows.size() - third, rows.size()), figure);
        boolean level = late <= early + early / 4 + noise;
        trial.note(STEADY, what + " stays level", level ? List.of() : List.of("it went from " + early + " to " + late));
    }

    private static long medianOf(List<SoakPeriod> rows, ToLongFunction<SoakPeriod> figure) {
        return rows.stream().mapToLong(figure).sorted().toArray()[rows.size() / 2];
    }
}
