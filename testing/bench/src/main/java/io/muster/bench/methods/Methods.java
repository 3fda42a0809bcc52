package io.muster.bench.methods;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Report;
import io.muster.bench.measure.Row;
import io.muster.bench.methods.Subject.Sheet;
import io.muster.bench.options.BenchOptions;
import io.muster.bench.store.ClusterSite;
import io.muster.client.Muster;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Times every method of every object, in its blocking and its asynchronous form, at sizes far apart. */
public final class Methods {
    private static final int[] VALUE_BYTES = {8, 1 << 10, 64 << 10, 1 << 20, 16 << 20};
    private static final int[] MAP_KEYS = {1, 100, 10_000, 1_000_000, 10_000_000};

    private Methods() {}

    public static Report run(ClusterSite site, BenchOptions options, PrintWriter log) {
        List<Row> rows = new ArrayList<>();
        Findings findings = new Findings();
        long budgetNanos = (long) (options.seconds() * 1e9);
        try (Muster muster = site.client().connect()) {
            warmUp(new Catalogue(muster, new Sheet(_ -> {}, findings, 0)), options.warmup(), findings);
            log.println("measuring");
            Consumer<Row> keep = rows::add;
            Catalogue catalogue = new Catalogue(muster, new Sheet(keep.andThen(log::println), findings, budgetNanos));
            catalogue.timeCoordination();
            for (int bytes : upTo(options.bytes(), VALUE_BYTES)) {

                catalogue.timeValues(vector(bytes, options.seed()));
                try (Muster named = site.client().clientName("saver-" + bytes).connect()) {
                    catalogue.timeCheckpoints(named, bytes);
                }
            }
            for (int keys : upTo(options.objects(), MAP_KEYS)) {

                catalogue.timeMap(keys);
            }
        }
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("workload", "methods");
        figures.put("seed", options.seed());
        figures.put("rows", rows);
        figures.put("failed", findings.failed());
        figures.put("violations", findings.violations());
        return new Report(figures, findings.examples());
    }

    private static void warmUp(Catalogue catalogue, double seconds, Findings findings) {
        long began = System.nanoTime();
        while (System.nanoTime() - began < seconds * 1e9 && findings.failed() == 0) {
            catalogue.timeCoordination();
            catalogue.timeValues(vector(1 << 10, 0));
        }
    }

    /** The sizes below the cap, then the cap. */
    private static int[] upTo(int cap, int[] sizes) {
        return IntStream.concat(IntStream.of(sizes).filter(size -> size < cap), IntStream.of(cap))
                .toArray();
    }

    /** Too wide to be packed, so that it is sent at its full size, and safe to double. */
    private static long[] vector(int bytes, long seed) {
        return new SplittableRandom(seed)
                .longs(bytes / Long.BYTES, 1L << 40, 1L << 60)
                .toArray();
    }
}
