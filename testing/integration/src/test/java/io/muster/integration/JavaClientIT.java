package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.muster.cli.common.ThisProgram;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Barrier;
import io.muster.client.ChainBrokenException;
import io.muster.client.Counter;
import io.muster.client.DidNotHappenException;
import io.muster.client.Latch;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.SharedMap;
import io.muster.client.SharedMap.Merge;
import io.muster.client.SharedQueue;
import io.muster.client.SharedSemaphore;
import io.muster.client.SharedValue;
import io.muster.protocol.Limits;
import io.muster.protocol.NdArray;
import io.muster.protocol.Status;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against real nodes. */
@Timeout(120)
class JavaClientIT {
    private static final Duration BRIEFLY = Duration.ofMillis(20);
    private static final Duration LONG = Duration.ofMinutes(5);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Muster muster;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.create(folder.resolve("cluster"), 3);
        try (Muster driver = cluster.client().connect()) {
            muster = cluster.client()
                    .namespace(driver.namespaces().create("methods"))
                    .connect();
        }
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.delete();
        muster.close();
    }

    @Test
    void aWriteThatComesAfterItsClientHasClosedStillAbortsTheSet() {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        try (Muster worker = cluster.client()
                .namespace(muster.namespaces().find("methods").orElseThrow())
                .connect()) {
            worker.tasks("late", 1)
                    .run(task -> writes.add(
                            closed.thenRunAsync(() -> task.counter("late-sum").add(1))));
        }
        closed.complete(null);

        assertThatThrownBy(writes.getFirst()::join).hasMessageContaining("was lost");
        assertRefused(muster.tasks("late", 1)::await, Status.ABORTED);
    }

    @Test
    void aTaskWhoseBodyWasInterruptedIsDoneAgain() {
        assertThatThrownBy(() -> muster.tasks("interrupted", 1).run(task -> {
                    task.counter("interrupted-sum").add(1);
                    Thread.currentThread().interrupt();
                }))
                .hasMessageContaining("interrupted");
        assertThat(Thread.interrupted()).isTrue();

        muster.tasks("interrupted", 1)
                .run(task -> task.counter("interrupted-sum").add(10));
        assertThat(muster.counter("interrupted-sum").get()).isEqualTo(10);
    }

    private static void assertRefused(ThrowingCallable call, Status status) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        DidNotHappenException.class, e -> assertThat(e.status()).isEqualTo(status));
    }

    @Test
    void theManualsExamplesRunOnTheClientsJarAlone() throws Exception {
        String examples = String.join("", Manual.blocks("java-client.md", "java"));
        Path source = Files.writeString(folder.resolve("Examples.java"), """
                import io.muster.client.*;
                import java.time.*;
                import java.util.*;
                import java.util.concurrent.*;
                class Examples { public static void main(String... args) { String addresses = args[0]; %s } }
                """.formatted(examples));
        assertThat(runOnTheClientsJar(source).lines()).containsExactly("[4, 6]", "tree-7", "[4, 5]", "[4, 5]");
    }

    @Test
    void theTutorialsExampleRuns() throws Exception {
        String example = Manual.blocks("tutorial.md", "java")
                .getFirst()
                .replace("127.0.0.1:7400", cluster.node(0).address());
        assertThat(runOnTheClientsJar(Files.writeString(folder.resolve("Squares.java"), example)))
                .isEqualTo("328350");
    }

    private static String runOnTheClientsJar(Path source) throws Exception {
        try (DirectoryStream<Path> jars =
                Files.newDirectoryStream(Path.of("../../client/target"), "muster-client-*[0-9].jar")) {
            String jar = jars.iterator().next().toString();
            return Manual.run(
                    ThisProgram.JAVA,
                    "--source",
                    "17",
                    "-cp",
                    jar,
                    source.toString(),
                    cluster.node(0).address());
        }
    }

    @Test
    void counter() {
        Counter counter = muster.counter("counter");
        counter.set(4);
        assertThat(counter.getAndSet(5)).isEqualTo(4);
        assertThat(counter.getAndIncrement()).isEqualTo(5);
        assertThat(counter.incrementAndGet()).isEqualTo(7);
        assertThat(counter.compareAndSet(7, 8)).isTrue();
        assertThat(counter.claim(5, 10)).isEqualTo(new Counter.Claim(8, 2));
        assertThat(counter.claim(5, 10).isEmpty()).isTrue();
        assertRefused(() -> counter.addAndGet(Long.MAX_VALUE), Status.OVERFLOW);
        assertRefused(() -> muster.map("counter").size(), Status.WRONG_TYPE);
        assertThat(counter.delete()).isTrue();
        assertThat(counter.get()).isZero();
    }

    @Test
    void map() {
        SharedMap map = muster.map("map");
        assertThat(map.set("a", 1)).isTrue();
        assertThat(map.put("a", 2)).isEqualTo(1L);
        assertThat(map.putIfAbsent("a", 3)).isEqualTo(2L);
        assertThat(map.compareAndSet("b", null, 9)).isTrue();
        map.mergeAll(Map.of("a", 5, "b", 5), Merge.MAX);
        map.merge("b", 6, Merge.MIN);
        assertThat(map.mergeAndGet("a", 2)).isEqualTo(7L);
        assertThat(map.all()).isEqualTo(Map.of("a", 7L, "b", 6L));
        SharedMap.Page first = map.page(null, 1);
        assertThat(map.page(first.next(), 5).entries()).hasSize(1).isNotEqualTo(first.entries());
        assertThat(map.remove("a")).isEqualTo(7L);
        assertThat(map.get("a")).isNull();
        map.merge("weights", new double[] {0.5});
        assertThat(map.getDoubles("weights")).containsExactly(0.5);
        NdArray grid = NdArray.of(new float[] {1, 2, 3, 4, 5, 6}, 2, 3);
        assertThat(map.mergeAndGet("grid", grid)).isEqualTo(grid);
        map.put("mask", new boolean[] {true, false});
        assertThat(map.getArray("mask")).isEqualTo(NdArray.of(new boolean[] {true, false}, 2));
        assertThatThrownBy(() -> map.put("half a pair \ud83c", 1)).hasMessageContaining("surrogate");
    }

    @Test
    void theLargestVectorGetsThrough() {
        long[] vector = new SplittableRandom(1).longs(2 << 20).toArray();
        muster.map("large").merge("votes", vector);
        assertThat(Arrays.mismatch(muster.map("large").getLongs("votes"), vector))
                .isEqualTo(-1);
    }

    @Test
    void latchAndBarrier() {
        Latch latch = muster.latch("latch");
        CompletableFuture<Void> opened = latch.awaitAsync();
        assertThat(latch.init(2)).isTrue();
        assertThat(latch.countDown("ada")).isEqualTo(latch.countDown("ada")).isEqualTo(latch.getCount());
        assertThat(latch.countDown()).isZero();
        opened.join();

        Barrier barrier = muster.barrier("barrier", 2);
        assertRefused(() -> barrier.await(BRIEFLY), Status.WAIT_LIMIT);
        CompletableFuture<Long> other = barrier.awaitAsync(0, 0);
        assertThat(barrier.await(1, 0, LONG)).isZero().isEqualTo(other.join());
        assertThat(barrier.status()).containsEntry("round", 1L);
        assertThat(barrier.abort("enough")).isZero();
    }

    @Test
    void valueQueueAndSemaphore() {
        SharedValue value = muster.value("value");
        assertThat(value.await(BRIEFLY)).isNull();
        assertThat(value.compareAndSet(null, "model")).isTrue();
        assertThat(value.await()).isEqualTo(value.get()).isEqualTo("model");

        SharedQueue queue = muster.queue("queue");
        assertThat(queue.poll(BRIEFLY)).isNull();
        assertThat(queue.put("job")).isEqualTo(queue.size()).isEqualTo(1);
        assertThat(queue.peek()).isEqualTo(queue.take()).isEqualTo("job");
        assertThat(queue.poll()).isNull();
        queue.put("next");
        SharedQueue.Item first = queue.receive();
        assertThat(queue.receive(BRIEFLY)).isNull();
        queue.release(first.lease());
        SharedQueue.Item again = queue.receive();
        assertThat(again.value()).isEqualTo("next");
        assertRefused(() -> queue.confirm(first.lease()), Status.LEASE_LOST);
        queue.renew(again.lease(), LONG);
        queue.confirm(again.lease());
        assertThat(queue.size()).isZero();

        SharedSemaphore semaphore = muster.semaphore("semaphore");
        assertThat(semaphore.init(2)).isTrue();
        long lease = semaphore.acquire(2, LONG);
        assertThat(semaphore.tryAcquire(1, BRIEFLY)).isEmpty();
        assertThat(semaphore.renew(lease, LONG) && semaphore.release(lease)).isTrue();
        assertRefused(() -> semaphore.release(lease), Status.LEASE_LOST);
        assertThat(semaphore.tryAcquire(1, LONG, LONG)).isPresent();
        assertThat(semaphore.availablePermits()).isEqualTo(1);
    }

    @Test
    void lastNightsWorkerCannotTouchTonightsRun() {
        Namespace old = muster.namespaces().create("nightly");
        assertThat(muster.namespaces().drop("nightly")).isTrue();
        Namespace fresh = muster.namespaces().create("nightly");
        assertThat(muster.namespaces().drop(old)).isFalse();
        assertThat(muster.namespaces().find("nightly")).hasValue(fresh);
        assertThat(muster.namespaces().list()).contains(fresh);
        try (Muster late = cluster.client().namespace(old).connect();
                Muster timely = cluster.client().namespace(fresh).connect();
                Muster unsure = cluster.client().namespace("nightly").build()) {
            assertRefused(() -> unsure.counter("trees").incrementAndGet(), Status.FAILED);
            // A call that its node happened to send twice has an unknown outcome.
            List<MusterException> refusals = Stream.generate(
                            () -> catchThrowableOfType(MusterException.class, late.counter("trees")::incrementAndGet))
                    .limit(5)
                    .toList();
            assertThat(refusals).map(MusterException::status).containsOnly(Status.NO_NAMESPACE);
            assertThat(refusals).hasAtLeastOneElementOfType(DidNotHappenException.class);
            assertThat(timely.counter("trees").incrementAndGet()).isEqualTo(1);
        }
    }

    @Test
    void aStepKeyRunsOnce() {
        for (int run = 0; run < 2; run++) {
            try (Muster ada = cluster.client().clientName("ada").connect()) {
                assertThat(ada.step("claim").counter("steps").incrementAndGet()).isEqualTo(1);
                assertRefused(() -> ada.step("claim").counter("steps").addAndGet(2), Status.CONFLICT);
            }
        }
    }

    @Test
    void aChainBreaksAtTheSameCallInEveryRun() {
        for (int run = 0; run < 2; run++) {
            try (Muster bob = cluster.client().clientName("bob").connect()) {
                assertThatThrownBy(() -> bob.withWaitLimit(BRIEFLY).chain(next -> {
                            next.counter("links").incrementAndGetAsync();
                            next.latch("late").awaitAsync();
                            return next.counter("links").addAndGetAsync(100);
                        }))
                        .isInstanceOfSatisfying(
                                ChainBrokenException.class,
                                broken -> assertThat(broken)
                                        .returns(1, ChainBrokenException::callsDone)
                                        .returns(Status.WAIT_LIMIT, ChainBrokenException::status));
                assertThat(bob.latch("late").init(0)).isTrue();
                assertThat(bob.counter("links").incrementAndGet()).isEqualTo(2);
            }
        }
    }

    @Test
    void theLongestChainAndTheLargestGetThrough() {
        long[] vector = new SplittableRandom(2).longs(2 << 20).toArray();
        try (Muster cyd = cluster.client().clientName("cyd").connect()) {
            List<Long> counts = cyd.chain(next -> {
                var adds = Stream.generate(next.counter("longest")::getAndIncrementAsync)
                        .limit(Limits.MAX_CHAIN_CALLS)
                        .toList();
                return adds.getLast()
                        .thenApply(
                                _ -> adds.stream().map(CompletableFuture::join).toList());
            });
            assertThat(counts)
                    .isEqualTo(
                            LongStream.range(0, Limits.MAX_CHAIN_CALLS).boxed().toList());

            long[] total = cyd.chain(next -> {
                next.map("largest").mergeAsync("votes", vector);
                next.map("largest").getLongsAsync("votes");
                return next.map("largest").getLongsAsync("votes");
            });
            assertThat(Arrays.mismatch(total, vector)).isEqualTo(-1);
        }
    }

    @Test
    void chainsThatWaitWhenTheirNodeDiesGoOnElsewhere() throws IOException {
        int parties = 20;
        var home = cluster.node(1);
        List<Muster> workers = IntStream.range(0, parties)
                .mapToObj(i -> cluster.client()
                        .addresses(home.address())
                        .preferGivenAddresses()
                        .clientName("party-" + i)
                        .connect())
                .toList();
        List<CompletableFuture<Object>> totals = new ArrayList<>();
        try (Muster driver = cluster.client().connect()) {
            for (Muster worker : workers) {
                if (totals.size() == parties - 1) {
                    while (!driver.barrier("merged", parties)
                            .status()
                            .get("waiting")
                            .equals(parties - 1L)) {
                        Thread.onSpinWait();
                    }
                    home.kill();
                }
                totals.add(worker.chainAsync(next -> {
                    next.map("sums").mergeAsync("root", 1);
                    next.barrier("merged", parties).awaitAsync();
                    return next.map("sums").getAsync("root");
                }));
            }
            assertThat(totals).map(CompletableFuture::join).containsOnly((long) parties);
        } finally {
            workers.forEach(Muster::close);
        }
        cluster.start(home.index());
        cluster.awaitHealthy();
    }

    @Test
    void callsUnderWayWhenTheHomeNodeDiesRunOnce() throws IOException {
        Counter counter = muster.counter("failover");
        counter.get();
        var home = cluster.nodeAt(muster.node().orElseThrow());
        List<CompletableFuture<Long>> calls = IntStream.range(0, 20_000)
                .mapToObj(i -> {
                    if (i == 10_000) {
                        home.kill();
                    }
                    return counter.getAndIncrementAsync();
                })
                .toList();
        assertThat(calls.stream().mapToLong(CompletableFuture::join).sorted().toArray())
                .isEqualTo(LongStream.range(0, 20_000).toArray());
        cluster.start(home.index());
        cluster.awaitHealthy();
    }
}
