package io.muster.bench.workload;

import static io.muster.bench.workload.LevelHistograms.TREES;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.LatencyMeter;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import io.muster.client.Muster;
import io.muster.client.Task;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** The main job at a real forest's sizes. In each round one set of tasks merges histograms, and another reads and deletes the totals. */
final class Levels implements BenchWorkload {
    private final BenchRun run;
    private final LevelHistograms histograms;
    private final LatencyMeter reads;
    private final LogGrowth logGrowth;
    private final LongAdder attempts = new LongAdder();
    private final List<Long> roundNanos = new ArrayList<>();
    private List<Muster> clients = List.of();
    private List<Thread> workers = List.of();
    private long latestRound = -1;
    private volatile long roundBegan;
    private volatile boolean isRoundMeasured;

    Levels(BenchRun run) {
        this.run = run;
        histograms = new LevelHistograms(run.options().level(), run.fleet().seed());
        reads = run.window().newMeter("");
        logGrowth = new LogGrowth(run.site());
    }

    @Override
    public void prepare() {
        clients = run.workers().stream().map(StoreCaller::muster).toList();
    }

    @Override
    public void start() {
        workers = clients.stream()
                .map(client -> Thread.startVirtualThread(() -> work(client)))
                .toList();
    }

    private void work(Muster client) {
        try {
            long round = 0;
            do {
                reach(round);
            } while (!runsLast(client, round++));
            reach(round);
        } catch (RuntimeException e) {
            run.findings().failure(e);
            run.window().abandon();
        }
    }

    /** Runs a round, and says whether the fleet has agreed to stop after it. */
    private boolean runsLast(Muster client, long round) {
        client.tasks("count-" + round, run.options().tasks()).run(task -> count(task, round));
        Object last =
                client.tasks("split-" + round, TREES).runThenGet("rounds", "last", task -> split(client, task, round));
        return last instanceof Long number && number == round;
    }

    private synchronized void reach(long round) {
        if (round > latestRound) {
            long now = System.nanoTime();
            if (isRoundMeasured) {
                roundNanos.add(now - roundBegan);
            }
            if (round > 0) {
                run.window().showRound(latestRound, now - roundBegan);
            }
            latestRound = round;
            roundBegan = now;
            isRoundMeasured = run.window().isWarm() || run.options().warmup() == 0;
        }
    }

    private void count(Task task, long round) {
        if (isRoundMeasured) {
            logGrowth.beginRound(round);
        }
        attempts.increment();
        long due = roundBegan + run.options().spread().toNanos() / run.options().tasks() * task.index();
        while (due - System.nanoTime() > 0) {
            LockSupport.parkNanos(due - System.nanoTime());
        }
        for (int tree = 0; tree < TREES; tree++) {
            task.map(mapOf(round, tree)).merge("total", histograms.of(round, task.index(), tree));
        }
    }

    /** A total is missing if another attempt has won, so the audit counts those that a winner checked. */
    private void split(Muster client, Task task, long round) {
        String map = mapOf(round, task.index());
        long began = System.nanoTime();
        if (client.map(map).get("total") instanceof int[] total) {
            reads.record(began, total.length * Integer.BYTES);
            if (!histograms.isTotal(total, round, run.options().tasks(), task.index())) {
                run.findings().violation(map + " is not the sum of its tasks' histograms");
            }
            task.counter("checked").add(1);
            task.counter("sum-bytes").add(Values.result(total).length);
            task.call("map", map, "delete");
        }
        if (task.index() == 0 && run.window().isOver() && isRoundMeasured) {
            task.map("rounds").set("last", round);
        }
    }

    private static String mapOf(long round, int tree) {
        return "sums-" + round + "-" + tree;
    }

    @Override
    public void finish() throws InterruptedException {
        for (Thread worker : workers) {
            worker.join();
        }
    }

    @Override
    public synchronized void audit(Summary own) {
        own.add("attempts", attempts.sum());
        if (run.options().part() == 0) {
            Muster client = run.sweepers().getFirst().muster();
            own.add("rounds", latestRound);
            own.add("checked", client.counter("checked").get());
            own.add("sum bytes", client.counter("sum-bytes").get());
            own.add("log bytes", logGrowth.bytesPerRound());
            own.add("all log bytes", logGrowth.bytesPerRoundOfAll());
            roundNanos.forEach(nanos -> own.timing("round").recordValue(nanos / 1000));
        }
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        long rounds = Math.max(1, fleet.sum("rounds"));
        if (fleet.sum("failed") == 0 && fleet.sum("checked") != rounds * TREES) {
            verdict.violation(fleet.sum("checked") + " totals were found in " + rounds + " rounds of " + TREES);
        }
        figures.put("rounds", fleet.timing("round").getTotalCount());
        figures.put("round_p50_ms", fleet.millisAt("round", 50));
        figures.put("round_p99_ms", fleet.millisAt("round", 99));
        figures.put("attempts_per_round", Math.ceilDiv(fleet.sum("attempts"), rounds));
        figures.put("sum_bytes_per_round", fleet.sum("sum bytes") / rounds);
        figures.put("log_bytes_per_round", fleet.sum("log bytes"));
        figures.put("all_log_bytes_per_round", fleet.sum("all log bytes"));
    }
}
