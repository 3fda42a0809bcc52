package io.muster.simulation.programs;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A read must get what an earlier run got for it, or else the present value, which is new each time.
 *
 * <p>A run is written as its calls. {@code r1} reads the counter, {@code s1} adds to it under that step key, {@code w1} is
 * a step that waits for another object, and {@code c} and {@code o} change the counter and another object. After a call,
 * {@code '} puts it on a new thread, {@code ~} puts it on a pool's, {@code !} has it refused, and {@code &}
 * does not wait for it. {@code v} is a wait with no key, {@code k} saves a checkpoint, and {@code u} resumes.
 * After a step, {@code +} gives up a first try once a second has begun, {@code ?} leaves it without a claim, and
 * {@code -} keeps it on its way until its run is killed.
 */
class ReadsAroundStepsTest {
    private final DirectCluster cluster = new DirectCluster(1, 1);
    private final Muster driver = cluster.start(null).muster;
    private final ExecutorService pool = Executors.newFixedThreadPool(2);
    private int workers;

    @AfterEach
    void endPool() {
        pool.close();
    }

    @Test
    void anotherThreadsStepMayComeAnywhere() {
        for (String step : List.of("s0'", "w0~", "w0'!")) {
            checkAllPairs(inserted(step, "r1 r2 s1 r3 o r4"));
        }
    }

    @Test
    void aStepMayFailInOneRunOnly() {
        checkAllPairs(List.of("w1 r1 o r2 c", "w1! r1 o r2 c", "w1! r1 w1 o r2 c", "w1! r1 o w1 r2 c"));
        checkAllPairs(List.of("s1 r1 s1 r2 c", "s1! r1 s1 r2 c", "s1! r1 s1! r2 c", "s1 r1 r2 c"));
    }

    @Test
    void callsInOneOrderMayBeMadeOnAnyThreads() {
        checkAllPairs(variants("r1 s1|s1' r2|r2' r3|r3~ w1|w1~ r4"));
    }

    @Test
    void aStepThatWasFirstBegunElsewhereMovesNoRead() {
        check("u w1 k r1 o", "u w1 r1 o");
        check("u s1 k r1 c", "u s1 r1 c");
        check("u s1 k r1 s1 r2", "u s1 r1 s1 r2");
        check("u w1! k r1 o", "u w1 r1 o");
        check("w1 u r1 o", "w1! u w1 r1 o");
        check("s1 o r1", "o s1 r1");
        check("r1 v s1", "s1 r1 v");
        check("r1~ o~ w0~", "w0~ r1~ o~");
    }

    @Test
    void aStepStillCountsAsBegunAfterItsRunHasResumedAgain() {
        check("u w1 u r1 o", "u w1 r1 o");
        check("u o w1 u o r1", "u o w1 r1");
        check("u k s1 u r1", "u s1 r1");
    }

    @Test
    void aStepCountsAsBegunWhileItIsUnderWay() {
        check("u w1- u r1", "u w1 r1");
        check("w1- o r1", "o w1 r1");
        check("w1- o r1", "w1 o s2 r1");
    }

    @Test
    void theTriesOfAStepMayOverlap() {
        checkAllPairs(List.of("w1+ r1 o", "w1 r1 o"));
        check("r1", "s1+ r2");
    }

    @Test
    void aStepWithoutAClaimGoesOnCountingAsBegun() {
        check("u w1? k r1 o", "u w1 r1 o");
        check("s1? o r1", "o s1 r1");
    }

    @Test
    void aReadMayBeRepeatedAfterAnotherStepThanBefore() {
        check("s1 r1", "s2 r1");
        check("s2! r1", "s2! s1 r1");
    }

    @Test
    void aRerunThatRepeatsItsReadsGetsTheirResultsWhateverItsStepsDo() {
        for (int seed = 0; seed < 1000; seed++) {
            check(randomRuns(new Random(seed), false));
            check(randomRuns(new Random(seed), true));
        }
    }

    @Test
    void readsBeforeAnOwnStepMayBeSkipped() {
        check("r1", "s1 r2 r3", "r1 s1 r2 r3 r4");
        check("r1", "w1 r2");
        check("r1 r2 s1 r3 r4", "s1 r3 r4 r5 r6");
        check("s1 r1 w1 r2 c", "s1 w1 r2 c");
        check("s1 r1", "s1 s2 r2");
        check("r1 s1 c", "s1 r2 c");
        check("r1 s1 w0' r2 c", "w0' s1 r2 c", "s1 r2 w0' c");
        check("r1 s1 s2 r2", "s2 s1 r2");
        check("u w0 k r1", "u w0 s1 r2", "u s1 r2");
        check("u w0 k", "u w0 r1 w1 r2", "u w0 w1 r2");
        check("r1", "w1", "w1 r2");
        check("r1 s1 r2 r3'", "s1 r2 r3'");
        check("r1~", "s1~ r2~");
        check("r1~ s1~ r2~ c~", "s1~ r2~ c~");
    }

    @Test
    void callersWhoseStepKeysAreAlikeDoNotShareAPlace() {
        for (int last = 1; last <= 3; last++) {
            check("s0 s%d r1 s%d~ s%d~ r2~".formatted(last, last % 3 + 1, (last + 1) % 3 + 1));
        }
    }

    @Test
    void aPoolsReadDoesNotSeeItsWorkersLaterChange() {
        check("r1~ c~ w0~", "w0~ r1~ c~");
        check("w0~ r1~ c~", "r1~ c~ w0~");
        check("s1~ r1~ c~", "w0~ s1~ r1~ c~");
    }

    @Test
    @ExpectedToFail("nothing tells the jobs of a pool apart")
    void aPoolsStepMayOvertakeAnotherJobsRead() {
        check("r1~ o~", "w0~ r1~ o~");
    }

    @Test
    @ExpectedToFail("the groups hold the same as if the first two runs had come in the other order")
    void aRunMayLeaveOutAStepThatTheRunsAroundItMake() {
        check("w1", "r1 o", "w1 r1 o");
    }

    @Test
    @ExpectedToFail("a record tells only how many steps had been begun")
    void aReadThatFollowsAnotherThreadsStepMayBeSkipped() {
        check("w0' r1", "w0' s1 r2");
    }

    @Test
    @ExpectedToFail("the rerun begins like one that repeats both reads")
    void aReadBeforeTheRepeatOfAStepMayBeSkipped() {
        check("s1! r1 s1 r2", "s1 r2");
    }

    @Test
    @ExpectedToFail("the rerun begins like one whose other thread is early")
    void aReadBeforeAnotherThreadsStepMayBeSkipped() {
        check("r1 s1' r2", "s1' r2");
    }

    @Test
    @ExpectedToFail("the rerun makes the same calls as one that repeats the read")
    void aReadThatFollowsARefusedStepMayBeSkipped() {
        check("s2! r1", "s2! s1 r2");
    }

    @Test
    @ExpectedToFail("the rerun makes the same calls as one that repeats the read")
    void aStepMayBeSkippedTogetherWithItsRead() {
        check("s1 r1", "s2 r2");
    }

    @Test
    @ExpectedToFail("the rerun makes the same calls as one that repeats the read")
    void aReadMayBeSkippedThatCameWhileAStepFromBeforeAChangeWasUnderWay() {
        check("w1- o r1", "w1 o s2 r2");
    }

    /**
     * Three runs of one program, each with steps of its own and killed anywhere. A step is always refused, or put on a new
     * thread, where its run would otherwise pass for one that has skipped a read. Troubled runs also resume again anywhere,
     * and have steps that overlap, get no claim or never arrive.
     */
    private static String[] randomRuns(Random random, boolean isTroubled) {
        String ways = "||||'|~|!|&" + (isTroubled ? "|+|+|?|-" : "");
        List<String> program = IntStream.range(0, 10)
                .mapToObj(at -> oneOf(random, "r|r|r|r|r|c|o|v|k") + at)
                .toList();
        Map<String, Set<String>> begunBeforeRead = new HashMap<>();
        Map<String, Integer> firstPlaces = new HashMap<>();
        String[] runs = new String[3];
        for (int run = 0, saved = 0; run < runs.length; run++) {
            StringBuilder calls = new StringBuilder("u");
            Set<String> begun = new HashSet<>();
            for (int at = saved, place = at, end = random.nextInt(at, program.size() + 1); at < end; at++) {
                while (random.nextBoolean()) {
                    String step = oneOf(random, "s1|s2|s3|w1|w2");
                    boolean isInDoubt = firstPlaces.getOrDefault(step, place) == place
                            && overtakesRead(step, program.subList(at, program.size()), begunBeforeRead);
                    String how = oneOf(random, isInDoubt ? "'|!" : ways);
                    begun.add(step);
                    if (!how.matches("[!?-]")) {
                        firstPlaces.putIfAbsent(step, place);
                    }
                    // An add that is not waited for would leave the present value open.
                    calls.append(' ').append(step).append(step.startsWith("s") ? how.replace("&", "") : how);
                }
                String call = program.get(at);
                calls.append(' ').append(call);
                if (call.startsWith("r")) {
                    begunBeforeRead.putIfAbsent(call, Set.copyOf(begun));
                } else {
                    place = at + 1;
                    saved = call.startsWith("k") ? place : saved;
                }
                if (isTroubled && random.nextInt(8) == 0) {
                    calls.append(" u");
                    place = saved;
                    at = saved - 1;
                }
            }
            runs[run] = calls.toString();
        }
        return runs;
    }

    /** Whether a read before the next change was recorded by a run that had not begun the step. */
    private static boolean overtakesRead(String step, List<String> rest, Map<String, Set<String>> begunBeforeRead) {
        return rest.stream()
                .takeWhile(call -> call.startsWith("r") || call.startsWith("v"))
                .anyMatch(call ->
                        !begunBeforeRead.getOrDefault(call, Set.of(step)).contains(step));
    }

    private static String oneOf(Random random, String choices) {
        String[] each = choices.split("\\|", -1);
        return each[random.nextInt(each.length)];
    }

    private static List<String> inserted(String call, String run) {
        List<String> calls = List.of(run.split(" "));
        return IntStream.rangeClosed(0, calls.size())
                .mapToObj(at -> {
                    List<String> more = new ArrayList<>(calls);
                    more.add(at, call);
                    return String.join(" ", more);
                })
                .toList();
    }

    private static List<String> variants(String choices) {
        List<String> runs = List.of("");
        for (String choice : List.of(choices.split(" "))) {
            List<String> calls = List.of(choice.split("\\|"));
            runs = runs.stream()
                    .flatMap(run -> calls.stream().map(call -> (run + " " + call).strip()))
                    .toList();
        }
        return runs;
    }

    /** The first of each pair is killed after each of its calls in turn. */
    private void checkAllPairs(List<String> runs) {
        for (String first : runs) {
            List<String> calls = List.of(first.split(" "));
            for (int made = 1; made <= calls.size(); made++) {
                String killed = String.join(" ", calls.subList(0, made));
                runs.forEach(second -> check(killed, second, first));
            }
        }
    }

    /** The test's own thread is a pool's. */
    private void check(String... runs) {
        CompletableFuture.runAsync(() -> play(runs), Thread::startVirtualThread).join();
    }

    private void play(String... runs) {
        String name = "worker-" + ++workers;
        Map<String, Object> told = new HashMap<>();
        cluster.resultOf(driver.value("ready").setAsync(1));
        for (String run : runs) {
            DirectCluster.ClientProcess process = cluster.start(name);
            IdentityHashMap<CallView, Boolean> delayed = new IdentityHashMap<>();
            for (String call : List.of(run.split(" "))) {
                String label = call.replaceAll("\\W", "");
                long present = cluster.resultOf(driver.counter("total").incrementAndGetAsync());
                process.findsNoRoom = sent -> call.contains("!") && sent.kind() == CallHeader.STEP;
                process.goesUnclaimed = sent -> call.contains("?") && sent.kind() == CallHeader.STEP;
                process.isDelayed = sent -> delayed.computeIfAbsent(
                        sent,
                        _ -> call.contains("-")
                                && sent.kind() == CallHeader.STEP
                                && sent.step().toString().equals(label));
                CompletableFuture<?> made = begin(process, label, call);
                if (call.contains("+")) {
                    CompletableFuture<?> first = made;
                    made = begin(process, label, call);
                    assertThat(first.cancel(false)).isTrue();
                }
                if (call.contains("-")) {
                    cluster.runFor(10);
                }
                if (call.contains("&") || call.contains("-")) {
                    continue;
                }
                cluster.runUntil(made::isDone);
                assertThat(made.isCompletedExceptionally()).isEqualTo(call.contains("!"));
                if (label.startsWith("r")) {
                    assertThat((Object) made.join())
                            .as("%s in '%s' of %s", call, run, List.of(runs))
                            .isEqualTo(told.computeIfAbsent(label, _ -> present));
                }
            }
            process.kill();
        }
    }

    private CompletableFuture<?> begin(DirectCluster.ClientProcess process, String label, String call) {
        return CompletableFuture.supplyAsync(() -> make(process.muster, label), threadOf(call))
                .join();
    }

    private Executor threadOf(String call) {
        if (call.contains("'")) {
            return Thread::startVirtualThread;
        }
        return call.contains("~") ? pool : Runnable::run;
    }

    private static CompletableFuture<?> make(Muster worker, String label) {
        return switch (label.charAt(0)) {
            case 'r' -> worker.counter("total").getAsync();
            case 's' -> worker.step(label).counter("total").incrementAndGetAsync();
            case 'w' -> worker.step(label).value("ready").awaitAsync();
            case 'c' -> worker.counter("total").incrementAndGetAsync();
            case 'v' -> worker.value("ready").awaitAsync();
            case 'k' -> worker.checkpointAsync(new byte[0]);
            case 'u' -> worker.resumeAsync();
            default -> worker.counter("other").incrementAndGetAsync();
        };
    }
}
