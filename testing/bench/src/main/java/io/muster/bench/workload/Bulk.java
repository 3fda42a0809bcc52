package io.muster.bench.workload;

import io.muster.bench.check.CheckedMaps;
import io.muster.bench.check.Digest;
import io.muster.bench.check.Digest.Sample;
import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.rng.UniformRandomProvider;

/** Streams of 1 MiB merges beside another workload, each on its own connection with one merge out at a time. */
final class Bulk implements BenchWorkload {
    private static final int LONGS = (1 << 20) / Long.BYTES;
    private static final int MAPS = 16;
    private static final int SAMPLES = 7;

    /** Too wide to be packed, so that a whole MiB is sent, yet far from overflowing. */
    private static final long VALUE_BOUND = 1L << 33;

    private final BenchRun run;
    private final CheckedMaps maps;
    private final List<Sample> samples;
    private final Driver driver;
    private List<StoreCaller> streams = List.of();

    Bulk(BenchRun run) {
        this.run = run;
        Digest digest = new Digest(LONGS);
        maps = new CheckedMaps("bulk", MAPS, 1, digest, run.fleet().isAlone(), run.findings());
        UniformRandomProvider random = run.newRandom();
        samples = Stream.generate(() -> {
                    long[] values = random.longs(LONGS, 0, VALUE_BOUND).toArray();
                    values[0] = 1;
                    return digest.sample(values);
                })
                .limit(SAMPLES)
                .toList();
        driver = new ClosedLoop(run, run.window().newMeter("bulk_"), this::newTraffic);
    }

    private CallSource newTraffic() {
        UniformRandomProvider random = run.newRandom();
        return (caller, completion) ->
                maps.merge(caller, random.nextInt(MAPS), samples.get(random.nextInt(SAMPLES)), completion);
    }

    @Override
    public void prepare() {
        streams = run.connect(run.fleet().share(run.options().bulk()));
    }

    @Override
    public void start() {
        driver.start(streams);
    }

    @Override
    public void finish() throws InterruptedException {
        driver.finish();
    }

    @Override
    public void audit(Summary own) throws InterruptedException {
        Sweep.audit(run, maps, own);
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        Sweep.checkBalance(maps, fleet, verdict);
    }
}
