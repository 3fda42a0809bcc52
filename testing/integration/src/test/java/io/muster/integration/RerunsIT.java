package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.integration.GeneratedWorker.Move;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named workers' generated programs are killed at every call, and run as twins, on a cluster whose groups split. */
@Timeout(300)
class RerunsIT {
    private static final int PROGRAMS_AT_ONCE = 3;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private LocalCluster cluster;
    private String clusterId;
    private Muster driver;
    private long nextSeed;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.create(folder.resolve("cluster"), 1);
        driver = cluster.client().connect();
        clusterId = cluster.view().map().clusterId();
    }

    @AfterEach
    void stop() throws IOException {
        threads.shutdownNow();
        driver.close();
        cluster.delete();
    }

    @Test
    void everyRunGetsTheOriginalResultsOrARefusal() throws Exception {
        List<Move> early = GeneratedWorker.program(-1);
        GeneratedWorker fromBefore = new GeneratedWorker("early", early, driver);
        assertThat(isKilled(fromBefore, 9, false)).isTrue();
        int groups = cluster.view().map().groups().size();

        Future<?> growth = threads.submit(() -> {
            cluster.add(2);
            cluster.awaitHealthy();
            return cluster;
        });
        do {
            runPrograms();
        } while (!growth.isDone());
        growth.get();

        assertThat(cluster.view().map().groups()).hasSizeGreaterThan(groups);
        finishAsTwins(fromBefore, false);
        for (int place = 0; place < early.size() - 1; place++) {
            assertThatRunsWhichDifferAreRefused(fromBefore, early, place);
        }
    }

    @Test
    void aCloneThatDiffersFromAnOriginalThatRanOnIsRefused() {
        for (int way = 0; way < 8; way++) { // So that some are in other groups.
            String name = "worker-" + way;
            ClonedProcess snapshot = new ClonedProcess(name);
            try (Muster original = client().clientName(name).connect();
                    Muster clone = client().clientName(name).build(snapshot)) {
                original.counter("start").incrementAndGet();
                clone.counter("start").incrementAndGet();
                long result = original.counter("one way").incrementAndGet();
                snapshot.wake();

                assertThatThrownBy(clone.counter("another way " + way)::incrementAndGet)
                        .hasMessageContaining("is not the call that an earlier run made");
                assertThat(clone.counter("one way").incrementAndGet()).isEqualTo(result);
            }
        }
    }

    /** The addresses include those of nodes that have yet to join, so they need the cluster's id. */
    private Muster.Builder client() {
        return Muster.builder().addresses(clusterId + "@" + String.join(",", cluster.addresses()));
    }

    private void runPrograms() throws Exception {
        List<Callable<Integer>> programs = new ArrayList<>();
        for (int i = 0; i < PROGRAMS_AT_ONCE; i++) {
            long seed = nextSeed++;
            programs.add(() -> killAtEveryCall(seed));
        }
        for (Future<Integer> deaths : threads.invokeAll(programs)) {
            assertThat(deaths.get()).isGreaterThan(Move.values().length);
        }
    }

    /** Returns how many calls a first run makes. */
    private int killAtEveryCall(long seed) throws Exception {
        List<Move> moves = GeneratedWorker.program(seed);
        Random random = new Random(seed);
        for (int calls = 1; ; calls++) {
            GeneratedWorker worker = new GeneratedWorker("program-" + seed + "-" + calls, moves, driver);
            boolean savesCheckpoints = random.nextBoolean();
            if (!isKilled(worker, calls, savesCheckpoints)) {
                return calls - 1;
            }
            // The second run dies near where it takes over.
            isKilled(worker, savesCheckpoints ? 1 + random.nextInt(8) : calls + random.nextInt(5), savesCheckpoints);
            finishAsTwins(worker, savesCheckpoints);
            if (!savesCheckpoints) {
                assertThatRunsWhichDifferAreRefused(worker, moves, random.nextInt(moves.size() - 1));
            }
        }
    }

    private boolean isKilled(GeneratedWorker worker, int calls, boolean savesCheckpoints) throws Exception {
        FutureTask<Boolean> run = new FutureTask<>(() -> {
            DoomedProcess process = new DoomedProcess(calls);
            try (Muster muster = client().clientName(worker.name).build(process)) {
                worker.run(muster, savesCheckpoints);
            } catch (RuntimeException | AssertionError e) {
                if (!process.isDead()) {
                    throw e;
                }
            }
            return process.isDead();
        });
        Thread.ofPlatform().start(run);
        return run.get();
    }

    private void finishAsTwins(GeneratedWorker worker, boolean savesCheckpoints) throws Exception {
        Callable<GeneratedWorker> twin = () -> {
            try (Muster muster = connectAs(worker)) {
                worker.run(muster, savesCheckpoints);
            }
            return worker;
        };
        for (Future<GeneratedWorker> run : threads.invokeAll(List.of(twin, twin))) {
            run.get();
        }
        worker.assertEachChangeCountedOnce();
    }

    private void assertThatRunsWhichDifferAreRefused(GeneratedWorker worker, List<Move> moves, int place) {
        try (Muster skipping = connectAs(worker);
                Muster adding = connectAs(worker)) {
            assertThat(worker.isRefusedWithout(place, skipping))
                    .as("%s without move %d", moves, place)
                    .isEqualTo(moves.get(place) != Move.UNRECORDED_READ);
            assertThat(worker.isRefusedWithMoreBefore(place, adding))
                    .as("%s with more before move %d", moves, place)
                    .isTrue();
        }
    }

    private Muster connectAs(GeneratedWorker worker) {
        return client().clientName(worker.name).connect();
    }
}
