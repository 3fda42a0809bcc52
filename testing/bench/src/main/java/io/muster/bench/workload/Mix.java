package io.muster.bench.workload;

import io.muster.bench.check.CheckedCounters;
import io.muster.bench.check.CheckedMaps;
import io.muster.bench.check.Digest;
import io.muster.bench.check.Digest.Sample;
import io.muster.bench.check.WriteTally;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.apache.commons.rng.UniformRandomProvider;

/** A fleet's peak: one hot counter, and merges, adds and reads by Zipf over counters and maps, four to one. */
final class Mix extends IndependentCalls {
    private static final int KEYS = 4;
    private static final int LONGS = 16;
    private static final int SAMPLES = 1024;

    // Of every 60 calls: 8 hot, 30 merges, 12 adds, and 10 reads, half of them of maps.
    private static final int CALLS = 60;
    private static final int HOT_BELOW = 8;
    private static final int MERGE_BELOW = 38;
    private static final int ADD_BELOW = 50;
    private static final int MAP_READ_BELOW = 55;

    private final int mapCount;
    private final CheckedCounters hot;
    private final CheckedCounters counters;
    private final CheckedMaps maps;
    private final List<Sample> samples;

    Mix(BenchRun run) {
        super(run);
        boolean alone = run.fleet().isAlone();
        Digest digest = new Digest(LONGS);
        mapCount = run.options().objects() / 5;
        hot = new CheckedCounters("hot", 1, alone, run.findings());
        counters = new CheckedCounters("c", run.options().objects() - mapCount, alone, run.findings());
        maps = new CheckedMaps("m", mapCount, KEYS, digest, alone, run.findings());
        UniformRandomProvider random = run.newRandom();
        samples = Stream.generate(() -> {
                    long[] values = Histograms.draw(LONGS, random);
                    values[0] = 1;
                    return digest.sample(values);
                })
                .limit(SAMPLES)
                .toList();
    }

    @Override
    public void prepare() throws InterruptedException {
        run.log().println("loading " + run.options().objects() + " objects");
        Sweep.Step fillMap = (caller, map, done) -> maps.mergeAll(caller, map, samples.get(map % SAMPLES), done);
        if (!Sweep.over(
                        run,
                        "loading counters",
                        run.fleet().share(counters.size()).toArray(),
                        counters::increment)
                || !Sweep.over(run, "loading maps", run.fleet().share(mapCount).toArray(), fillMap)) {
            run.window().abandon();
        }
        super.prepare();
    }

    @Override
    CallSource newTraffic() {
        UniformRandomProvider random = run.newRandom();
        IntSupplier counter = Zipf.below(counters.size(), random);
        IntSupplier map = Zipf.below(mapCount, random);
        IntSupplier cell = () -> maps.cell(map.getAsInt(), random.nextInt(KEYS));
        return (caller, completion) -> {
            int draw = random.nextInt(CALLS);
            if (draw < HOT_BELOW) {
                hot.increment(caller, 0, completion);
            } else if (draw < MERGE_BELOW) {
                maps.merge(caller, cell.getAsInt(), samples.get(random.nextInt(SAMPLES)), completion);
            } else if (draw < ADD_BELOW) {
                counters.increment(caller, counter.getAsInt(), completion);
            } else if (draw < MAP_READ_BELOW) {
                maps.read(caller, cell.getAsInt(), completion);
            } else {
                counters.read(caller, counter.getAsInt(), completion);
            }
        };
    }

    @Override
    List<WriteTally> ledgers() {
        return List.of(hot, counters, maps);
    }
}
