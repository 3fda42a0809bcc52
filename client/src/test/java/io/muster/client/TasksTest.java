package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.client.engine.calls.Operations;
import io.muster.client.net.SocketEnvironment;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TasksTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = threeNodes().clientName("ada").build(cluster);

    /** Is given task 2. */
    private CompletableFuture<Void> run(Consumer<Task> work) {
        CompletableFuture<Void> run = ada.tasks("t", 3).runAsync(task -> {
            work.accept(task);
            return completedFuture(task);
        });
        cluster.next().answer(new long[] {2});
        return run;
    }

    private List<Received> sent(int calls) {
        List<Received> received = Stream.generate(cluster::next).limit(calls).toList();
        cluster.assertNothingSent();
        return received;
    }

    @Test
    void anAttemptGoesInOneCallWithTheNextClaim() {
        CompletableFuture<Void> run = run(task -> {
            task.map("m").merge("b", 1);
            task.counter("c").add(1);
        });
        Received finish = sent(1).get(0);
        List<Object> arguments = argumentsOf(finish);
        assertThat(arguments.get(2)).isEqualTo(2L);
        assertThat((List<?>) arguments.get(3))
                .map(write -> (byte[]) write)
                .containsExactly(
                        Operations.encode("map", "m", "merge", "b", 1), Operations.encode("counter", "c", "add", 1));
        assertThat(arguments.subList(4, 11)).containsExactly(true, 0L, "ada", 10_000L, 1L, true, null);
        finish.answer(new long[0]);
        Received claim = cluster.next();
        assertThat(claim.call().operation()).startsWith("tasks t claim");
        claim.answer(null);
        assertThat(run).isCompleted();
    }

    @Test
    void aTaskToAnnounceBeginsOnlyOnceTheSetHasAnsweredAndNotIfItHasEnded() {
        List<Integer> begun = new ArrayList<>();
        CompletableFuture<Void> run =
                ada.tasks("t", 3).inBatchesOf(3).runAsync(task -> completedFuture(begun.add(task.index())));
        answer("claim", new long[] {TaskCalls.toAnnounce(0), 1, TaskCalls.toAnnounce(2)});
        Received announcement = sent(1).get(0);
        assertThat(announcement.call().operation()).startsWith("tasks t renew");
        assertThat(argumentsOf(announcement).get(1)).isEqualTo(new long[] {0, 1, 2});
        assertThat(begun).isEmpty();

        announcement.answer(true);
        answer("finish", new long[0]);
        answer("finish", new long[0]);
        sent(1).get(0).refuse(Status.ABORTED);
        assertThat(begun).containsExactly(0, 1);
        assertThat(run).isCompletedExceptionally();
    }

    @Test
    void noTaskBeginsAfterTheLimitHoweverLongItsAnnouncementTakes() {
        List<Integer> begun = new ArrayList<>();
        var run = ada.tasks("t", 3)
                .leavingAfter(Duration.ofMillis(500))
                .runAsync(task -> completedFuture(begun.add(task.index())));
        answer("claim", new long[] {TaskCalls.toAnnounce(0)});
        Received announcement = cluster.next();
        cluster.run(600);
        announcement.answer(true);

        answer("release", 1L);
        assertThat(begun).isEmpty();
        assertThat(run).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"hands back, release", "throws, finish-all fail", "is cancelled, finish-all release"})
    void aClientThatClosesRightAfterARunHandsInAllThatItsWorkerHeld(String ending, String calls) {
        CompletableFuture<Void> run = ada.tasks("t", 3)
                .inBatchesOf(3)
                .overlapping()
                .runAsync(task -> {
                    if (task.index() == 1 && ending.equals("hands back")) {
                        task.handBack();
                    } else if (task.index() == 1) {
                        return ending.equals("throws")
                                ? CompletableFuture.failedFuture(new IllegalStateException())
                                : new CompletableFuture<>();
                    }
                    return completedFuture(task);
                });
        answer("claim", new long[] {0, 1, 2, TaskCalls.MAY_FINISH_TOGETHER});
        if (ending.equals("hands back")) {
            answer("finish-all", new long[0]);
        }
        run.cancel(false);
        ada.close();
        cluster.takeAll();
        cluster.connections.get(0).breakOff();
        cluster.run(100);

        List<Received> again = cluster.takeAll();
        assertThat(again).map(call -> call.call().view().method().toString()).containsExactly(calls.split(" ", -1));
    }

    @Test
    void aTaskThatIsHandedBackInAnOutageGoesBackHoweverLongThatLasts() {
        run(task -> {
            cluster.down.addAll(cluster.listed);
            cluster.connections.get(0).breakOff();
            task.handBack();
        });
        cluster.run(60_000);
        cluster.down.clear();
        cluster.run(5000);

        assertThat(cluster.takeAll()).anyMatch(sent -> sent.call().operation().startsWith("tasks t release"));
    }

    @Test
    void aTinyTasksLentArrayMayBeFilledAgainByTheNext() {
        long[] buffer = new long[512];
        ada.withLentArrays().tasks("t", 2).inBatchesOf(2).overlapping().runAsync(task -> {
            Arrays.fill(buffer, Long.MAX_VALUE - task.index());
            task.map("m").merge("k", buffer);
            return completedFuture(task);
        });
        answer("claim", new long[] {0, 1, TaskCalls.MAY_FINISH_TOGETHER});

        Arrays.fill(buffer, Long.MAX_VALUE);
        assertThat(argumentsOf(cluster.next()).get(3))
                .asInstanceOf(InstanceOfAssertFactories.LIST)
                .containsExactly(Operations.encode("map", "m", "merge", "k", buffer));
    }

    @Test
    void aWorkerThatWasBeatenAsksWhatIsLeftOfItsBatch() {
        List<Integer> begun = new ArrayList<>();
        CompletableFuture<Void> run =
                ada.tasks("t", 4).inBatchesOf(4).runAsync(task -> completedFuture(begun.add(task.index())));
        cluster.next().answer(new long[] {0, 1, 2, 3});
        cluster.next().answer(true);
        Received claim = cluster.next();
        assertThat(claim.call().operation()).startsWith("tasks t claim");
        claim.answer(new long[] {3});
        cluster.next().answer(null);
        assertThat(run).isCompleted();
        assertThat(begun).containsExactly(0, 3);
    }

    @Test
    void workThatThrowsWritesNothingAndReportsItsError() {
        List<Task> leaked = new ArrayList<>();
        CompletableFuture<Void> run = run(task -> {
            task.counter("c").add(1);
            leaked.add(task);
            throw new ArithmeticException("by zero");
        });

        assertThat(sent(1).get(0).call().operation())
                .startsWith("tasks t fail")
                .contains("2, java.lang.ArithmeticException: by zero, ");
        assertThatThrownBy(run::join).hasCauseInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> leaked.get(0).counter("c").add(1)).hasMessageContaining("had ended");
        cluster.assertNothingSent();
    }

    @Test
    void aFailureIsReportedWithoutTheTokenThatItQuotes() {
        String token = "0123456789abcdef".repeat(4);
        run(task -> {
            throw new IllegalStateException("MUSTER_TOKEN=" + token);
        });

        assertThat(new String(sent(1).get(0).call().view().bytes(), StandardCharsets.ISO_8859_1))
                .contains("MUSTER_TOKEN=012345*")
                .doesNotContain(token);
    }

    @Test
    void aWriteAfterTheWorkHasReturnedAbortsTheSetThoughItsClientIsClosed() {
        List<Task> leaked = new ArrayList<>();
        run(leaked::add);
        sent(1).get(0).answer(null);
        ada.close();

        assertThatThrownBy(() -> leaked.get(0).counter("c").add(1)).hasMessageContaining("was lost");
        Received abort = sent(1).get(0);
        assertThat(abort.call().operation())
                .startsWith("tasks t abort [task 2 wrote to c")
                .endsWith("true]");
        abort.answer(0);
        assertThat(cluster.connections).allMatch(connection -> connection.closed);
    }

    @Test
    void aWorkerThatHasLostAWriteFailsThoughItsSetEndsBeforeTheAbort() {
        List<Task> leaked = new ArrayList<>();
        CompletableFuture<Void> run = run(leaked::add);
        Received finish = sent(1).get(0);
        assertThatThrownBy(() -> leaked.get(0).counter("c").add(1)).hasMessageContaining("was lost");
        finish.answer(null);

        assertThatThrownBy(run::join).hasMessageContaining("was lost");
    }

    @Test
    void aStageThatEndsWithAnotherFutureFailsTheAttempt() {
        CompletableFuture<Void> run = ada.tasks("t", 3).runAsync(task -> completedFuture(new CompletableFuture<>()));
        cluster.next().answer(new long[] {2});
        assertThat(sent(1).get(0).call().operation()).startsWith("tasks t fail");
        assertThatThrownBy(run::join).hasMessageContaining("thenCompose");
    }

    @Test
    void aWorkerAsksForTheTasksOfItsLastSet() {
        run(task -> {});
        sent(1).get(0).answer(null);
        ada.tasks("next", 3).runAsync(CompletableFuture::completedFuture);
        assertThat(argumentsOf(cluster.next()).get(8)).isEqualTo(new long[] {2});
    }

    @Test
    void clonesOfASnapshotClaimAsDifferentWorkers() {
        List<Object> workers = new ArrayList<>();
        for (int clone = 0; clone < 2; clone++) {
            ScriptedCluster restored = new ScriptedCluster(); // Its seeded generator is the same in both.
            restored.nonces = new SocketEnvironment(List.of(), null)::nonce;
            threeNodes().build(restored).tasks("t", 3).runAsync(CompletableFuture::completedFuture);
            workers.add(argumentsOf(restored.next()).get(1));
        }
        assertThat(workers).doesNotHaveDuplicates();
    }

    private static List<Object> argumentsOf(Received received) {
        CallView call = received.call().view();
        List<Object> arguments = new ArrayList<>();
        for (ByteReader in = call.arguments(); in.hasMore(); ) {
            arguments.add(Values.read(in));
        }
        return arguments;
    }

    @Test
    void duringALoopANamedClientsReadsAreUnrecordedAndItsChangesNeedKeys() {
        ada.tasks("t", 3).runAsync(task -> new CompletableFuture<>());
        cluster.next().answer(new long[] {2});

        ada.value("weights").getAsync();
        ada.callAsync("tally", "votes", "total");
        ada.value("weights").awaitAsync();
        ada.step("log-2").counter("log").incrementAndGetAsync();
        assertThatThrownBy(ada.counter("log").incrementAndGetAsync()::join)
                .hasMessageContainingAll("counter log add", "write through the task", "step key");
        assertThatThrownBy(ada.chainAsync(next -> next.counter("log").getAsync())::join)
                .hasMessageContaining("cannot make a chain");
        assertThatThrownBy(ada.resumeAsync()::join).hasMessageContaining("loop over tasks");
        assertThat(sent(4))
                .map(each -> each.call().identity())
                .containsExactly("unrecorded", "unrecorded", "id1#2", "ada/log-2");
    }

    @Test
    void aWorkerThatFreezesInMidCommitGoesOn() {
        CompletableFuture<Void> run = run(Task::leave);
        sent(1);
        cluster.freeze(60_000);
        cluster.run(100);
        assertThat(run).isNotDone();
    }

    /** A lease of under a second rests after a late renewal, so its second round is longer. */
    @ParameterizedTest
    @CsvSource({"1200, 1600, 1600", "300, 400, 1000"})
    void aSlowClusterHasOneRenewalAtATimeOnEachOfTwoConnections(int leaseMillis, int firstMillis, int secondMillis) {
        ada.tasks("t", 3).withLease(Duration.ofMillis(leaseMillis)).runAsync(task -> new CompletableFuture<>());
        Received claim = cluster.next();
        claim.answer(new long[] {2});
        for (int roundMillis : List.of(firstMillis, secondMillis)) {
            cluster.run(roundMillis);
            List<Received> renewals = sent(2);
            assertThat(renewals).allMatch(renew -> renew.call().operation().startsWith("tasks t renew"));
            assertThat(renewals.get(0).connection()).isSameAs(claim.connection());
            assertThat(renewals.get(1).connection()).isNotSameAs(claim.connection());
            renewals.forEach(renew -> renew.answer(true));
        }
    }

    @Test
    void theRenewalAfterALateOneGoesOnBothConnectionsAtOnce() {
        ada.tasks("t", 3).withLease(Duration.ofMillis(1500)).runAsync(task -> new CompletableFuture<>());
        cluster.next().answer(new long[] {2});
        cluster.run(2100);
        sent(2).forEach(renew -> renew.answer(true));

        cluster.run(500);
        List<Received> both = sent(2);
        assertThat(both.get(0).connection()).isNotSameAs(both.get(1).connection());

        both.forEach(renew -> renew.answer(true));
        cluster.run(500);
        assertThat(cluster.takeAll()).hasSize(1);
    }

    @Test
    void unansweredRenewalsOfAShortLeaseOpenOneConnectionASecond() {
        ada.tasks("t", 3).withLease(Duration.ofMillis(30)).runAsync(task -> new CompletableFuture<>());
        cluster.next().answer(new long[] {2});
        int before = cluster.connections.size();
        cluster.run(1500);
        assertThat(cluster.connections).hasSize(before + 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 50})
    void aShortLeaseInASlowClusterIsNotRenewedAsFastAsItCanBe(int answerMillis) {
        ada.tasks("t", 3).withLease(Duration.ofMillis(30)).runAsync(task -> new CompletableFuture<>());
        Received claim = cluster.next();
        claim.answer(new long[] {2});
        List<Received> renewals = new ArrayList<>();
        List<Received> later = new ArrayList<>();
        for (int millis = 0; millis < 2000; millis += answerMillis) {
            cluster.run(answerMillis);
            List<Received> due = cluster.takeAll();
            due.forEach(renew -> renew.answer(true));
            renewals.addAll(due);
            if (millis >= 500) {
                later.addAll(due);
            }
        }
        assertThat(renewals)
                .filteredOn(renew -> answerMillis > 30 || !renew.connection().equals(claim.connection()))
                .hasSizeBetween(1, 6)
                .anyMatch(later::contains);
    }

    @Test
    void aWorkerWhoseLeaseHasEndedRenewsAgainWhileItsFinishClaims() {
        CompletableFuture<Object> body = new CompletableFuture<>();
        ada.tasks("t", 4).withLease(Duration.ofMillis(300)).runAsync(task -> body);
        cluster.next().answer(new long[] {0});
        cluster.run(110);
        cluster.next().answer(false);
        body.complete(0);
        assertThat(cluster.next().call().operation()).startsWith("tasks t finish");
        cluster.run(100);
        assertThat(sent(1).get(0).call().operation()).startsWith("tasks t renew");
    }

    @Test
    void aWorkerWhoseLeaseHasEndedClaimsBeforeItsNextTask() {
        CompletableFuture<Object> body = new CompletableFuture<>();
        ada.tasks("t", 4).inBatchesOf(4).withLease(Duration.ofMillis(300)).runAsync(task -> body);
        cluster.next().answer(new long[] {0, 1, 2, 3});
        cluster.run(110);
        cluster.next().answer(false);
        body.complete(0);
        cluster.next().answer(new long[0]);
        assertThat(cluster.next().call().operation()).startsWith("tasks t claim");
    }

    @Test
    void aWorkerTakesUpALeaseBeforeEachUploadAndStopsOnceTheTaskIsWon() {
        run(task -> {
            task.counter("c").add(1);
            task.value("large").set(new byte[8 << 20]);
        });
        answer("hold", 7);
        answer("part", true);
        answer("part", false);
        answer("hold", 8);
        answer("part", true);
        answer("part", true);
        answer("finish", false);
        answer("hold", false);
        answer("claim", null);
    }

    @Test
    void noRoomIsAnUnknownOutcomeOnceAnEarlierUploadMayCount() {
        CompletableFuture<Void> run = run(task -> task.value("large").set(new byte[8 << 20]));
        answer("hold", 7);
        answer("part", true);
        answer("finish", TaskCalls.MAY_COUNT);
        cluster.next().refuse(Status.FULL);
        assertThatThrownBy(run::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    }

    private void answer(String method, Object result) {
        Received call = sent(1).get(0);
        assertThat(call.call().view().method().toString()).isEqualTo(method);
        call.answer(result);
    }

    @Test
    void aWorkerIsNotRefusedForAQueueThatOthersHaveFilled() {
        Muster small = threeNodes().maxQueuedBytes(1000).build(cluster);
        CompletableFuture<Void> run = small.tasks("t", 1).runAsync(task -> {
            small.value("large").setAsync(new byte[10_000]);
            return completedFuture(task);
        });
        cluster.next().answer(new long[] {0});
        assertThat(run).isNotDone();
        sent(2).get(1).answer(null);
        assertThat(run).isCompleted();
    }

    @Test
    void aWaitIsRefusedButNotAnOwnTypesMethodOfTheSameName() {
        CompletableFuture<Task> begun = new CompletableFuture<>();
        ada.tasks("t", 3).runAsync(given -> {
            begun.complete(given);
            return new CompletableFuture<>();
        });
        cluster.next().answer(new long[] {2});
        Task task = assertThat(begun).isDone().actual().join();
        assertThatThrownBy(() -> task.call("queue", "q", "take")).hasMessageContaining("cannot wait");
        task.call("basket", "b", "take");
        assertThat(task.finish()).hasSize(1);
    }

    @Test
    void theCallAfterALoopTellsHowItEndedButNotWhichStepsItMade() {
        run(task -> ada.step("log-2").counter("log").incrementAndGetAsync());
        List<Received> stepAndFinish = sent(2);
        stepAndFinish.get(0).answer(1);
        stepAndFinish.get(1).answer(null);
        ada.counter("sum").getAsync();
        Received keys = sent(1).get(0);
        assertThat(keys.call().view().kind()).isEqualTo(CallHeader.STEP);
        keys.answer(Values.read(keys.call().view().arguments())); // It is the first to record its keys.
        assertThat(contextOfSentCall()).isEqualTo(TurnCalls.keyOfFinishedTasks("t"));

        run(Task::leave);
        sent(1).get(0).answer(new long[0]);
        assertThat(contextOfNextCall()).isZero();

        ada.tasks("t", 3).runAsync(CompletableFuture::completedFuture);
        cluster.next().refuse(Status.ABORTED);
        assertThat(contextOfNextCall()).isEqualTo(TurnCalls.keyOfAbortedTasks("t"));
    }

    @Test
    void aNamedWorkerTakesASetThatWasDoneAndThenDeletedForDone() {
        var loop = ada.tasks("t", 3).runAsync(CompletableFuture::completedFuture);
        cluster.next().refuse(Status.DELETED, TaskCalls.DONE_AND_DELETED);
        assertThat(loop).isCompleted();
        assertThat(contextOfNextCall()).isEqualTo(TurnCalls.keyOfFinishedTasks("t"));
    }

    private long contextOfNextCall() {
        ada.counter("sum").getAsync();
        return contextOfSentCall();
    }

    private long contextOfSentCall() {
        Received read = sent(1).get(0);
        read.answer(0);
        assertThat(read.call().view().kind()).isEqualTo(CallHeader.NUMBERED);
        return read.call().view().context();
    }
}
