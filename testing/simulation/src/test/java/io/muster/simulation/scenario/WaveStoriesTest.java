package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Namespace;
import io.muster.client.engine.calls.Operations;
import io.muster.node.Node;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.workload.Restoration;
import io.muster.simulation.workload.SimulatedBackup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@AlsoOnLimitedLinks
class WaveStoriesTest extends WaveStory {
    /** Tasks that have run this long are waited for. */
    private void handOutAndRun(int count) {
        handOut(count);
        world.runFor(20 * SECOND);
    }

    private Answer reserve(SimulatedClient worker, int count, int task, List<byte[]> writes) {
        Answer answer = finish(worker, count, task, writes);
        assertNoAnswerFor(100 * MILLISECOND, answer);
        return answer;
    }

    @Test
    void aPullThatOvertakesTheAnswerToAReservationWaitsForThatBatch() {
        handOutAndRun(3);
        Answer first = reserve(clientOnlyOf(c), 3, 0, mergingWide(1));
        Answer second = finish(clientOnlyOf(c), 3, 1, mergingWide(10));
        var slowAnswer = network.hold(SimulatedNetwork.oneWay(a, c));
        until(a, Moment.TASKS_RESERVED);
        Answer last = finish(clientOnlyOf(b), 3, 2, mergingWide(100));
        world.runFor(80 * MILLISECOND);
        assertThat(timesReached(Moment.WRITES_STAGED)).isZero();

        slowAnswer.heal();
        assertAllSucceed(List.of(first, second, last));
        assertTotals(111);
        assertThat(timesReached(Moment.TASKS_RESERVED)).as("nobody came again").isEqualTo(3 * 3);
    }

    @Test
    void aWorkerBeginsItsNextTaskOnlyOnceItsWaveIsWritten() {
        List<Integer> begun = new ArrayList<>();
        Answer run = work(clientOnlyOf(c), 2, task -> {
            begun.add(task.index());
            List.of(SUM, ON_B).forEach(map -> task.map(map).merge("k", wide(1, LENGTH)));
        });
        until(a, Moment.BATCH_DECIDED);
        Runnable thaw = b.pause();
        assertNoAnswerFor(50 * MILLISECOND, run);
        assertThat(timesReached(Moment.TASKS_RESERVED)).isPositive();
        assertThat(begun).containsExactly(0);

        thaw.run();
        assertAllSucceed(List.of(run));
        assertTotals(2);
    }

    @Test
    void aDuplicateOfAReservedTaskWaitsForItAndSpoilsNoSum() {
        handOutAndRun(3);
        List<Answer> answers = List.of(
                reserve(clientOnlyOf(c), 3, 0, mergingWide(1)),
                reserve(clientOnlyOf(b), 3, 1, mergingWide(10)),
                reserve(clientOnlyOf(b), 3, 0, mergingWide(5000)),
                reserve(clientOnlyOf(a), 3, 1, List.of(Operations.encode("map", SUM, "merge", "other", 1))));
        world.runFor(3 * SECOND);
        assertAllSucceed(List.of(finish(clientOnlyOf(a), 3, 2, mergingWide(100))));
        assertAllSucceed(answers);
        assertTotals(111);
        assertThat(read("map", SUM, "get", "other").value()).isNull();
        assertThat(timesReached(Moment.TASKS_RESERVED)).as("nobody came again").isEqualTo(4 * 3);
    }

    @Test
    void aFrozenDriverThatWakesDuringItsSuccessorsTryCannotCommit() {
        handOutAndRun(2);
        Answer first = reserve(clientOnlyOf(b), 2, 0, mergingWide(1));
        SimulatedClient doomed = clientOnlyOf(c);
        finish(doomed, 2, 1, mergingWide(5000));
        until(a, Moment.WRITES_STAGED);
        Runnable thaw = c.pause();
        doomed.kill();
        world.runFor(1400 * MILLISECOND);
        within(SECOND, () -> timesReached(Moment.WRITES_STAGED) > 2 * 2);
        Runnable thawSuccessor = b.pause();
        thaw.run();
        until(a, Moment.BATCH_DECIDED);
        world.runFor(20 * MILLISECOND);
        thawSuccessor.run();

        assertAllSucceed(List.of(first, finish(clientOnlyOf(a), 2, 1, mergingWide(10))));
        assertTotals(11);
    }

    /** Its last piece is lost, and the next gatherer meets the two keys in another order. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPrimaryThatDiesBetweenTwoPiecesLeavesNothingThatCounts(boolean cDrives) {
        List<byte[]> writes = Stream.of("x", "y")
                .map(key -> Operations.encode("map", ON_B, "merge", key, wide(1, 100_000)))
                .toList();
        handOutAndRun(2);
        network.uplinks().limit(30 << 20);
        List<Answer> answers = List.of(
                reserve(clientOnlyOf(cDrives ? a : c), 2, 0, writes),
                finish(clientOnlyOf(cDrives ? c : a), 2, 1, writes.reversed()));
        until(b, Moment.WRITES_STAGED);
        network.drop(SimulatedNetwork.around(b));
        b.crash();
        assertAllSucceed(answers);
        for (String key : List.of("x", "y")) {
            assertThat(valueOf(clientOnlyOf(a).muster().map(ON_B).getLongsAsync(key)))
                    .containsOnly(2L << 40);
        }
    }

    @Test
    void piecesAreKeptForAsLongAsTheirWaveIsBeingGathered() {
        handOutAndRun(1);
        Answer answer = finish(
                clientOnlyOf(c),
                1,
                0,
                List.of(merging(1).getFirst(), Operations.encode("map", ON_B, "merge", "k", wide(1, 100_000))));
        until(a, Moment.TASKS_RESERVED);
        network.limitBulk(400_000);
        assertAllSucceed(List.of(answer));
        assertThat(timesReached(Moment.BATCH_IN_DOUBT)).isPositive();
        assertThat(sum()).isEqualTo(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWaveDoesNotWaitForATaskWhoseWorkerIsDeadOrIsWaitingForItsWrites(boolean dies) {
        SimulatedClient last = clientOnlyOf(b);
        last.follow(tasksOf(last, 3).withoutDuplicates().runAsync(_ -> new CompletableFuture<>()));
        world.runFor(50 * MILLISECOND);
        for (Machine home : List.of(a, c)) {
            work(
                    clientOnlyOf(home),
                    3,
                    task -> List.of(SUM, ON_B).forEach(map -> task.map(map).merge("k", wide(1, LENGTH))));
        }
        if (dies) {
            last.kill();
        }
        world.runFor(600 * MILLISECOND);
        assertTotals(dies ? 3 : 2);
    }

    @Test
    void aDrainingHomeFreesItsTasksForItsWorkersNextHome() {
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        handOutAndRun(2);
        Answer first = reserve(clientOf(c), 2, 0, mergingWide(1));
        Node leaver = c.running().node();
        assertThat(leaver.pileBytes()).isPositive();
        cluster.operator().drain(c);
        within(5 * SECOND, leaver::isDraining);
        within(200 * MILLISECOND, () -> leaver.pileBytes() == 0);
        // Long before the lease would lapse, it is reserved at another home, or has counted in a batch of its own.
        within(500 * MILLISECOND, () -> pileBytes() > leaver.pileBytes() || timesReached(Moment.WRITES_APPLIED) > 0);
        assertAllSucceed(List.of(first, finish(clientOnlyOf(b), 2, 1, mergingWide(10))));
        assertTotals(11);
    }

    @Test
    void wavesGoOnWhileEveryGroupSplitsAndMoves() {
        network.uplinks().limit(4 << 20);
        List<SimulatedClient> workers = workers(1, this::clientOf, a, b, c);
        List<Machine> newcomers =
                Stream.generate(cluster.operator()::join).limit(3).toList();
        boolean draining = false;
        int levels = 0;
        for (; a.isMember() || b.isMember() || c.isMember(); levels++) {
            String name = "level-" + levels;
            assertAllSucceed(workers.stream()
                    .map(worker -> work(
                            worker,
                            worker.muster().tasks(name, 3),
                            task -> List.of(SUM, ON_B)
                                    .forEach(map -> task.map(map).merge("k", wide(1, LENGTH)))))
                    .toList());
            if (!draining && cluster.operator().isIdle() && newcomers.stream().allMatch(Machine::isMember)) {
                List.of(a, b, c).forEach(cluster.operator()::drain);
                draining = true;
            }
            assertThat(levels).isLessThan(5000);
        }
        assertThat(timesReached(Moment.SPLIT)).isPositive();
        assertTotals(3L * levels);
    }

    @Test
    void countsThatOutgrowTheirTypeOnlyOnTheWayAreRight() {
        handOutAndRun(4);
        List<Answer> answers = new ArrayList<>();
        for (int task = 0; task < 4; task++) {
            int[] counts = new int[5000];
            Arrays.fill(counts, task < 2 ? Integer.MAX_VALUE : 7 - Integer.MAX_VALUE);
            answers.add(finish(
                    clientOnlyOf(task < 2 ? b : c),
                    4,
                    task,
                    List.of(Operations.encode("map", SUM, "merge", "k", counts))));
        }
        assertAllSucceed(answers);
        assertThat((int[]) valueOf(clientOf(a).muster().map(SUM).getAsync("k"))).containsOnly(14);
    }

    @Test
    void vectorsOfTwoLengthsInOneWaveAbortTheSet() {
        handOutAndRun(2);
        reserve(clientOnlyOf(b), 2, 0, mergingWide(1));
        finish(clientOnlyOf(c), 2, 1, List.of(Operations.encode("map", SUM, "merge", "k", wide(1, LENGTH + 1))));
        assertThat(resultOf(raw(clientOf(a), "await", 2)).status()).isEqualTo(Status.ABORTED);
        within(SECOND, () -> pileBytes() == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"abort", "delete", "drop"})
    void homesFreeTheirSumsWhenTheSetEnds(String how) {
        Namespace run = valueOf(clientOf(a).muster().namespaces().createAsync("run", null, 1 << 30));
        SimulatedClient worker = cluster.connect("worker", run);
        worker.follow(worker.muster().tasks(SET, 2).runAsync(_ -> new CompletableFuture<>()));
        world.runFor(SECOND);
        Answer waiting = work(
                worker, worker.muster().tasks(SET, 2), task -> task.map(SUM).merge("k", wide(1, LENGTH)));
        until(a, Moment.TASKS_RESERVED);
        assertThat(pileBytes()).isPositive();
        if (how.equals("drop")) {
            cluster.operator().dropNamespace(run, () -> {});
        } else {
            worker.follow(worker.muster().callAsync("tasks", SET, how));
        }
        assertThat(resultOf(waiting).status())
                .isIn(Status.ABORTED, Status.DELETED, Status.DROPPED, Status.NO_NAMESPACE);
        within(SECOND, () -> pileBytes() == 0);
    }

    @Test
    void aBackupWithReservedTasksIsRestoredAndTheyAreRunAgainWithNoFailure() {
        handOutAndRun(2);
        reserve(clientOnlyOf(c), 2, 0, mergingWide(5000));
        SimulatedBackup backup = new SimulatedBackup(cluster, world.newDice());
        Cluster restored = new Cluster(world, new Setup(3).groups(1, 3));
        Restoration restoration = new Restoration(restored, backup);
        restoration.finish();
        within(MINUTE, restoration::isFinished);

        SimulatedClient worker = restored.connect("worker", null);
        resultOf(raw(worker, "release", 1));
        assertAllSucceed(List.of(work(
                worker,
                tasksOf(worker, 2).withMaxAttempts(1),
                task -> task.map(SUM).merge("k", wide(1, LENGTH)))));
        assertThat(valueOf(worker.muster().map(SUM).getLongsAsync("k"))).containsOnly(2L << 40);
    }
}
