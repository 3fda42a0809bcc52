package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import io.muster.bench.workload.Lockstep.Round;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The round in one call: each worker contributes a histogram, and gets the sum of all. */
final class AllreduceWorkload extends NamedWorkers {
    private static final String NAME = "total";

    /** For the rounds under way. It follows from the seed, so each part knows it without asking the others. */
    private final Map<Long, Plan> plans = new ConcurrentHashMap<>();

    /** Each worker's histogram, and the digest of their sum. */
    private record Plan(int[] histograms, long total) {}

    AllreduceWorkload(BenchRun run) {
        super(run, Lockstep.NEXT_ROUND);
    }

    @Override
    public void start() {
        Round first = lockstep.firstRound();
        for (int i = 0; i < numbers.length; i++) {
            begin(i, callers().get(i), first);
        }
    }

    private Plan draw(long round) {
        SplittableRandom random = new SplittableRandom(run.fleet().seed() + round);
        int[] histograms = random.ints(run.options().workers(), 0, pool.size()).toArray();
        long[] times = new long[pool.size()];
        for (int histogram : histograms) {
            times[histogram]++;
        }
        return new Plan(histograms, pool.digestOfSum(times));
    }

    private void begin(int worker, StoreCaller caller, Round round) {
        round.whenDue(numbers[worker], () -> contribute(worker, caller, round));
    }

    private void contribute(int worker, StoreCaller caller, Round round) {
        Plan plan = plans.computeIfAbsent(round.number, this::draw);
        StoreCaller.Party party = new StoreCaller.Party(NAME, run.options().workers(), numbers[worker], round.number);
        round.whenMayArrive(worker == 0, () -> {
            Completion completion = lockstep.then(() -> endRound(worker, caller, round));
            round.countArrival();
            pool.reduceToDigest(
                            caller,
                            party,
                            plan.histograms[party.number()],
                            run.options().deadline())
                    .whenComplete((digest, failure) -> {
                        if (failure == null && digest != plan.total) {
                            run.findings().violation("the total of round " + round.number + " is not the sum of all");
                        }
                        completion.completed(2 * run.options().bytes(), failure);
                    });
        });
        if (worker == 0) {
            // A whole round ahead, so that drawing the next plan holds up nobody.
            CompletableFuture.runAsync(() -> plans.computeIfAbsent(round.number + 1, this::draw));
            plans.remove(round.number - 2);
        }
    }

    private void endRound(int worker, StoreCaller caller, Round round) {
        round.countRelease();
        Round next = round.next();
        if (round.pastLast() == 0) {
            lockstep.workerStopped();
        } else {
            beginRound(caller, next.number, () -> begin(worker, caller, next));
        }
    }

    @Override
    public void audit(Summary own) {
        addTimings(own);
        if (!lockstep.awaitEnd()) {
            own.add(Sweep.INCOMPLETE, 1);
        }
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        report(fleet, figures);
    }
}
