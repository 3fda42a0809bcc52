package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A read must get what an earlier run got for it, or else the present value, which is new each time, or else be refused.
 *
 * <p>A run is written as its calls. {@code r1} reads the counter, {@code n} reads it unrecorded, {@code s1} adds to it under
 * that step key, {@code w1} is a step that waits for another object, and {@code c} and {@code o} change the counter and
 * another object. {@code k} saves a checkpoint, and {@code u} resumes. After a call, {@code '} puts it on a new thread,
 * {@code &} does not wait for it, and {@code -} gives it up on its way. {@code !} means that it must be refused.
 */
class ReadsAroundStepsTest extends Story {
    private final Muster driver = cluster.connect("driver", null).muster();
    private int workers;

    @Override
    Setup setup() {
        return new Setup(3).groups(4, 3);
    }

    @Test
    void stepsMayComeInAnyOrderAndAnyNumberOfTimes() {
        checkAllPairs("r1 s1 s2 w1 r2 c", "r1 w1 s2 s1 r2 c", "r1 s2 s1 w1 s2 r2 c", "r1 w1 s1- s2 s1 r2 c");
    }

    @Test
    void callsInOneOrderMayBeMadeOnAnyThreads() {
        checkAllPairs("r1 s1 r2 r3 w1 r4", "r1' s1 r2' r3 w1' r4", "r1 s1' r2 r3' w1 r4'");
    }

    @Test
    void aReadWaitsForTheStepsBeforeIt() {
        checkAllPairs("s1& s2& r1 c", "s2 s1 r1 c");
    }

    @Test
    void aCheckpointMayComeBetweenAStepAndARead() {
        check("u s1 k r1 c", "u r1 c", "u s1 r1 c");
        check("u w1 k", "u r1 o", "u w1 r1 o");
        check("u w1 u r1 o", "u r1 o");
        check("u s1 k r1", "u s2 r1!");
    }

    @Test
    void unrecordedReadsMayBeSkippedAndAdded() {
        checkAllPairs("n s1 r1 n c", "s1 r1 c", "s1 n n r1 c n");
    }

    @Test
    void aStepMayNotMovePastARead() {
        check("r1' o'", "w0' r1'!");
        check("w1", "r1 o", "w1 r1!");
        check("s1 r1", "r1!");
    }

    @Test
    void aReadBesideAStepMayNotBeSkipped() {
        check("w0' r1", "w0' s1 r2!");
        check("r1 s1' r2", "s1' r2!");
        check("s1 r1", "s2 r2!");
        check("s1 r1", "s1 s2 r2!");
    }

    @Test
    void noCallFollowsAStepThatHasNoOutcome() {
        check("s1- r1! s1 r2", "s1 r2");
        check("s2- r1! s2", "s2- s1 r2! s2");
        check("w1- o! w1 o r1", "w1 o s2 r2!");
    }

    /** The two runs send the same bytes, so nothing could tell them apart. */
    @Test
    void aRerunThatSkipsTheFirstOfTwoEqualReadsGetsItsResultForTheSecond() {
        Muster first = cluster.connectAs("ada", null).muster();
        assertThat(valueOf(first.counter("total").getAsync())).isZero();
        valueOf(driver.counter("total").incrementAndGetAsync());
        assertThat(valueOf(first.counter("total").getAsync())).isOne();
        assertThat(valueOf(
                        cluster.connectAs("ada", null).muster().counter("total").getAsync()))
                .isZero();
    }

    /** The first of each pair is killed after each of its calls in turn. */
    private void checkAllPairs(String... runs) {
        for (String first : runs) {
            List<String> calls = List.of(first.split(" "));
            for (int made = 1; made <= calls.size(); made++) {
                String killed = String.join(" ", calls.subList(0, made));
                Stream.of(runs).forEach(second -> check(killed, second, first));
            }
        }
    }

    private void check(String... runs) {
        String name = "worker-" + ++workers;
        Map<String, Object> told = new HashMap<>();
        valueOf(driver.value("ready").setAsync(1));
        for (String run : runs) {
            SimulatedClient worker = cluster.connectAs(name, null);
            valueOf(worker.muster().ready());
            for (String call : List.of(run.split(" "))) {
                play(worker, call, told, "%s in '%s' of %s".formatted(call, run, List.of(runs)));
            }
            worker.kill();
            world.runFor(SECOND / 10);
        }
    }

    private void play(SimulatedClient worker, String call, Map<String, Object> told, String where) {
        String label = call.replaceAll("\\W", "");
        Executor thread = call.contains("'") ? Thread::startVirtualThread : Runnable::run;
        CompletableFuture<?> made = CompletableFuture.<CompletableFuture<?>>supplyAsync(
                        () -> make(worker.muster(), label), thread)
                .exceptionally(CompletableFuture::failedFuture)
                .join();
        if (call.contains("-")) {
            assertThat(made.cancel(false)).isTrue();
        } else if (!call.contains("&")) {
            within(MINUTE, made::isDone);
            if (call.contains("!")) {
                assertThat(made.exceptionNow()).as(where).hasMessageFindingMatch("unrecorded|cannot follow step");
            } else if (label.matches("[rn].*")) {
                Object present = valueOf(driver.counter("total").getAsync());
                assertThat((Object) made.join())
                        .as(where)
                        .isEqualTo(label.equals("n") ? present : told.computeIfAbsent(label, _ -> present));
            } else {
                assertThat(made).as(where).isCompleted();
            }
            valueOf(driver.counter("total").incrementAndGetAsync());
        }
    }

    private static CompletableFuture<?> make(Muster worker, String label) {
        return switch (label.charAt(0)) {
            case 'r' -> worker.counter("total").getAsync();
            case 'n' -> worker.unrecorded().counter("total").getAsync();
            case 's' -> worker.step(label).counter("total").incrementAndGetAsync();
            case 'w' -> worker.step(label).value("ready").awaitAsync();
            case 'c' -> worker.counter("total").incrementAndGetAsync();
            case 'k' -> worker.checkpointAsync(new byte[0]);
            case 'u' -> worker.resumeAsync();
            default -> worker.counter("other").incrementAndGetAsync();
        };
    }
}
