package io.muster.bench.workload;

import io.muster.bench.check.CheckedCounters;
import io.muster.bench.check.Completion;
import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.options.BenchOptions;
import io.muster.bench.store.Merger;
import io.muster.bench.store.StoreCaller;
import io.muster.bench.workload.Lockstep.Round;
import io.muster.protocol.Frames;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/**
 * The main job. Each worker claims, merges twice, waits and reads, one call after another, round after round. A round is one
 * chain, which makes the next round's claim beside its read, unless that claim or all calls are asked for apart.
 */
class RoundWorkload extends NamedWorkers {
    private final BenchOptions options;
    private final CheckedCounters indices;
    final List<String> mapNames;

    /** Real workers encode in processes of their own. Here, a large histogram would hold up a shared I/O thread. */
    final Executor encoders;

    private List<Worker> workers = List.of();

    RoundWorkload(BenchRun run) {
        this(run, Lockstep.NEXT_ROUND);
    }

    RoundWorkload(BenchRun run, int roundsOfNotice) {
        super(run, roundsOfNotice);
        options = run.options();
        indices = new CheckedCounters("indices", 1, run.fleet().isAlone(), run.findings());
        encoders = options.bytes() >= Frames.BULK_BYTES / 2 ? ForkJoinPool.commonPool() : Runnable::run;
        mapNames = IntStream.range(0, options.objects())
                .mapToObj(map -> "stats" + map)
                .toList();
    }

    @Override
    public void prepare() {
        super.prepare();
        RoundPlan plan = RoundPlan.first(run.fleet().seed(), options.workers(), mapNames.size(), pool);
        Round round = lockstep.firstRound();
        workers = IntStream.range(0, numbers.length)
                .mapToObj(i -> new Worker(callers().get(i), numbers[i], i == 0, round, plan))
                .toList();
    }

    private boolean isChained() {
        return isNamed() && !options.oneByOne();
    }

    private boolean claimsAhead() {
        return isChained() && !options.claimApart();
    }

    @Override
    public void start() {
        workers.forEach(this::begin);
    }

    void begin(Worker worker) {
        worker.round.whenDue(worker.number, worker::work);
    }

    CompletableFuture<?> merge(Merger merger, RoundPlan plan, int worker, int which) {
        int merge = worker * RoundPlan.MERGES_PER_WORKER + which;
        return pool.merge(merger, mapNames.get(plan.map(merge)), RoundPlan.KEYS.get(plan.key()), plan.histogram(merge));
    }

    final class Worker {
        final StoreCaller caller;
        final boolean first;
        private final int number;
        Round round;
        RoundPlan plan;

        Worker(StoreCaller caller, int number, boolean first, Round round, RoundPlan plan) {
            this.caller = caller;
            this.number = number;
            this.first = first;
            this.round = round;
            this.plan = plan;
        }

        private void work() {
            plan.next();
            if (claimsAhead() && round.number > 0) {
                encoders.execute(this::report);
            } else {
                claim(caller, round.number, () -> encoders.execute(this::report));
            }
        }

        private void claim(StoreCaller claimer, long forRound, Runnable then) {
            long from = forRound * options.workers();
            indices.claim(claimer, 0, from, from + options.workers(), lockstep.then(then));
        }

        private void report() {
            if (isChained()) {
                round.whenMayArrive(first, () -> caller.chain(options.deadline(), this::chain));
            } else {
                merge(caller, 0, () -> merge(caller, 1, this::arriveAndRead));
            }
        }

        private void chain(StoreCaller next) {
            Runnable nothing = () -> {};
            next.sideBySide(() -> {
                merge(next, 0, nothing);
                merge(next, 1, nothing);
            });
            round.arrive(next, round::countRelease);
            next.sideBySide(() -> {
                if (claimsAhead()) {
                    claim(next, round.number + 1, nothing);
                }
                read(next);
            });
        }

        private void arriveAndRead() {
            round.whenMayArrive(
                    first,
                    () -> round.arrive(caller, () -> {
                        round.countRelease();
                        read(caller);
                    }));
        }

        private void merge(StoreCaller merger, int which, Runnable then) {
            Completion completion = lockstep.then(then);
            RoundWorkload.this
                    .merge(merger, plan, number, which)
                    .whenComplete((_, failure) -> completion.completed(options.bytes(), failure));
        }

        private void read(StoreCaller reader) {
            checkTotal(reader, RoundPlan.BUSIEST_MAP, plan.key(), lockstep.then(this::endRound));
        }

        void checkTotal(StoreCaller reader, int map, int key, Completion completion) {
            check(pool.readDigest(reader, mapNames.get(map), RoundPlan.KEYS.get(key)), map, key, completion);
        }

        void check(CompletableFuture<Long> read, int map, int key, Completion completion) {
            read.whenComplete((digest, failure) -> {
                if (failure == null && digest != plan.total(map, key)) {
                    run.findings()
                            .violation("after round " + round.number + ", " + mapNames.get(map)
                                    + " is not the sum of its merges");
                }
                completion.completed(options.bytes(), failure);
            });
        }

        void endRound() {
            if (round.pastLast() >= 0) {
                lockstep.workerStopped();
                return;
            }
            round = round.next();
            plan = plan.next().join();
            beginRound(caller, round.number, () -> begin(this));
        }
    }

    @Override
    public void audit(Summary own) throws InterruptedException {
        addTimings(own);
        if (!lockstep.awaitEnd()) {
            own.add(Sweep.INCOMPLETE, 1);
            return;
        }
        Sweep.audit(run, indices, own);
        int keys = RoundPlan.KEYS.size();
        Sweep.over(
                run,
                "checking totals",
                run.fleet().share(mapNames.size() * keys).toArray(),
                (reader, cell, completion) ->
                        workers.getFirst().checkTotal(reader, cell / keys, cell % keys, completion));
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        Sweep.checkBalance(indices, fleet, verdict);
        figures.put("chained", isChained());
        figures.put("claims_ahead", claimsAhead());
        report(fleet, figures);
    }
}
