package io.muster.bench.workload;

import io.muster.bench.check.CheckedCounters;
import io.muster.bench.check.WriteTally;
import java.util.List;
import java.util.function.IntSupplier;
import org.apache.commons.rng.UniformRandomProvider;

/** The hot and spread workloads: adding one to counters drawn by Zipf or evenly, of which hot has only one. */
final class Increments extends IndependentCalls {
    private final CheckedCounters counters;

    Increments(BenchRun run) {
        super(run);
        counters = new CheckedCounters("c", run.options().objects(), run.fleet().isAlone(), run.findings());
    }

    @Override
    CallSource newTraffic() {
        UniformRandomProvider random = run.newRandom();
        IntSupplier counter =
                run.options().even() ? () -> random.nextInt(counters.size()) : Zipf.below(counters.size(), random);
        return (caller, completion) -> counters.increment(caller, counter.getAsInt(), completion);
    }

    @Override
    List<WriteTally> ledgers() {
        return List.of(counters);
    }
}
