package io.muster.bench.workload;

import io.muster.bench.BenchOptions;
import io.muster.bench.check.Findings;
import io.muster.bench.measure.Window;
import io.muster.bench.record.Tape;
import io.muster.bench.record.TapedCaller;
import io.muster.bench.store.Caller;
import io.muster.bench.store.Site;
import java.io.PrintWriter;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.jspecify.annotations.Nullable;

/** What the workloads of one part share. Closes every connection that was opened through it. */
public final class Run implements AutoCloseable {
    private static final int CONNECTING_AT_ONCE = 64;
    private static final int SWEEPERS = 6;

    private final Site site;
    private final BenchOptions options;
    private final PrintWriter log;
    private final Window window;
    private final Fleet fleet;
    private final SplittableRandom random;
    private final Findings findings = new Findings();
    private final Queue<Caller> opened = new ConcurrentLinkedQueue<>();
    private final List<Caller> sweepers;
    private final @Nullable Tape tape;
    private final AtomicInteger tapedClients = new AtomicInteger();
    private List<Caller> workers = List.of();

    public Run(Site site, BenchOptions options, PrintWriter log) {
        this.site = site;
        this.options = options;
        this.log = log;
        window = new Window(log, options.progress());
        fleet = new Fleet(keep(site.connect()), options);
        random = new SplittableRandom(fleet.seed() + ((long) options.part() << Integer.SIZE));
        tape = options.record() ? new Tape(options.parts()) : null;
        sweepers = connect(IntStream.range(0, SWEEPERS));
    }

    public BenchOptions options() {
        return options;
    }

    public Window window() {
        return window;
    }

    public Fleet fleet() {
        return fleet;
    }

    public Findings findings() {
        return findings;
    }

    @Nullable
    Tape tape() {
        return tape;
    }

    Site site() {
        return site;
    }

    PrintWriter log() {
        return log;
    }

    /** An independent stream of random numbers, for one thread at a time. */
    synchronized UniformRandomProvider newRandom() {
        return random.split()::nextLong;
    }

    /** For loading and final reads. Connected at the start, since the addresses given may be dead by the end. */
    List<Caller> sweepers() {
        return sweepers;
    }

    /** A caller for each of this part's workers, connected on first use. Workers may share callers. */
    List<Caller> workers() {
        if (workers.isEmpty()) {
            List<Caller> shared = connect(fleet.share(options.connections()));
            workers = fleet.share(options.workers())
                    .mapToObj(worker -> shared.get(worker % shared.size()))
                    .toList();
        }
        return workers;
    }

    List<Caller> connect(IntStream numbers) {
        return connect(
                numbers,
                _ -> tape == null
                        ? site.connect()
                        : new TapedCaller(site.connect(), tape, tapedClients::getAndIncrement));
    }

    List<Caller> connect(IntStream numbers, IntFunction<Caller> connector) {
        return numbers.boxed()
                .gather(Gatherers.mapConcurrent(CONNECTING_AT_ONCE, number -> keep(connector.apply(number))))
                .toList();
    }

    private Caller keep(Caller caller) {
        opened.add(caller);
        return caller;
    }

    @Override
    public void close() {
        opened.forEach(Caller::close);
    }
}
