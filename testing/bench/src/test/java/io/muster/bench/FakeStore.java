package io.muster.bench;

import io.muster.bench.store.Merger;
import io.muster.bench.store.Site;
import io.muster.bench.store.StoreCaller;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A store on one thread that does one wrong thing, once: to the chosen call among those on objects with a prefix. */
final class FakeStore implements Site, AutoCloseable {
    enum Fault {
        /** A write is applied twice. */
        DOUBLED,
        /** A write is acknowledged and not applied. */
        LOST,
        /** A read misses the latest write. */
        STALE,
        /** A merge changes one element too many, or a sum of doubles is wrong in its last bit. */
        ALTERED,
        /** An add returns the value before its own, though the counter is right. */
        REPEATED,
        /** The barrier opens with a party missing, every time. */
        EARLY,
        /** One party is told of another round. */
        WRONG_ROUND,
        /** Legal: a write is applied and its caller gives up. */
        UNKNOWN_APPLIED,
        /** Legal: a write is not applied and its caller gives up. */
        UNKNOWN_DROPPED,
        NONE
    }

    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Map<String, long[]> values = new HashMap<>();
    private final Map<String, long[]> beforeLastWrite = new HashMap<>();
    private final Map<String, BigDecimal[]> exactSums = new HashMap<>();
    private final Map<String, List<CompletableFuture<Long>>> waiting = new HashMap<>();
    private final Map<String, Long> rounds = new HashMap<>();
    private final Map<String, CompletableFuture<Object>> posts = new HashMap<>();
    private final Map<String, CompletableFuture<?>> taskSets = new ConcurrentHashMap<>();
    private final AtomicInteger taskReads = new AtomicInteger();
    private final Fault fault;
    private final String prefix;
    private int chancesToSkip;
    volatile boolean struck;
    final AtomicInteger checkpoints = new AtomicInteger();

    FakeStore(Fault fault, String prefix, int chancesToSkip) {
        this.fault = fault;
        this.prefix = prefix;
        this.chancesToSkip = chancesToSkip;
    }

    private boolean strikes(Fault chance, String name) {
        if (fault != chance || !name.startsWith(prefix) || chancesToSkip-- != 0) {
            return false;
        }
        struck = true;
        return true;
    }

    private long write(String name, long[] delta) {
        long[] before = values.getOrDefault(name, new long[delta.length]);
        long[] after = before.clone();
        long times = strikes(Fault.DOUBLED, name) ? 2 : 1;
        Arrays.setAll(after, i -> after[i] + times * delta[i]);
        if (strikes(Fault.ALTERED, name)) {
            after[after.length - 1]++;
        }
        boolean dropped = strikes(Fault.UNKNOWN_DROPPED, name);
        if (!dropped && !strikes(Fault.LOST, name)) {
            beforeLastWrite.put(name, before);
            values.put(name, after);
        }
        if (dropped || strikes(Fault.UNKNOWN_APPLIED, name)) {
            throw new IllegalStateException(new TimeoutException("no answer"));
        }
        return strikes(Fault.REPEATED, name) ? before[0] : after[0];
    }

    private BigDecimal[] addExactly(String name, double[] delta) {
        BigDecimal[] sums = exactSums.computeIfAbsent(
                name, _ -> Collections.nCopies(delta.length, BigDecimal.ZERO).toArray(BigDecimal[]::new));
        if (!strikes(Fault.LOST, name)) {
            Arrays.setAll(sums, i -> sums[i].add(new BigDecimal(delta[i])));
        }
        return sums;
    }

    private double[] lookRounded(String name) {
        if (!exactSums.containsKey(name)) {
            return null;
        }
        double[] rounded = Arrays.stream(exactSums.get(name))
                .mapToDouble(BigDecimal::doubleValue)
                .toArray();
        rounded[0] = strikes(Fault.ALTERED, name) ? Math.nextUp(rounded[0]) : rounded[0];
        return rounded;
    }

    private long[] look(String name) {
        return values.containsKey(name) && strikes(Fault.STALE, name) ? beforeLastWrite.get(name) : values.get(name);
    }

    private CompletableFuture<Long> arrive(String barrier, int parties) {
        CompletableFuture<Long> release = new CompletableFuture<>();
        List<CompletableFuture<Long>> arrived = waiting.computeIfAbsent(barrier, _ -> new ArrayList<>());
        arrived.add(release);
        boolean early = fault == Fault.EARLY && barrier.startsWith(prefix);
        struck |= early;
        if (early && arrived.size() == parties - 1) {
            arrived.forEach(party -> party.complete(rounds.getOrDefault(barrier, 0L)));
        } else if (arrived.size() == parties) {
            long round = rounds.merge(barrier, 1L, Long::sum) - 1;
            waiting.remove(barrier)
                    .forEach(party -> party.complete(strikes(Fault.WRONG_ROUND, barrier) ? round + 1 : round));
        }
        return release;
    }

    long roundsOf(String barrier) {
        return later(() -> rounds.get(barrier)).join();
    }

    private <T> CompletableFuture<T> later(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, thread);
    }

    @Override
    public StoreCaller connect() {
        return new FakeCaller();
    }

    @Override
    public StoreCaller connectAs(String name) {
        return connect();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private class FakeCaller implements StoreCaller {
        /** The first worker to come does every task. One early read is slow enough for the others to overtake it. */
        @Override
        public CompletableFuture<Object> runTasks(
                String name,
                int count,
                String map,
                String key,
                BiFunction<Integer, Merger, CompletableFuture<?>> work) {
            CompletableFuture<?> done = taskSets.computeIfAbsent(
                    name,
                    _ -> CompletableFuture.allOf(IntStream.range(0, count)
                            .mapToObj(task -> work.apply(task, this))
                            .toArray(CompletableFuture[]::new)));
            long delayMillis = taskReads.incrementAndGet() == 2 ? 100 : 0;
            return done.thenApplyAsync(
                    _ -> look(map + "/" + key),
                    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, thread));
        }

        @Override
        public CompletableFuture<Long> increment(String counter) {
            return later(() -> write(counter, new long[] {1}));
        }

        @Override
        public CompletableFuture<Long> claim(String counter) {
            // An early release can be told from a prompt one only if some worker is slow to arrive.
            return increment(counter)
                    .thenCompose(value -> fault == Fault.EARLY && value == 1
                            ? new CompletableFuture<Long>().completeOnTimeout(0L, 10, TimeUnit.SECONDS)
                            : CompletableFuture.completedFuture(value - 1));
        }

        @Override
        public CompletableFuture<Long> get(String counter) {
            return later(() -> look(counter)).thenApply(value -> value == null ? 0 : value[0]);
        }

        /** News of the last round is slow, so a part that does not wait for it runs past that round. */
        @Override
        public CompletableFuture<?> set(String counter, long value) {
            return CompletableFuture.supplyAsync(
                    () -> values.put(counter, new long[] {value}),
                    CompletableFuture.delayedExecutor(
                            counter.equals("fleet/last-round") ? 50 : 0, TimeUnit.MILLISECONDS, thread));
        }

        @Override
        public CompletableFuture<?> delete(String counter) {
            return later(() -> values.remove(counter));
        }

        @Override
        public CompletableFuture<?> merge(String map, String key, long[] delta) {
            return later(() -> write(map + "/" + key, delta));
        }

        @Override
        public CompletableFuture<?> merge(String map, String key, double[] delta) {
            return later(() -> addExactly(map + "/" + key, delta));
        }

        @Override
        public CompletableFuture<double[]> readDoubles(String map, String key) {
            return later(() -> lookRounded(map + "/" + key));
        }

        @Override
        public CompletableFuture<?> mergeAll(String map, Map<String, long[]> entries) {
            return later(() -> entries.keySet().stream()
                    .mapToLong(key -> write(map + "/" + key, entries.get(key)))
                    .sum());
        }

        @Override
        public CompletableFuture<long[]> read(String map, String key) {
            return later(() -> look(map + "/" + key));
        }

        @Override
        public CompletableFuture<Long> await(String barrier, int parties, Duration deadline) {
            return later(() -> arrive(barrier, parties)).thenCompose(release -> release);
        }

        @Override
        public CompletableFuture<long[]> reduce(Party party, long[] values, Duration deadline) {
            String name = party.allreduce() + "/" + party.round();
            return merge(party.allreduce(), Long.toString(party.round()), values)
                    .thenCompose(_ -> await(name, party.parties(), deadline))
                    .thenCompose(_ -> later(() -> look(name)));
        }

        @Override
        public CompletableFuture<double[]> reduce(Party party, double[] values, Duration deadline) {
            String name = party.allreduce() + "/" + party.round();
            return merge(party.allreduce(), Long.toString(party.round()), values)
                    .thenCompose(_ -> await(name, party.parties(), deadline))
                    .thenCompose(_ -> later(() -> lookRounded(name)));
        }

        @Override
        public void chain(Duration deadline, Consumer<StoreCaller> calls) {
            calls.accept(new FakeChain());
        }

        @Override
        public CompletableFuture<?> checkpoint(long round) {
            return later(checkpoints::incrementAndGet);
        }

        @Override
        public CompletableFuture<?> post(String name, Object message) {
            return later(() -> board(name).complete(message));
        }

        @Override
        public CompletableFuture<Object> awaitPost(String name) {
            return later(() -> board(name)).thenCompose(post -> post);
        }

        private CompletableFuture<Object> board(String name) {
            return posts.computeIfAbsent(name, _ -> new CompletableFuture<>());
        }

        @Override
        public void close() {}
    }

    /** The store's one thread keeps calls in order, so only a read or a claim after a wait has to be held back. */
    private final class FakeChain extends FakeCaller {
        private CompletableFuture<Long> released = CompletableFuture.completedFuture(0L);

        @Override
        public CompletableFuture<Long> await(String barrier, int parties, Duration deadline) {
            released = super.await(barrier, parties, deadline);
            return released;
        }

        @Override
        public CompletableFuture<Long> claim(String counter) {
            return released.thenCompose(_ -> super.claim(counter));
        }

        @Override
        public CompletableFuture<long[]> read(String map, String key) {
            return released.thenCompose(_ -> super.read(map, key));
        }

        @Override
        public CompletableFuture<double[]> readDoubles(String map, String key) {
            return released.thenCompose(_ -> super.readDoubles(map, key));
        }
    }
}
