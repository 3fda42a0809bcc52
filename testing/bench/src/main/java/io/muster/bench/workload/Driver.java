package io.muster.bench.workload;

import io.muster.bench.measure.Meter;
import io.muster.bench.store.Caller;
import java.util.List;
import java.util.function.Supplier;

/** Decides when calls are sent, until the window is over, and times them. */
interface Driver {
    void start(List<Caller> callers);

    /** Waits for the last answers. Returns how many calls fell due but were never sent. */
    long finish() throws InterruptedException;

    /** Open loop if the run has a rate. Each sender gets its own traffic. */
    static Driver forRate(Run run, Supplier<Traffic> traffic) {
        Meter meter = run.window().newMeter("");
        return run.options().rate() > 0
                ? new OpenLoop(run, run.options().rate(), meter, traffic)
                : new ClosedLoop(run, meter, traffic);
    }
}
