package io.muster.bench.workload;

import io.muster.bench.check.CheckedCounters;
import io.muster.bench.check.Ledger;
import java.util.List;
import java.util.function.IntSupplier;

/** The hot and spread workloads: adding one to counters drawn by Zipf, of which hot has only one. */
final class Increments extends IndependentCalls {
    private final CheckedCounters counters;

    Increments(Run run) {
        super(run);
        counters = new CheckedCounters("c", run.options().objects(), run.fleet().isAlone(), run.findings());
    }

    @Override
    Traffic newTraffic() {
        IntSupplier counter = Zipf.below(counters.size(), run.newRandom());
        return (caller, completion) -> counters.increment(caller, counter.getAsInt(), completion);
    }

    @Override
    List<Ledger> ledgers() {
        return List.of(counters);
    }
}
