package io.muster.simulation.programs;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Generated programs of chains, steps, limits, leases and refusals are killed at every call, and run again with each
 * difference that the manual allows. Every change must happen once, and no run may contradict an earlier one.
 */
class RerunsTest {
    private static final int PROGRAMS = Integer.getInteger("programs", 40);
    private static final int MOST_RUNS = 20;

    private int checkpointsAfterNoRoom;
    private int checkpointsRefused;
    private int fencesLifted;

    @Test
    void aProgramThatIsKilledAtAnyCallMakesEveryChangeOnce() {
        for (int seed = 0; seed < PROGRAMS; seed++) {
            boolean wasKilled = true;
            for (int calls = 1; wasKilled; calls++) {
                Trial trial = new Trial(seed, calls);
                wasKilled = !trial.finishes(trial.start(calls));
                trial.finishAndCheck();
            }
        }
        assertThat(checkpointsAfterNoRoom).isGreaterThan(PROGRAMS);
        assertThat(checkpointsRefused).isGreaterThan(PROGRAMS);
        assertThat(fencesLifted).isGreaterThan(PROGRAMS);
    }

    @Test
    void twoRunsAtOnceMakeEveryChangeOnce() {
        for (int seed = 0; seed < PROGRAMS; seed++) {
            for (int lead = 0; lead < 20; lead++) {
                Trial trial = new Trial(seed, lead);
                WorkerRun first = trial.start(0);
                trial.cluster.runFor(3L * lead);
                WorkerRun second = trial.start(0);
                trial.finishes(first);
                trial.finishes(second);
                trial.finishAndCheck();
            }
        }
        assertThat(checkpointsAfterNoRoom).isGreaterThan(PROGRAMS);
    }

    @Test
    void aReadThatFollowedABrokenChainSurvivesAnUpgrade() {
        DirectCluster cluster = new DirectCluster(1, 1);
        Duration limit = Duration.ofMillis(50);
        cluster.applyUnder(LogRules.VERSION_3);
        // These reach the groups as that release's chain did: the second call has a position, but never arrives.
        DirectCluster.ClientProcess old = cluster.start("ada");
        cluster.runUntil(old.muster.withWaitLimit(limit).value("go").awaitAsync()::isCompletedExceptionally);
        old.isDelayed = CallView::isChange;
        var _ = old.muster.counter("on-time").incrementAndGetAsync();
        long first = cluster.resultOf(old.muster.counter("shard").getAsync());
        old.kill();

        cluster.applyUnder(LogRules.CURRENT);
        cluster.resultOf(cluster.start(null).muster.counter("shard").incrementAndGetAsync());
        Muster rerun = cluster.start("ada").muster;
        CompletableFuture<Long> chain = rerun.withWaitLimit(limit).chainAsync(next -> {
            var _ = next.value("go").awaitAsync();
            return next.counter("on-time").incrementAndGetAsync();
        });
        cluster.runUntil(chain::isCompletedExceptionally);

        assertThat(cluster.resultOf(rerun.counter("shard").getAsync())).isEqualTo(first);
    }

    @Test
    void aRunThatJoinsAnOldChainsWaitSharesItsReadsWithLaterRuns() {
        DirectCluster cluster = new DirectCluster(1, 1);
        cluster.applyUnder(LogRules.VERSION_3);
        DirectCluster.ClientProcess old = cluster.start("ada");
        CompletableFuture<Long> waiting = gatedAdd(old.muster);
        cluster.runFor(20);
        assertThat(waiting).isNotDone();
        old.kill();

        cluster.applyUnder(LogRules.CURRENT);
        for (int run = 0; run < 2; run++) {
            Muster rerun = cluster.start("ada").muster;
            cluster.runUntil(gatedAdd(rerun)::isCompletedExceptionally);
            assertThat(cluster.resultOf(rerun.counter("on-time").getAsync())).isZero();
            assertThat(cluster.resultOf(rerun.counter("on-time").incrementAndGetAsync()))
                    .isOne();
            assertThat(cluster.resultOf(rerun.counter("on-time").getAsync())).isOne();
        }
    }

    @Test
    @ExpectedToFail(
            value = "release 0.3.0 counted a change that never began, so its run seems to have gone further",
            withExceptions = AssertionError.class)
    void aWorkerWhoseChainBrokeBeforeAnUpgradeGoesOnPastItsNextCheckpoint() {
        DirectCluster cluster = new DirectCluster(1, 1);
        cluster.applyUnder(LogRules.VERSION_3);
        DirectCluster.ClientProcess old = cluster.start("ada");
        cluster.runUntil(gatedAdd(old.muster)::isCompletedExceptionally);
        old.isDelayed = call -> call.name().toString().equals("on-time");
        var _ = old.muster.counter("on-time").incrementAndGetAsync();
        cluster.resultOf(old.muster.counter("work").incrementAndGetAsync());
        old.kill();

        cluster.applyUnder(LogRules.CURRENT);
        Muster rerun = cluster.start("ada").muster;
        cluster.runUntil(gatedAdd(rerun)::isCompletedExceptionally);
        cluster.resultOf(rerun.counter("work").incrementAndGetAsync());
        cluster.resultOf(rerun.checkpointAsync(new byte[0]));
        CompletableFuture<Long> next = rerun.counter("work").incrementAndGetAsync();
        cluster.runUntil(next::isDone);

        assertThat(next).isCompletedWithValue(2L);
    }

    private static CompletableFuture<Long> gatedAdd(Muster worker) {
        return worker.withWaitLimit(Duration.ofMillis(50)).chainAsync(next -> {
            var _ = next.value("go").awaitAsync();
            return next.counter("on-time").incrementAndGetAsync();
        });
    }

    private final class Trial {
        final DirectCluster cluster;
        private final String name;
        private final RandomGenerator random;
        private final Program program;
        private final Muster driver;
        private final Map<Integer, Object> told = new HashMap<>();
        private final boolean storesReads;
        private final boolean isShortOfRoom;

        Trial(int seed, int variant) {
            name = "program " + seed + ", variant " + variant;
            storesReads = seed % 2 == 0;
            isShortOfRoom = seed % 4 < 3;
            program = Program.generate(new SplittableRandom(seed), storesReads);
            random = new SplittableRandom(1000L * seed + variant);
            cluster = new DirectCluster(random.nextLong(), 2);
            driver = cluster.start(null).muster;
            cluster.resultOf(driver.semaphore("lock").initAsync(1));
            cluster.resultOf(driver.value("settings").setAsync(1));
        }

        /** The run is killed when so many of its calls have arrived, unless that is 0. */
        WorkerRun start(int callsToLive) {
            if (random.nextInt(3) == 0) {
                holdLockForAWhile();
            }
            WorkerRun run = new WorkerRun(cluster, driver, program, told, random, storesReads || random.nextBoolean());
            int[] calls = {0};
            run.process.onCall = () -> {
                if (++calls[0] == callsToLive) {
                    run.process.kill();
                } else if (random.nextInt(30) == 0) {
                    run.process.breakConnection();
                }
            };
            run.process.findsNoRoom = call -> isShortOfRoom
                    && call.kind() == CallHeader.POSITIONAL
                    && !call.type().toString().equals("checkpoint")
                    && random.nextInt(12) == 0;
            return run;
        }

        boolean finishes(WorkerRun run) {
            try {
                cluster.runUntil(run::hasEnded);
                cluster.runFor(100);
                checkpointsAfterNoRoom += run.checkpointsAfterNoRoom;
                checkpointsRefused += run.checkpointsRefused;
                return run.hasFinished();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(name + ": " + program, e);
            }
        }

        void finishAndCheck() {
            finishes(start(1 + random.nextInt(30)));
            for (int runs = 0; !finishes(start(0)); runs++) {
                assertThat(runs).as(name).isLessThan(MOST_RUNS);
            }
            for (int counter = 0; counter < Program.COUNTERS; counter++) {
                assertThat(cluster.resultOf(driver.counter("counter-" + counter).getAsync()))
                        .as("counter %d of %s: %s", counter, name, program)
                        .isEqualTo(WorkerRun.added(
                                program, told, program.instructions().size(), counter));
            }
            fencesLifted += cluster.fencesLifted;
            cluster.runFor(200);
            assertThat(cluster.resultOf(driver.semaphore("lock").availablePermitsAsync()))
                    .as("the free permits of %s: %s", name, program)
                    .isEqualTo(1);
        }

        private void holdLockForAWhile() {
            var unused = driver.semaphore("lock")
                    .acquireAsync(1)
                    .thenAccept(lease -> cluster.after(random.nextInt(80), () -> {
                        var unusedToo = driver.semaphore("lock").releaseAsync(lease);
                    }));
        }
    }
}
