package io.muster.bench.workload;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.record.Tape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One part's share of a load. The steps are called in order, on one thread. */
public interface BenchWorkload {
    /** Connects, and loads objects. */
    void prepare() throws InterruptedException;

    /** Begins calling, and returns at once. */
    void start();

    /** Called when the window is over; waits for the calls that are still out. */
    void finish() throws InterruptedException;

    /** Called when every part has finished; reads final values and notes what the fleet must add up. */
    void audit(Summary own) throws InterruptedException;

    /** Checks what only the whole fleet's summary can show, and adds this workload's figures. */
    void conclude(Summary fleet, Findings verdict, Map<String, Object> figures);

    /** The chosen workload, then those that run beside it. */
    static List<BenchWorkload> allFor(BenchRun run) {
        List<BenchWorkload> all = new ArrayList<>();
        all.add(
                switch (run.options().kind()) {
                    case ROUND -> new RoundWorkload(run);
                    case TASKS -> new TaskRounds(run);
                    case LEVELS -> new Levels(run);
                    case ALLREDUCE -> new AllreduceWorkload(run);
                    case MIX -> new Mix(run);
                    case HOT, SPREAD -> new Increments(run);
                    case BARRIER -> new BarrierWorkload(run);
                    case CHURN -> new Churn(run);
                    case METHODS -> throw new IllegalArgumentException("methods is not run by a fleet");
                });
        if (all.getFirst() instanceof NamedWorkers workers && run.options().beside() > 0) {
            all.add(new Beside(run, workers::callers));
        }
        if (run.options().parked() > 0) {
            all.add(new Parked(run));
        }
        if (run.options().bulk() > 0) {
            all.add(new Bulk(run));
        }
        Tape tape = run.tape();
        if (tape != null) {
            all.add(new Recording(run, tape));
        }
        return all;
    }
}
