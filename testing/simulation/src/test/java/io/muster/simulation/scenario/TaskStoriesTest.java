package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.muster.client.SharedMap.Merge;
import io.muster.client.Task;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@AlsoOnLimitedLinks
class TaskStoriesTest extends TaskStory {
    @Test
    void aTaskAndItsDuplicateAtOneNodeCountOnceAndTheOthersInTheirBatchAreNotLost() {
        List<SimulatedClient> workers = workers(3, this::clientOnlyOf, c);
        IntStream.range(0, 3).forEach(worker -> claim(workers.get(worker), 3, worker));
        assertAllSucceed(together(() -> List.of(
                raw(workers.get(0), "finish", 3, 0, 0, merging(1)),
                raw(workers.get(1), "finish", 3, 1, 0, merging(1)),
                raw(workers.get(2), "finish", 3, 2, 2, merging(100)))));
        assertThat(sum()).isEqualTo(101L);

        claim(workers.get(0), 3, 1);
        assertAllSucceed(together(() -> List.of(
                raw(workers.get(0), "finish", 3, 0, 0, merging(1)),
                raw(workers.get(1), "finish", 3, 1, 1, merging(10)))));
        assertThat(sum()).isEqualTo(111L);
        assertThat(timesReached(Moment.WRITES_DISCARDED)).isPositive();
    }

    @Test
    void aBatchIsAppliedThoughItsNodeAndWorkerDieAtItsCommitAndTheDriverSeesItAtOnce() {
        SimulatedClient driver = clientOnlyOf(a);
        Answer seen = driver.follow(tasksOf(driver, 1)
                .awaitAsync()
                .thenCompose(_ -> driver.muster().map(SUM).getAsync("k")));
        SimulatedClient worker = clientOnlyOf(c);
        work(worker, 1, task -> {
            task.value(ON_B).set(1);
            task.map(SUM).merge("k", 7);
        });
        until(a, Moment.BATCH_DECIDED);
        c.crash();
        worker.kill();
        assertReturns(seen, 7L);
    }

    @Test
    void anAttemptWhoseCommitsReplyIsLostIsSentAgainAndCountsOnce() {
        Answer run = work(clientOf(c), 2, task -> task.map(SUM).merge("k", 1));
        until(a, Moment.BATCH_DECIDED);
        c.crash();
        assertThat(resultOf(run).isOk()).isTrue();
        assertThat(sum()).isEqualTo(2L);
    }

    @Test
    void aFrozenNodeCannotCommitWritesThatTheirGroupHasGivenUp() {
        SimulatedClient worker = clientOnlyOf(c);
        work(worker, 1, task -> task.map(SUM).merge("k", 7));
        until(a, Moment.WRITES_STAGED);
        Runnable thaw = c.pause();
        worker.kill();
        until(a, Moment.WRITES_DISCARDED);
        thaw.run();
        until(a, Moment.BATCH_DECIDED);

        assertThat(resultOf(work(clientOf(a), 1, task -> task.map(SUM).merge("k", 5)))
                        .isOk())
                .isTrue();
        assertThat(sum()).isEqualTo(5L);
    }

    @Test
    void aTasksLaterWriteWaitsForItsEarlierOneInAnotherGroup() {
        SimulatedClient consumer = clientOnlyOf(a);
        Answer ready = consumer.follow(consumer.muster().queue(ON_A + "ready").takeAsync());
        work(clientOnlyOf(c), 1, task -> {
            task.value(ON_B).set("weights");
            task.queue(ON_A + "ready").put("ready");
        });
        until(a, Moment.BATCH_DECIDED);
        Runnable thaw = b.pause();
        assertNoAnswerFor(100 * MILLISECOND, ready);
        thaw.run();
        assertReturns(ready, "ready");
        assertThat(read("value", ON_B, "get").value()).isEqualTo("weights");
    }

    @ParameterizedTest
    @EnumSource(Merge.class)
    void aTasksMergeWaitsForAnEarlierWriteThatIsNoSum(Merge merge) {
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.value(ON_B).set("weights");
            task.map(SUM).merge("k", 7, merge);
        });
        until(a, Moment.BATCH_DECIDED);
        Runnable thaw = b.pause();
        assertNoAnswerFor(100 * MILLISECOND, run);
        SimulatedClient reader = clientOnlyOf(a);
        assertReturns(reader.follow(reader.muster().readAsync("map", SUM, "get", "k")), null);

        thaw.run();
        assertThat(resultOf(run).isOk()).isTrue();
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    void aWorkerClaimsWhileItsWritesAreMadeButBeginsItsNextTaskOnlyAfterThem() {
        List<Integer> begun = new ArrayList<>();
        Answer run = work(clientOnlyOf(c), 2, task -> {
            begun.add(task.index());
            task.value(ON_B).set(task.index());
        });
        until(a, Moment.BATCH_DECIDED);
        Runnable thaw = b.pause();
        assertNoAnswerFor(50 * MILLISECOND, run);
        SimulatedClient driver = clientOnlyOf(a);
        assertReturns(driver.follow(tasksOf(driver, 2).statusAsync().thenApply(it -> it.get("unclaimed"))), 0L);
        assertThat(begun).containsExactly(0);

        thaw.run();
        assertThat(resultOf(run).isOk()).isTrue();
        assertThat(read("value", ON_B, "get").value()).isEqualTo(1L);
    }

    @Test
    void aWorkersNextTaskDoesNotWaitForTheSetToHearOfItsWrites() {
        List<Integer> begun = new ArrayList<>();
        Answer run = work(clientOnlyOf(c), 2, task -> {
            begun.add(task.index());
            task.counter(ON_B).add(1);
        });
        until(a, Moment.BATCH_DECIDED);
        Runnable thawWrites = b.pause();
        assertNoAnswerFor(30 * MILLISECOND, run);
        Runnable thawSet = a.pause();
        thawWrites.run();
        assertNoAnswerFor(30 * MILLISECOND, run);
        assertThat(begun).containsExactly(0, 1);

        thawSet.run();
        assertThat(resultOf(run).isOk()).isTrue();
        assertThat(read("counter", ON_B, "get").value()).isEqualTo(2L);
    }

    @Test
    void vectorsOfTwoLengthsForANewKeyAbortTheSetAndTheRefusedTaskWritesNoMore() {
        List<Answer> runs = new ArrayList<>();
        for (Machine home : List.of(b, c)) {
            runs.add(work(clientOnlyOf(home), 2, task -> {
                task.map(SUM).merge("k", new long[1 + task.index()]);
                task.queue(ON_B).put(1 + task.index());
            }));
        }
        assertThat(runs).allMatch(run -> resultOf(run).status() == Status.ABORTED);
        world.runFor(5 * SECOND);
        assertThat(read("queue", ON_B, "size").value()).isEqualTo(1L);
        assertThat(read("queue", ON_B, "peek").value()).isEqualTo((long) ((Vector) sum()).elements().length);
        assertThat(objectsOnA()).as("the set, the map and the queue").isEqualTo(3);
    }

    @Test
    void aTaskThatARefusedWriteCutShortIsNeverReportedDone() {
        Answer waiter = raw(clientOnlyOf(c), "await", 2);
        List<Answer> runs = new ArrayList<>();
        for (int worker = 0; worker < 2; worker++) {
            runs.add(work(clientOnlyOf(b), 2, task -> {
                task.map(SUM).merge("k", 1);
                task.call("value", ON_B, task.index() == 0 ? "set" : "no-such-method", 1);
                task.queue("ready").put(task.index());
            }));
        }
        assertThat(resultOf(waiter).status()).isEqualTo(Status.ABORTED);
        assertThat(runs).allMatch(run -> resultOf(run).status() == Status.ABORTED);
        world.runFor(5 * SECOND);

        assertThat(sum()).as("both tasks' first writes").isEqualTo(2L);
        assertThat(read("queue", "ready", "size").value()).isIn(0L, 1L);
        assertThat(read("queue", "ready", "peek").value()).isNotEqualTo(1L);
        assertThat(resultOf(raw(clientOnlyOf(c), "await", 2)).status()).isEqualTo(Status.ABORTED);
        assertThat(resultOf(work(clientOnlyOf(c), 2, task -> {})).status()).isEqualTo(Status.ABORTED);
    }

    @Test
    void workersLeaveANodeThatIsCutOffWithTheirAttempts() {
        Answer run = work(clientOf(c), 2, task -> task.map(SUM).merge("k", 1));
        until(a, Moment.WRITES_STAGED);
        network.drop(SimulatedNetwork.around(c));
        within(5 * SECOND, run::isGiven);
        assertThat(sum()).isEqualTo(2L);
    }

    @Test
    void theSetHearsFromEachNodeOnceWhenItsWorkersFinishTogether() {
        List<SimulatedClient> workers = workers(20, this::clientOnlyOf, a, b, c);
        IntStream.range(0, 60).forEach(worker -> claim(workers.get(worker), 60, worker));
        assertAllSucceed(together(() -> IntStream.range(0, 60)
                .mapToObj(worker -> raw(workers.get(worker), "finish", 60, worker, worker, merging(1)))
                .toList()));
        assertThat(sum()).isEqualTo(60L);
        assertThat(timesReached(Moment.BATCH_DECIDED)).as("on three replicas").isBetween(3L, 9L);
    }

    @Test
    void attemptsThatComeFromADeadNodeAreStillGathered() {
        List<SimulatedClient> workers = workers(40, this::clientOnlyOf, b);
        SimulatedClient before = clientOnlyOf(c);
        IntStream.range(0, 40).forEach(worker -> claim(before, 40, worker));
        c.crash();
        assertAllSucceed(together(() -> IntStream.range(0, 40)
                .mapToObj(worker -> raw(workers.get(worker), "finish", 40, worker, worker, merging(1)))
                .toList()));
        world.runFor(SECOND); // The follower applies the batch after its workers have been answered.
        assertThat(timesReached(Moment.BATCH_DECIDED)).as("on two replicas").isBetween(2L, 6L);
    }

    @Test
    void everyWorkerGetsTheFinalTotalWithTheNewsThatAllIsDone() {
        List<Answer> runs = workers(3, this::clientOnlyOf, a, b, c).stream()
                .map(worker -> worker.follow(tasksOf(worker, 20).runThenGetAsync(ON_B, "k", task -> {
                    task.map(ON_B).merge("k", 1);
                    return CompletableFuture.completedFuture(null);
                })))
                .toList();
        runs.forEach(run -> assertReturns(run, 20L));
        assertReturns(raw(clientOf(c), "claim", 20, 0, true, 0, "late", 1000, 1, false, null, ON_B, "k"), List.of(20L));
    }

    @Test
    void aTotalThatIsBulkComesWithTheNewsToo() {
        long[] counts = LongStream.rangeClosed(1, Frames.BULK_BYTES / 2).toArray();
        long[] total = LongStream.of(counts).map(count -> 6 * count).toArray();
        List<Answer> runs = workers(2, this::clientOnlyOf, a, b, c).stream()
                .map(worker -> worker.follow(tasksOf(worker, 6).runThenGetAsync(ON_B, "k", task -> {
                    task.map(ON_B).merge("k", counts);
                    return CompletableFuture.completedFuture(null);
                })))
                .toList();
        runs.forEach(run -> assertReturns(run, total));
        assertReturns(
                raw(clientOf(c), "claim", 6, 0, true, 0, "late", 1000, 1, false, null, ON_B, "k"), List.of(total));
    }

    @Test
    void inASteadyFleetNineTasksInTenStayWithTheirWorkers() {
        Map<Integer, SimulatedClient> lastWorker = new ConcurrentHashMap<>();
        List<SimulatedClient> workers = workers(4, this::clientOnlyOf, a, b, c);
        var dice = world.newDice();
        int[] stayed = {0};
        for (int level = 0; level <= 20; level++) {
            String name = "level-" + level;
            assertAllSucceed(workers.stream()
                    .map(worker -> worker.follow(worker.muster().tasks(name, 24).runAsync(task -> {
                        stayed[0] += worker.equals(lastWorker.put(task.index(), worker)) ? 1 : 0;
                        CompletableFuture<Object> done = new CompletableFuture<>();
                        worker.process().after(dice.nextLong(30, 50) * MILLISECOND, () -> done.complete(task));
                        return done;
                    })))
                    .toList());
        }
        assertThat(stayed[0]).isGreaterThanOrEqualTo(20 * 24 * 9 / 10);
    }

    @Test
    void shortTasksThatBeganUnevenlyAreSoonSharedEvenly() {
        List<SimulatedClient> workers = workers(1, this::clientOnlyOf, b, c);
        List<Integer> doneByFirst = new ArrayList<>();
        for (String level : List.of("uneven", "second", "third")) {
            int[] done = {0};
            assertAllSucceed(workers.stream()
                    .map(worker -> worker.follow(worker.muster().tasks(level, 4).runAsync(task -> {
                        boolean isFirst = worker.equals(workers.getFirst());
                        done[0] += isFirst ? 1 : 0;
                        CompletableFuture<Object> end = new CompletableFuture<>();
                        worker.process()
                                .after(
                                        (isFirst && level.equals("uneven") ? 5 : 60) * MILLISECOND,
                                        () -> end.complete(task));
                        return end;
                    })))
                    .toList());
            doneByFirst.add(done[0]);
        }
        assertThat(doneByFirst).containsExactly(3, 2, 2);
    }

    @Test
    void aWorkerKeepsItsNextTaskWhileItsLastOnesWritesTakeLongerThanItsLease() {
        Consumer<Task> body = task -> IntStream.range(0, task.index() == 0 ? 600 : 1)
                .forEach(write -> task.value(ON_A + write % 2).set(write));
        SimulatedClient first = clientOnlyOf(c);
        Answer run = work(first, tasksOf(first, 2).withMaxAttempts(1), body);
        until(a, Moment.BATCH_DECIDED);
        assertNoAnswerFor(500 * MILLISECOND, run);
        assertAllSucceed(List.of(run, work(clientOnlyOf(b), 2, body)));
    }

    @Test
    void aFinishIsNotToldThatItsClaimWasRefused() {
        SimulatedClient worker = clientOnlyOf(c);
        claim(worker, 2, 0);
        claim(worker, 2, 1);
        Answer finish = raw(worker, "finish", 2, 0, 0, merging(1), false, 0, "w", 60_000, 1, true);
        assertNoAnswerFor(200 * MILLISECOND, finish);
        resultOf(raw(worker, "abort"));
        assertReturns(finish, Vector.of(new long[0]));
        assertThat(sum()).isEqualTo(1L);
    }

    @Test
    void jobsWhoseDigestsBeginAlikeAreToldApart() {
        SimulatedClient worker = clientOf(c);
        assertAllSucceed(List.of(work(worker, tasksOf(worker, 2).forJob("seed=31546"), Task::leave)));

        assertThat(resultOf(work(worker, tasksOf(worker, 2).forJob("seed=56726"), _ -> {}))
                        .status())
                .isEqualTo(Status.FAILED);
        assertAllSucceed(List.of(work(worker, tasksOf(worker, 2).forJob("seed=31546"), _ -> {})));
    }

    private List<Answer> contributeTogether(String set, int count) {
        return workers(count, this::clientOnlyOf, c).stream()
                .map(worker -> work(
                        worker,
                        worker.muster().tasks(set, count),
                        task -> task.allreduce(SUM, 8).contribute(0, new long[] {task.index()})))
                .toList();
    }

    @Test
    void equalRepeatsOfContributionsPassBesideNewOnes() {
        assertAllSucceed(contributeTogether("first", 3));
        assertAllSucceed(contributeTogether("mixed", 8));
        assertAllSucceed(contributeTogether("again", 8));
        assertReturns(
                clientOf(a).follow(clientOf(a).muster().callAsync("allreduce", SUM, "total", 0)),
                Vector.of(new long[] {28}));
    }

    @Test
    void aWriteAfterItsBodyHasReturnedThrowsAndAbortsASetThatWasReportedDone() {
        List<Task> leaked = new ArrayList<>();
        assertAllSucceed(List.of(work(clientOf(c), 1, leaked::add)));

        assertThat(catchThrowable(() -> leaked.getFirst().map(SUM).merge("k", 1)))
                .isInstanceOf(IllegalStateException.class);
        world.runFor(SECOND);
        assertThat(resultOf(raw(clientOnlyOf(c), "await", 1)).status()).isEqualTo(Status.ABORTED);
        assertThat(sum()).isNull();
    }
}
