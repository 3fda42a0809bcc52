package io.muster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskSetTest {
    private static final int LEASE_MILLIS = 1000;
    private static final long[] RECEIPTS = {0, 5, 9};

    private final FakeHost tasks = new FakeHost(TaskSet.TYPE);
    private int count = 1;
    private int batchSize = 1;
    private int maxAttempts;
    private boolean duplicates = true;
    private boolean proven;
    private long[] hint;
    private long desk;
    private long lastBatch = 100;

    private static long id(String worker) {
        return worker.hashCode();
    }

    private Reply tryClaim(String worker) {
        return tasks.send(
                "grant", count, id(worker), duplicates, maxAttempts, worker, LEASE_MILLIS, batchSize, proven, hint);
    }

    private long[] grantTo(String worker) {
        long[] grants = (long[]) tryClaim(worker).value();
        return Arrays.copyOfRange(grants, 2, grants.length);
    }

    /** As a worker that hears the answer, and is about to begin. */
    private long[] claim(String worker) {
        long[] grant = grantTo(worker);
        if (grant.length > 0 && TaskCalls.isToAnnounce(grant[0])) {
            renew(worker, TaskCalls.tasksIn(grant));
        }
        return TaskCalls.tasksIn(grant);
    }

    private boolean commits(long batch, long... numbers) {
        return (Boolean) ((List<?>) tasks.call("decide", count, batch, numbers, RECEIPTS, desk)).get(0);
    }

    private void complete(long... numbers) {
        assertThat(commits(++lastBatch, numbers)).isTrue();
        tasks.call("applied", lastBatch);
    }

    private Object renew(String worker, long... held) {
        return tasks.call("renew", id(worker), held);
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            tasks.advance(1);
        }
        tasks.reload();
    }

    private Object status(String field) {
        return ((Map<?, ?>) tasks.call("status")).get(field);
    }

    @Test
    void aSetIsDoneOnlyWhenItsWritesHaveBeenAppliedAndThenLeavesATombstone() {
        count = 3;
        batchSize = 2;
        Reply driver = tasks.send("await", 3);
        assertThat(claim("ada")).containsExactly(0, 1);
        assertThat(claim("bob")).containsExactly(2);
        Reply node = tasks.send("watch", 3, 1);
        tasks.assertRefused(Status.FAILED, "there are 3 tasks, not 4", "await", 4);
        complete(0, 2);
        assertThat(commits(1, 1)).isTrue();
        assertThat(driver.isWaiting()).isTrue();

        assertThat(tasks.call("applied", 1)).isEqualTo(true);
        assertThat(driver.value()).isNull();
        assertThat(node.value()).isNull();
        assertThat(tryClaim("late").value()).isNull();
        assertThat(tasks.object.bytes()).isLessThan(760);
    }

    /** The batch has one task, and a piece with that ticket in common with one other batch. */
    private Reply tie(long batch, long task, long ticket) {
        Reply reply = tasks.send("decide", count, batch, new long[] {task}, RECEIPTS, batch, new long[] {5, ticket, 2});
        tasks.reload();
        return reply;
    }

    private static Object committed(Reply decision) {
        return ((List<?>) decision.value()).get(0);
    }

    @Test
    void batchesThatShareAPieceCommitTogether() {
        count = batchSize = 2;
        claim("ada");
        Reply first = tie(1, 0, 9);
        assertThat(first.isWaiting()).isTrue();
        assertThat(List.of(tie(2, 1, 9), first))
                .allMatch(reply -> committed(reply).equals(true));
        assertThat(status("writing")).isEqualTo(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 800})
    void aBatchWaitsForTheOthersAsLongAsItsTasksTook(int millis) {
        count = batchSize = 2;
        claim("ada");
        pass(millis);
        Reply first = tie(1, 0, 9);
        pass(millis - 1);
        assertThat(first.isWaiting()).isTrue();
        pass(1);
        assertThat(committed(first)).isEqualTo(false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"another copy", "same task", "won", "given up"})
    void batchesThatShareAPieceAreRefusedTogether(String flaw) {
        count = batchSize = 3;
        claim("ada");
        Reply first = tie(1, 0, 9);
        if (flaw.equals("won")) {
            complete(0);
        } else if (flaw.equals("given up")) {
            assertThat(tasks.call("settle", 1, id("nobody"))).isEqualTo(false);
        }
        Reply second = tie(2, flaw.equals("same task") ? 0 : 1, flaw.equals("another copy") ? 10 : 9);
        pass(1000);

        assertThat(List.of(first, second)).allMatch(reply -> committed(reply).equals(false));
        assertThat(tasks.call("settle", 2, id("ada"))).isEqualTo(false);
        assertThat(status("writing")).isEqualTo(0L);
    }

    @Test
    void aBatchIsDecidedOnceAndWhole() {
        count = batchSize = 3;
        claim("ada");
        tasks.assertRefused(Status.BAD_ARGUMENT, "each once", "decide", 3, 1, new long[] {1, 1}, RECEIPTS, 0);
        assertThat(commits(1, 0)).isTrue();
        tasks.reload();
        assertThat(commits(1, 0)).as("a retry").isTrue();
        assertThat(((List<?>) tasks.call("decide", 3, 2, new long[] {1, 0}, RECEIPTS, 0)).toArray())
                .containsExactly(false, 0L, new long[] {0}, new long[0]);
        assertThat(commits(3, 1)).isTrue();
    }

    @Test
    void aTrickleOfRivalsHasALargeBatchRefusedOnlyOnce() {
        count = batchSize = 100;
        claim("fleet");
        complete(0);
        desk = 1;
        assertThat(commits(1, LongStream.range(0, 100).toArray())).isFalse();
        pass(500);
        desk = 2;
        assertThat(commits(2, 1)).isFalse();
        desk = 1;
        complete(LongStream.range(1, 98).toArray());
        desk = 2;
        complete(99);
    }

    @Test
    void aRivalThatHadToGiveWayStaysRefusedButItsNextBatchNeedNotWaitForADeadNode() {
        count = batchSize = 100;
        claim("fleet");
        complete(0);
        commits(1, LongStream.range(0, 100).toArray());
        desk = 2;
        assertThat(commits(2, 1)).isFalse();
        pass(1100);
        assertThat(commits(2, 1)).as("its writes have been discarded").isFalse();
        complete(1);
    }

    @Test
    void aBatchThatWasGivenUpIsNeverCommitted() {
        claim("ada");
        assertThat(tasks.call("settle", 1, id("ada"))).as("its worker lives").isEqualTo(true);
        pass(LEASE_MILLIS);
        assertThat(tasks.call("settle", 1, id("ada"))).isEqualTo(false);
        tasks.reload();
        assertThat(commits(1, 0)).isFalse();
        assertThat(commits(2, 0)).isTrue();
        assertThat(tasks.call("settle", 2, id("ada"))).isEqualTo(true);
    }

    @Test
    void aCommittedBatchIsStillAppliedAfterAnAbortButARefusedWriteAborts() {
        count = batchSize = 2;
        claim("ada");
        Reply driver = tasks.send("await", 2);
        commits(1, 0);
        commits(2, 1);
        tasks.call("applied", 1, "too long");
        assertThat(driver.status()).isEqualTo(Status.ABORTED);
        assertThat(((TaskSet) tasks.object).overdue(1000))
                .map(TaskSet.Committed::batch)
                .containsExactly(2L);
        assertThat(tasks.call("applied", 2)).isEqualTo(false);
        tasks.assertRefused(Status.ABORTED, "too long", "await", 2);
        assertThat(tasks.object.bytes()).isLessThan(760);
    }

    @Test
    void aClaimThatComesAgainGetsTheSameTasks() {
        count = 5;
        assertThat(claim("ada")).isEqualTo(claim("ada"));
        assertThat(renew("ada", 4)).as("a task that it has not heard of").isEqualTo(false);
    }

    @Test
    void aLapsedTaskGoesToAnotherWorkerAloneAndCountsUnlessItsHolderComesBack() {
        count = batchSize = 3;
        claim("ada");
        Reply node = tasks.send("watch", 3, 5);
        pass(900);
        assertThat(renew("ada", 0)).isEqualTo(true);
        pass(900);
        assertThat(node.isWaiting()).isTrue();
        pass(100);
        assertThat(node.value()).isEqualTo(3L);
        assertThat(((List<?>) status("outstanding")).get(0))
                .isEqualTo(Map.of(
                        "task",
                        0L,
                        "state",
                        "lapsed",
                        "holders",
                        List.of("ada"),
                        "attempts",
                        1L,
                        "failures",
                        1L,
                        "millis",
                        1900L,
                        "error",
                        "its worker ada died or went silent"));
        assertThat(claim("bob")).containsExactly(1, 2);
        assertThat(claim("cyd")).containsExactly(0);
        assertThat(renew("ada", 0)).isEqualTo(true);
        assertThat(status("lapsed")).isEqualTo(0L);
    }

    @Test
    void aTaskThatKillsItsWorkersAbortsTheSetWhenItWouldGoOutOnceMore() {
        Reply driver = tasks.send("await", 1);
        assertThat(claim("unannounced")).containsExactly(0);
        pass(LEASE_MILLIS);
        for (int worker = 0; worker < 10; worker++) {
            assertThat(claim("w" + worker)).containsExactly(0);
            pass(LEASE_MILLIS);
        }
        assertThat(driver.isWaiting()).isTrue();
        assertThat(claim("next")).isEmpty();
        assertThat(driver.message()).contains("task 0 failed 10 times", "w9 died");
    }

    @Test
    void aWorkerThatDiesIsNotBlamedForTheTaskBehindTheOneThatItWasAt() {
        count = batchSize = 2;
        maxAttempts = 1;
        claim("ada");
        complete(0);
        assertThat(renew("ada", 0, 1)).isEqualTo(true);
        pass(LEASE_MILLIS);
        assertThat(status("lapsed")).isEqualTo(1L);
        assertThat((List<?>) tasks.call("failures")).isEmpty();
        assertThat(claim("bob")).containsExactly(1);

        pass(LEASE_MILLIS);
        assertThat(claim("cyd")).isEmpty();
        assertThat(status("aborted")).isEqualTo("task 1 failed once: its worker bob died or went silent");
        assertThat(((Map<?, ?>) ((List<?>) tasks.call("failures")).get(0)).get("holder"))
                .isEqualTo("bob");
    }

    @Test
    void onlyLaterHoldersAnnounceATaskUnlessTheSetAllowsFewAttempts() {
        count = 2;
        assertThat(grantTo("ada")).containsExactly(0);
        assertThat(grantTo("bob")).containsExactly(1);
        pass(LEASE_MILLIS);
        assertThat(grantTo("cyd")).containsExactly(TaskCalls.toAnnounce(0));
        assertThat(grantTo("bob")).containsExactly(1);
        maxAttempts = 9;
        assertThat(grantTo("bob")).containsExactly(TaskCalls.toAnnounce(1));
    }

    @Test
    void aLeaseOfVersion6CountsAsFailedThoughItsWorkerNeverRenewedIt() {
        maxAttempts = 1;
        tasks.rules = LogRules.VERSION_6;
        assertThat(grantTo("ada")).containsExactly(0);
        tasks.rules = LogRules.CURRENT;
        pass(LEASE_MILLIS);
        assertThat(claim("bob")).isEmpty();
        assertThat(status("aborted")).isEqualTo("task 0 failed once: its worker ada died or went silent");
    }

    @Test
    void aClaimThatHaltsTheSetHalfwayLeavesNothingThatASnapshotLacks() {
        count = batchSize = 2;
        maxAttempts = 1;
        claim("ada");
        pass(LEASE_MILLIS);
        assertThat(claim("bob")).isEmpty();

        Object outstanding = status("outstanding");
        tasks.reload();
        assertThat(outstanding).isEqualTo(status("outstanding"));
        assertThat(tasks.call("reopen")).isEqualTo(true);
        assertThat(claim("bob")).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aFailedTaskIsRetriedElsewhereAfterAPauseUntilTheLimit() {
        maxAttempts = 2;
        Reply driver = tasks.send("await", 1);
        claim("ada");
        tasks.call("fail", id("ada"), 0, "first");
        assertThat(claim("bob")).isEmpty();
        pass(60);
        assertThat(claim("ada")).isEmpty();
        assertThat(claim("bob")).containsExactly(0);
        tasks.call("fail", id("bob"), 0, "second");
        assertThat(driver.message()).isEqualTo("task 0 failed 2 times, the last time: second");
    }

    @Test
    void aBrokenWorkerThatKeepsRestartingLeavesAttemptsForTheBusyOnes() {
        count = 2;
        duplicates = false;
        claim("busy");
        for (int life = 0; life < 100; life++) {
            if (claim("broken" + life).length > 0) {
                tasks.call("fail", id("broken" + life), 1, "no disk");
            }
            pass(200);
            renew("busy", 0);
        }
        pass(LEASE_MILLIS - 1);
        complete(0);
        proven = true;
        assertThat(claim("busy")).containsExactly(1);
    }

    @Test
    void idleWorkersDuplicateALateTaskEverMoreSlowly() {
        count = 2;
        claim("stuck0");
        claim("quick");
        pass(100);
        complete(1);
        int holders = 1;
        for (int wait : new int[] {50, 150, 600, 2400}) {
            for (int left = wait / 10; left > 0; left--) {
                assertThat(claim("idle")).isEmpty();
                pass(10);
                LongStream.range(0, holders).forEach(holder -> renew("stuck" + holder, 0));
            }
            assertThat(claim("stuck" + holders++)).containsExactly(0);
        }
    }

    @Test
    void aTaskIsNotLateWhileOthersOfItsAgeAreFinishing() {
        count = batchSize = 400;
        claim("fleet");
        for (int task = 0; task < 399; task++) {
            tasks.advance(1);
            complete(task);
        }
        pass(30);
        assertThat(claim("idle")).isEmpty();
        pass(70);
        assertThat(claim("idle")).containsExactly(399);
    }

    @Test
    void aStuckHolderIsDuplicatedThoughNoTaskHasFinished() {
        claim("stuck");
        for (int renewal = 0; renewal < 6; renewal++) {
            assertThat(claim("bob")).isEmpty();
            pass(LEASE_MILLIS / 2);
            renew("stuck", 0);
        }
        assertThat(claim("bob")).containsExactly(0);
    }

    @Test
    void nothingIsDuplicatedOnceAWorkerHasForbiddenIt() {
        count = 2;
        duplicates = false;
        claim("slow");
        duplicates = true;
        complete(claim("quick"));
        pass(900);
        assertThat(claim("quick")).isEmpty();
    }

    @Test
    void deadIdleWorkersArePassedOverQuickly() {
        claim("ada");
        tasks.call("release", id("ada"));
        for (long woken = 1; woken < 1000; woken *= 2) {
            Reply node = tasks.send("watch", 1, 1000);
            pass(50);
            assertThat(node.value()).isEqualTo(woken);
        }
    }

    @Test
    void aWorkerGetsTheTasksThatItAsksForAndOthersOnlyAfterAGrace() {
        count = 3;
        hint = new long[] {7, 2};
        assertThat(claim("ada")).containsExactly(2);
        assertThat(claim("bob")).isEmpty();
        Reply node = tasks.send("watch", 3, 1);
        pass(99);
        assertThat(node.isWaiting()).isTrue();
        hint = new long[] {0};
        assertThat(claim("cyd")).containsExactly(0);
        pass(1);
        assertThat(node.value()).isEqualTo(1L);
        assertThat(claim("bob")).containsExactly(1);
    }

    @Test
    void aWorkerTakesATaskAtOnceOnlyFromOneThatHasTwoMore() {
        count = 6;
        hint = new long[] {0, 1, 2};
        assertThat(claim("ada")).containsExactly(0);
        hint = new long[] {5};
        assertThat(claim("cyd")).containsExactly(5);
        batchSize = 2;
        hint = new long[] {3, 4};
        assertThat(claim("bob")).containsExactly(3, 4);
        complete(3, 4, 5);
        tasks.reload();

        proven = true;
        hint = new long[0];
        assertThat(claim("bob")).isEmpty();
        assertThat(claim("cyd")).containsExactly(2);
        complete(2);
        assertThat(claim("cyd")).isEmpty();
    }

    @Test
    void aWorkerThatHadNoTaskGetsOneThatWouldWaitBehindAnothers() {
        count = 3;
        hint = new long[0];
        assertThat(claim("idle")).isEmpty();
        Reply node = tasks.send("watch", 3, 1);
        hint = new long[] {1, 2};
        assertThat(claim("ada")).containsExactly(1);
        pass(1);
        assertThat(node.value()).isEqualTo(1L);
        hint = new long[0];
        assertThat(claim("idle")).containsExactly(2);
    }

    @Test
    void nothingIsLateWhileAttemptsKeepComingIn() {
        count = batchSize = 1000;
        claim("fleet");
        complete(LongStream.range(0, 500).toArray());
        for (int task = 500; task < 510; task++) {
            pass(200);
            renew("fleet", task);
            assertThat(claim("idle")).isEmpty();
            complete(task);
        }
    }

    @Test
    void leasesKeepTheirLengthOnAnotherClock() {
        claim("ada");
        tasks.object.shiftTimes(500);
        pass(LEASE_MILLIS);
        assertThat(claim("bob")).isEmpty();
        pass(500);
        assertThat(claim("bob")).containsExactly(0);
    }

    @Test
    void aSetFromAnOldLogIsDoneIfItWasFinishedAndCannotGoOnIfWritesWereCutOff() {
        count = 2;
        tasks.call("join", 2, 77, true, "ada", LEASE_MILLIS, 1);
        tasks.call("commit", 77, 1);
        tasks.call("finish", 77, 1);
        tasks.call("finish", 77, 1);
        tasks.call("commit", 77, 0);
        FakeHost unfinished = new FakeHost(TaskSet.TYPE);
        tasks.parts().forEach(part -> unfinished.object.restore(new ByteReader(part)));
        unfinished.call("grant", 2);
        unfinished.assertRefused(Status.ABORTED, "before the cluster was upgraded", "watch", 2, 1);

        tasks.call("finish", 77, 0, "ada", LEASE_MILLIS, 1);
        assertThat(tryClaim("late").value()).isNull();
    }

    @Test
    void unusedPiecesAreKeptOnlyUntilTheirWorkersTaskIsWon() {
        count = batchSize = 2;
        claim("ada");
        assertThat(tasks.call("settle", 7, id("ada"))).isEqualTo(true);
        tasks.reload();
        assertThat(tasks.call("settle", 7, id("ada"))).isEqualTo(true);
        complete(0);
        assertThat(tasks.call("settle", 7, id("ada"))).isEqualTo(false);
        assertThat(commits(7, 1)).isFalse();
    }

    @Test
    void aWorkerCanHoldAnOpenTaskThatItHadLost() {
        count = batchSize = 2;
        claim("ada");
        pass(LEASE_MILLIS + 50);
        complete(0);
        assertThat(renew("ada", 1)).as("it may yet win it").isEqualTo(true);
        assertThat(renew("ada", 0, 1)).as("but has no lease").isEqualTo(false);
        assertThat(renew("ada", 0)).as("a task that is done").isEqualTo(false);
        assertThat(tasks.call("hold", id("ada"), 0, "ada", LEASE_MILLIS)).isEqualTo(false);
        assertThat(tasks.call("hold", id("ada"), 1, "ada", LEASE_MILLIS)).isEqualTo(true);
        tasks.reload();
        assertThat(renew("ada", 0, 1)).isEqualTo(true);
    }

    @Test
    void inALogOfVersion5OnlyItsHolderCanRenewAnOpenTask() {
        tasks.rules = LogRules.VERSION_5;
        claim("ada");
        assertThat(renew("ada", 0)).isEqualTo(true);
        assertThat(renew("bob", 0)).isEqualTo(false);
    }
}
