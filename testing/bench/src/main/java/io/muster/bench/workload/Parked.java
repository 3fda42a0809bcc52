package io.muster.bench.workload;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Parties that wait at one barrier, on the workers' connections, from before the load starts until it has ended. */
final class Parked implements BenchWorkload {
    private final BenchRun run;
    private final List<CompletableFuture<Long>> waits = new ArrayList<>();

    Parked(BenchRun run) {
        this.run = run;
    }

    @Override
    public void prepare() {
        List<StoreCaller> workers = run.workers();
        run.fleet().share(run.options().parked()).forEach(party -> arrive(workers.get(party % workers.size())));
    }

    private void arrive(StoreCaller caller) {
        waits.add(
                caller.await("parked", run.options().parked() + 1, run.options().lifetime()));
    }

    @Override
    public void start() {}

    @Override
    public void finish() {
        for (CompletableFuture<Long> wait : waits) {
            if (wait.isDone() && !wait.isCompletedExceptionally()) {
                run.findings().violation("a parked party was released before the last one arrived");
            }
        }
    }

    @Override
    public void audit(Summary own) {
        if (run.fleet().leads()) {
            arrive(run.sweepers().getFirst());
        }
        long deadlineMillis = run.options().deadline().toMillis();
        waits.stream()
                .map(wait -> wait.copy()
                        .orTimeout(deadlineMillis, TimeUnit.MILLISECONDS)
                        .handle(this::checkRelease))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private boolean checkRelease(Long round, @Nullable Throwable failure) {
        if (failure != null) {
            run.findings().failure(failure);
        } else if (round != 0) {
            run.findings().violation("a parked party was released in round " + round + ", not 0");
        }
        return failure == null;
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        figures.put("parked", run.options().parked());
    }
}
