package io.muster.bench.workload;

import io.muster.bench.check.CheckedCounters;
import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.commons.rng.UniformRandomProvider;

/** Small calls on the workers' own connections, open loop: half add to a counter, and half read one. */
final class Beside implements BenchWorkload {
    private static final int COUNTERS = 1000;

    private final BenchRun run;
    private final Supplier<List<StoreCaller>> workers;
    private final CheckedCounters counters;
    private final Driver driver;
    private long unsent;

    Beside(BenchRun run, Supplier<List<StoreCaller>> workers) {
        this.run = run;
        this.workers = workers;
        counters = new CheckedCounters("beside", COUNTERS, run.fleet().isAlone(), run.findings());
        driver = new OpenLoop(run, run.options().beside(), run.window().newMeter("beside_"), this::newTraffic);
    }

    private CallSource newTraffic() {
        UniformRandomProvider random = run.newRandom();
        return (caller, completion) -> {
            if (random.nextBoolean()) {
                counters.increment(caller, random.nextInt(COUNTERS), completion);
            } else {
                counters.read(caller, random.nextInt(COUNTERS), completion);
            }
        };
    }

    @Override
    public void prepare() {}

    @Override
    public void start() {
        driver.start(workers.get().stream().map(StoreCaller::aside).toList());
    }

    @Override
    public void finish() throws InterruptedException {
        unsent = driver.finish();
    }

    @Override
    public void audit(Summary own) throws InterruptedException {
        own.add("beside_unsent", unsent);
        Sweep.audit(run, counters, own);
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        Sweep.checkBalance(counters, fleet, verdict);
        figures.put("beside_unsent", fleet.sum("beside_unsent"));
    }
}
