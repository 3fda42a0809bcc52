package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** This part's workers in a workload of rounds: named clients that checkpoint, unless they share connections. */
abstract class NamedWorkers implements BenchWorkload {
    private static final int CHECKPOINT_ROUNDS = 20;

    final BenchRun run;
    final Lockstep lockstep;
    final HistogramPool pool;

    /** In the whole fleet. */
    final int[] numbers;

    private List<StoreCaller> callers = List.of();

    NamedWorkers(BenchRun run, int roundsOfNotice) {
        this.run = run;
        lockstep = new Lockstep(run, roundsOfNotice);
        pool = HistogramPool.draw(run.options(), ~run.fleet().seed());
        numbers = run.fleet().share(run.options().workers()).toArray();
    }

    @Override
    public void prepare() {
        callers = isNamed()
                ? run.connect(IntStream.of(numbers), number -> run.site().connectAs("worker-" + number))
                : run.workers();
    }

    /** A name belongs to a connection, so workers that share one have generated ids, and no checkpoints or chains. */
    boolean isNamed() {
        return run.options().connections() == run.options().workers();
    }

    /** Once it has been prepared. */
    final List<StoreCaller> callers() {
        return callers.subList(0, numbers.length);
    }

    /** Checkpoints if that is due before the round, and then begins it. */
    final void beginRound(StoreCaller caller, long round, Runnable begin) {
        if (isNamed() && round % CHECKPOINT_ROUNDS == 0) {
            Completion completion = lockstep.then(begin);
            caller.checkpoint(round).whenComplete((_, failure) -> completion.completed(Long.BYTES, failure));
        } else {
            begin.run();
        }
    }

    @Override
    public final void finish() {
        lockstep.awaitEnd();
    }

    final void addTimings(Summary own) {
        lockstep.addTo(own);
        own.add("log bytes", lockstep.logBytesPerRound());
    }

    final void report(Summary fleet, Map<String, Object> figures) {
        figures.put("bytes", run.options().bytes());
        figures.put("values", run.options().values().toString());
        lockstep.report(fleet, figures);
        figures.put("log_bytes_per_round", fleet.sum("log bytes"));
    }
}
