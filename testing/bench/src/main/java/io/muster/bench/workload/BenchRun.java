package io.muster.bench.workload;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.MeasuredTime;
import io.muster.bench.options.BenchOptions;
import io.muster.bench.record.Tape;
import io.muster.bench.record.TapedCaller;
import io.muster.bench.store.Site;
import io.muster.bench.store.StoreCaller;
import java.io.PrintWriter;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.jspecify.annotations.Nullable;

/** What the workloads of one part share. Closes every connection that was opened through it. */
public final class BenchRun implements AutoCloseable {
    private static final int CONNECTING_AT_ONCE = 64;
    private static final int SWEEPERS = 6;

    private final Site site;
    private final BenchOptions options;
    private final PrintWriter log;
    private final MeasuredTime window;
    private final Parts fleet;
    private final SplittableRandom random;
    private final Findings findings = new Findings();
    private final Queue<StoreCaller> opened = new ConcurrentLinkedQueue<>();
    private final List<StoreCaller> sweepers;
    private final @Nullable Tape tape;
    private final AtomicInteger tapedClients = new AtomicInteger();
    private List<StoreCaller> workers = List.of();

    public BenchRun(Site site, BenchOptions options, PrintWriter log) {
        this.site = site;
        this.options = options;
        this.log = log;
        window = new MeasuredTime(log, options.progress());
        fleet = new Parts(keep(site.connect()), options);
        random = new SplittableRandom(fleet.seed() + ((long) options.part() << Integer.SIZE));
        tape = options.record() ? new Tape(options.parts()) : null;
        sweepers = connect(IntStream.range(0, SWEEPERS));
    }

    public BenchOptions options() {
        return options;
    }

    public MeasuredTime window() {
        return window;
    }

    public Parts fleet() {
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
    List<StoreCaller> sweepers() {
        return sweepers;
    }

    /** A caller for each of this part's workers, connected on first use. Workers may share callers. */
    List<StoreCaller> workers() {
        if (workers.isEmpty()) {
            List<StoreCaller> shared = connect(fleet.share(options.connections()));
            workers = fleet.share(options.workers())
                    .mapToObj(worker -> shared.get(worker % shared.size()))
                    .toList();
        }
        return workers;
    }

    List<StoreCaller> connect(IntStream numbers) {
        return connect(
                numbers,
                _ -> tape == null
                        ? site.connect()
                        : new TapedCaller(site.connect(), tape, tapedClients::getAndIncrement));
    }

    List<StoreCaller> connect(IntStream numbers, IntFunction<StoreCaller> connector) {
        return numbers.boxed()
                .gather(Gatherers.mapConcurrent(CONNECTING_AT_ONCE, number -> keep(connector.apply(number))))
                .toList();
    }

    private StoreCaller keep(StoreCaller caller) {
        opened.add(caller);
        return caller;
    }

    /** Side by side, since a worker that has run tasks waits for a commit as it closes. */
    @Override
    public void close() {
        opened.stream()
                .map(caller -> CompletableFuture.runAsync(caller::close, Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
