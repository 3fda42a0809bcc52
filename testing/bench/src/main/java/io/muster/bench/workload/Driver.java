package io.muster.bench.workload;

import io.muster.bench.measure.LatencyMeter;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.function.Supplier;

/** Decides when calls are sent, until the window is over, and times them. */
interface Driver {
    void start(List<StoreCaller> callers);

    /** Waits for the last answers. Returns how many calls fell due but were never sent. */
    long finish() throws InterruptedException;

    /** Open loop if the run has a rate. Each sender gets its own traffic. */
    static Driver forRate(BenchRun run, Supplier<CallSource> traffic) {
        LatencyMeter meter = run.window().newMeter("");
        return run.options().rate() > 0
                ? new OpenLoop(run, run.options().rate(), meter, traffic)
                : new ClosedLoop(run, meter, traffic);
    }
}
