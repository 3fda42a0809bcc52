package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TasksTest {
    private static final long ID = 0xAB;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = threeNodes().clientName("ada").build(cluster);

    /** Is given task 2, under lease 5. */
    private CompletableFuture<Void> run(Consumer<Task> work) {
        CompletableFuture<Void> run = ada.tasks("t", 3).runAsync(task -> {
            work.accept(task);
            return completedFuture(task);
        });
        cluster.next().answer(new long[] {ID, 5, 2});
        return run;
    }

    private List<Received> sent(int calls) {
        List<Received> received = Stream.generate(cluster::next).limit(calls).toList();
        cluster.assertNothingSent();
        return received;
    }

    @Test
    void writesGoInTheirOwnOrderUnderTheNumbersOfWhatTheyTouch() {
        run(task -> {
            task.map("z").merge("only", 1);
            task.map("m").merge("b", 1);
            task.map("m").merge("a", 1, SharedMap.Merge.MAX);
        });
        List<Received> chain = sent(5);

        assertThat(chain.get(0).call().operation())
                .matches("tasks t commit ..*m, merge, 2:\\w{32}, m, merge, 1:\\w{32}, z, merge, 0:\\w{32}]]");
        assertThat(chain.subList(1, 4))
                .map(each -> each.call().identity() + (each.call().besideNext() ? "+" : ""))
                .containsExactly("$tasks/ab/t#131075+", "$tasks/ab/t#131074", "$tasks/ab/t#131073");
    }

    @Test
    void anAttemptThatLosesClaimsAnother() {
        CompletableFuture<Void> run = run(task -> task.counter("c").add(1));
        sent(3).get(0).refuse(Status.FAILED);
        Received claim = cluster.next();
        assertThat(claim.call().operation()).isEqualTo("tasks t claim [171, ada, 10000, 1]");
        claim.answer(null);
        assertThat(run).isCompleted();
    }

    @Test
    void workThatThrowsWritesNothingAndGivesItsTaskBack() {
        List<Task> leaked = new ArrayList<>();
        CompletableFuture<Void> run = run(task -> {
            task.counter("c").add(1);
            leaked.add(task);
            throw new ArithmeticException();
        });

        assertThat(sent(1).get(0).call().operation()).startsWith("tasks t release");
        assertThatThrownBy(run::join).hasCauseInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> leaked.get(0).counter("c").add(1)).hasMessageContaining("has ended");
    }

    @Test
    void onlyTheChangesOfATaskAndItsCallbacksLeaveProgramOrder() {
        ada.tasks("t", 3)
                .runAsync(task -> ada.counter("task")
                        .addAndGetAsync(1)
                        .thenCompose(sum -> ada.counter("callback").addAndGetAsync(1)));
        cluster.next().answer(new long[] {ID, 5, 2});
        Received own = cluster.next();
        ada.counter("other")
                .addAndGetAsync(1)
                .thenRun(() -> ada.counter("other").addAndGetAsync(1));
        Received other = cluster.next();
        own.answer(1);
        Received ownCallback = cluster.next();
        other.answer(1);

        assertThat(List.of(own, ownCallback, other, cluster.next()))
                .map(each -> each.call().view().kind() == CallHeader.GENERATED)
                .containsExactly(true, true, false, false);
        ada.value("weights").getAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("unrecorded");
    }

    @Test
    void aWorkerThatFreezesInMidCommitGoesOn() {
        CompletableFuture<Void> run = run(Task::leave);
        sent(2);
        cluster.freeze(60_000);
        cluster.run(100);
        assertThat(run).isNotDone();
    }

    @Test
    void aSlowClusterHasOneRenewalAtATime() {
        ada.tasks("t", 3).withLease(Duration.ofMillis(30)).runAsync(task -> new CompletableFuture<>());
        cluster.next().answer(new long[] {ID, 5, 2});
        for (int renewal = 0; renewal < 2; renewal++) {
            cluster.run(100);
            Received renew = sent(1).get(0);
            assertThat(renew.call().operation()).startsWith("tasks t renew");
            renew.answer(1);
        }
    }

    @Test
    void aWaitIsRefusedButNotAnOwnTypesMethodOfTheSameName() {
        Task task = new Task(0);
        assertThatThrownBy(() -> task.call("queue", "q", "take")).hasMessageContaining("cannot wait");
        task.call("basket", "b", "take");
        assertThat(task.end().calls()).hasSize(1);
    }

    @Test
    void aNamedClientsCallsForATaskAreNotReplayedNorItsReadsAfterTheLoopTakenForThoseBefore() {
        ada.counter("sum").getAsync();
        Received before = cluster.next();
        before.answer(0);
        CompletableFuture<Void> run = run(task -> ada.value("weights").getAsync());
        assertThat(cluster.next().call().identity()).isEqualTo("unrecorded");
        run.thenRun(() -> ada.counter("sum").getAsync());
        sent(2).get(0).refuse(Status.SUPERSEDED);

        var after = cluster.next().call().view().position();
        assertThat(after.repeat()).isEqualTo(1);
        assertThat(after.anchor()).isNotEqualTo(before.call().view().position().anchor());
    }
}
