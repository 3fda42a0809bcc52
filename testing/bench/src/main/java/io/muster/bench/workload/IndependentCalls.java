package io.muster.bench.workload;

import io.muster.bench.check.Findings;
import io.muster.bench.check.WriteTally;
import io.muster.bench.measure.Summary;
import java.util.List;
import java.util.Map;

/** A workload in which no worker waits for another. */
abstract class IndependentCalls implements BenchWorkload {
    final BenchRun run;
    private final Driver driver;
    private long unsent;

    IndependentCalls(BenchRun run) {
        this.run = run;
        driver = Driver.forRate(run, this::newTraffic);
    }

    abstract CallSource newTraffic();

    abstract List<WriteTally> ledgers();

    @Override
    public void prepare() throws InterruptedException {
        run.workers();
    }

    @Override
    public void start() {
        driver.start(run.workers());
    }

    @Override
    public void finish() throws InterruptedException {
        unsent = driver.finish();
    }

    @Override
    public void audit(Summary own) throws InterruptedException {
        own.add("unsent", unsent);
        for (WriteTally ledger : ledgers()) {
            Sweep.audit(run, ledger, own);
        }
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        ledgers().forEach(ledger -> Sweep.checkBalance(ledger, fleet, verdict));
        figures.put("workers", run.options().workers());
        figures.put("connections", run.options().connections());
        figures.put("objects", run.options().objects());
        if (run.options().rate() > 0) {
            figures.put("rate", run.options().rate());
            figures.put("unsent", fleet.sum("unsent"));
        }
    }
}
