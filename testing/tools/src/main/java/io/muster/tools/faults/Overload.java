package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.Callers;
import io.muster.faults.load.DeafClients;
import io.muster.faults.load.Load;
import io.muster.faults.load.Paced;
import io.muster.faults.record.RecordingCaller;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Scripts that ask more of a node than it has. */
final class Overload {
    private static final String OVERLOAD = "overload";

    /** Beside the heap and as much again in buffers: code, threads and the collector's tables. */
    private static final int JVM_MIB = 256;

    private static final int PACERS = 6;
    private static final int OVERLOAD_STEPS = 3;
    private static final int OVERLOAD_SECONDS = 10;
    private static final int GAUGE_CONNECTIONS = 24;
    private static final int GAUGE_CALLS_EACH = 16;
    private static final int FILLER_LONGS = 32 << 10;
    private static final int MOST_FILLERS = 8192;

    private Overload() {}

    /**
     * The nodes share one core, or the clients could not outrun them. Batches grow with load, so the cluster may serve
     * more than the gauge found; then the load is tripled again.
     */
    static void threeTimesCapacity(Trial trial) throws IOException, InterruptedException {
        for (NodeMachine machine : trial.rig.machines()) {
            machine.slowDown();
        }
        Gauge gauge = new Gauge(trial);
        long served = gauge.capacity;
        long offered = 0;
        for (int step = 0; step < OVERLOAD_STEPS && offered < 2.5 * served; step++) {
            long began = trial.recorder.now();
            // Their short deadline is there to shed calls. It covers connecting too, so they connect before the load.
            List<List<RecordingCaller>> crowds = IntStream.range(0, PACERS)
                    .mapToObj(_ -> Callers.connect(
                            40,
                            _ -> trial.recorder.caller(
                                    "impatient", true, client -> client.deadline(Duration.ofSeconds(1)))))
                    .toList();
            for (List<RecordingCaller> impatient : crowds) {
                trial.under(new Paced(impatient, gauge.merges, 3.0 * served / PACERS, trial.dice.split()));
            }
            CompletableFuture<?> newcomers = CompletableFuture.supplyAsync(
                    () -> Callers.connect(40 * (PACERS - 1), _ -> trial.recorder.caller("newcomer")),
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
            Thread.sleep(Duration.ofSeconds(OVERLOAD_SECONDS));
            trial.expect(
                    OVERLOAD, "new clients connect while the load lasts", newcomers.state() == Future.State.SUCCESS);
            trial.finishLoads();
            List<Exchange> calls = trial.exchangesSince(began);
            offered = calls.size() / OVERLOAD_SECONDS;
            served = Math.max(served, calls.stream().filter(Exchange::isOk).count() / OVERLOAD_SECONDS);
        }
        trial.expect(
                OVERLOAD,
                "the load really was more than the cluster served",
                trial.recorder.exchanges().stream().anyMatch(Exchange::hasFailed));
        gauge.measureRecovery();
        trial.figure("most calls a second served", served);
        trial.figure("calls a second offered", offered);
    }

    static void deafClients(Trial trial) throws IOException, InterruptedException {
        Gauge gauge = new Gauge(trial);
        trial.recorder.caller("writer").call(Shape.merge("largest", "key", largest(trial)));
        trial.underMixedLoad();
        long generation = trial.namespace.generation();
        List<Load> deaf = List.of(
                trial.under(new DeafClients(trial.rig.addresses(), 30, generation, Shape.total("largest", "key"))),
                trial.under(new DeafClients(trial.rig.addresses(), 150, generation, Shape.total("gauge-0", "key"))));
        trial.linger(8000);
        trial.awaitService("beside clients that never read");
        for (Load load : deaf) {
            load.finish();
        }
        trial.finishLoads();
        gauge.measureRecovery();
    }

    static void largestCalls(Trial trial) throws IOException, InterruptedException {
        Gauge gauge = new Gauge(trial);
        trial.underMixedLoad();
        Vector largest = largest(trial);
        List<RecordingCaller> callers =
                Callers.connect(48, _ -> trial.recorder.caller("heavy", true, client -> client));
        long began = trial.recorder.now();
        List<CompletableFuture<Exchange>> calls = IntStream.range(0, callers.size())
                .parallel()
                .mapToObj(number -> callers.get(number)
                        .send(Shape.merge("largest-" + number % 4, "key", largest))
                        .thenComposeAsync(merge -> merge.isOk()
                                ? callers.get(number).send(Shape.lookAfter(merge.request()))
                                : CompletableFuture.completedFuture(merge)))
                .toList();
        expectAllOk(trial, "48 calls of 16 MiB at once all get through, and as many results", calls);
        trial.figure("ms for all of them", trial.millisSince(began));
        expectAllOk(
                trial,
                "one client can ask for more results at once than a node can hold",
                IntStream.range(0, 40)
                        .mapToObj(number -> callers.getFirst().send(Shape.total("largest-" + number % 4, "key")))
                        .toList());
        trial.finishLoads();
        gauge.measureRecovery();
    }

    /** For a small heap or a small disk. Counters are not growth, so the load on them must never be refused. */
    static void fillUp(Trial trial) throws IOException, InterruptedException {
        List<RecordingCaller> counting = Callers.connect(12, number -> trial.recorder.caller("counting-" + number));
        trial.under(new Paced(counting, Paced.spreadOverTallies(), trial.size.mixedRate(), trial.dice.split()));
        RecordingCaller filler = trial.recorder.caller("filler", true, client -> client);
        Vector value = vector(trial, FILLER_LONGS);
        for (int pass = 0; pass < 2; pass++) {
            String prefix = "filler-" + pass + "-";
            int stored = 0;
            Exchange last;
            do {
                last = filler.call(ModelRequest.of("value", prefix + stored++, "set", value));
            } while (last.isOk() && stored < MOST_FILLERS);
            trial.figure("MiB stored before the refusal", (stored * (long) FILLER_LONGS * Long.BYTES) >> 20);
            trial.expect(OVERLOAD, "growth is refused with FULL", last.result().status() == Status.FULL);
            trial.linger(2000);
            for (String method : List.of("get", "delete")) {
                expectAllOk(
                        trial,
                        "a full node still serves " + method,
                        IntStream.range(0, stored)
                                .mapToObj(number -> filler.send(ModelRequest.of("value", prefix + number, method)))
                                .toList());
            }
            long deleted = trial.recorder.now();
            trial.awaitView(
                    OVERLOAD,
                    "deleting makes room",
                    view -> view.statuses().values().stream().noneMatch(status -> status.full()));
            trial.await(
                    OVERLOAD,
                    "growth resumes",
                    () -> filler.call(ModelRequest.of("value", prefix + "next", "set", value))
                            .isOk());
            trial.figure("ms from the deletes until growth resumed", trial.millisSince(deleted));
        }
        expectBoundedMemory(trial);
    }

    /** A whole fleet starts at once and knows one address, so that node must spread it out. */
    static void connectionStorm(Trial trial) throws IOException, InterruptedException {
        Gauge gauge = new Gauge(trial);
        trial.underMixedLoad();
        String door = trial.rig.addresses().getFirst();
        for (int i = 0; i < trial.size.repeats(); i++) {
            List<RecordingCaller> cold = IntStream.range(0, trial.size.workers())
                    .mapToObj(
                            number -> trial.recorder.caller("cold-" + number, false, client -> client.addresses(door)))
                    .toList();
            long began = trial.recorder.now();
            List<CompletableFuture<Exchange>> calls = cold.parallelStream()
                    .map(worker -> worker.send(Shape.increment("storm")))
                    .toList();
            trial.figure("ms to begin all connections", trial.millisSince(began));
            expectAllOk(trial, "every cold worker gets its first result", calls);
            trial.figure("ms until all had a result", trial.millisSince(began));
            cold.forEach(RecordingCaller::close);
        }
        trial.finishLoads();
        gauge.measureRecovery();
    }

    /** Enough that a node finds its log worth replacing with snapshots. */
    static void addData(Trial trial) {
        RecordingCaller writer = trial.recorder.caller("writer");
        Vector value = vector(trial, FILLER_LONGS);
        IntStream.range(0, 100).forEach(number -> writer.call(Shape.merge("data-" + number, "key", value)));
    }

    private static Vector largest(Trial trial) {
        return vector(trial, (16 << 20) / Long.BYTES);
    }

    /** The elements are too large to pack, and small enough that a hundred can be summed. */
    private static Vector vector(Trial trial, int length) {
        return Vector.of(trial.dice.longs(length, 1L << 55, 1L << 56).toArray());
    }

    private static void expectAllOk(Trial trial, String check, List<CompletableFuture<Exchange>> calls) {
        trial.note(
                OVERLOAD,
                check,
                calls.stream()
                        .map(CompletableFuture::join)
                        .filter(call -> !call.isOk())
                        .map(Exchange::toString)
                        .toList());
    }

    static void expectBoundedMemory(Trial trial) throws IOException {
        int heapMib = trial.rig.hardware().heapMib();
        trial.figure("MiB of heap allowed", heapMib);
        for (NodeMachine machine : trial.rig.machines()) {
            if (machine.process().isRunning()) {
                long peakMib = machine.peakMemoryMib();
                trial.figure("MiB resident at the peak", peakMib);
                trial.expect(OVERLOAD, "nodes stay within their memory", peakMib <= 2L * heapMib + JVM_MIB);
            }
        }
    }

    /** Measures how many merges of 4 KiB the cluster serves in a second, before an overload and after it. */
    private static final class Gauge {
        private static final int MOST_SECONDS = 15;

        final List<ModelRequest> merges;
        final long capacity;
        private final Trial trial;
        private final List<RecordingCaller> callers;

        Gauge(Trial trial) {
            this.trial = trial;
            Vector histogram = Vector.of(trial.dice.longs(512, 0, 1L << 32).toArray());
            merges = IntStream.range(0, 64)
                    .mapToObj(number -> Shape.merge("gauge-" + number, "key", histogram))
                    .toList();
            callers = Callers.connect(GAUGE_CONNECTIONS, _ -> trial.recorder.caller("gauge", true, client -> client));
            IntStream.range(0, 3).forEach(_ -> measure());
            capacity = (measure() + measure()) / 2;
            trial.figure("calls a second before", capacity);
        }

        void measureRecovery() throws IOException {
            int seconds = 0;
            long rate;
            do {
                rate = measure();
            } while (++seconds < MOST_SECONDS && rate < 0.8 * capacity);
            trial.figure("calls a second after", rate);
            trial.figure("measured in second number", seconds);
            trial.expect(PROGRESS, "the cluster serves after the overload", rate > 0);
            expectBoundedMemory(trial);
        }

        private long measure() {
            long end = trial.recorder.now() + Duration.ofSeconds(1).toNanos();
            LongAdder served = new LongAdder();
            try (ExecutorService loops = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int loop = 0; loop < GAUGE_CONNECTIONS * GAUGE_CALLS_EACH; loop++) {
                    RecordingCaller caller = callers.get(loop % callers.size());
                    ModelRequest merge = merges.get(loop % merges.size());
                    loops.execute(() -> {
                        for (Exchange call = caller.call(merge); call.answered() < end; call = caller.call(merge)) {
                            served.add(call.isOk() ? 1 : 0);
                        }
                    });
                }
            }
            return served.sum();
        }
    }
}
