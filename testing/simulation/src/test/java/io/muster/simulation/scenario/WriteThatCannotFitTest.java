package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.client.Task;
import io.muster.protocol.SparseDoubles;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task's merge is committed, but its key has since been given a value that leaves no room for it. */
class WriteThatCannotFitTest extends TaskStory {
    private static final int LENGTH = 200_000;
    private static final String FILLER = ON_A + "filler";

    private final Namespace stuck = namespace("stuck", 1_900_000);
    private final Namespace other = namespace("other", 1 << 20);

    @Override
    Setup setup() {
        return super.setup().stateBytes(6 << 20);
    }

    @BeforeEach
    void commitAMergeThatCannotFit() {
        SparseDoubles term = new SparseDoubles(
                LENGTH,
                IntStream.range(0, 100).map(i -> i * LENGTH / 100).toArray(),
                new Random(2).doubles(100).toArray());
        Answer run = runAfterAShortage(stuck, 1_950_000, task -> task.map(SUM).merge("k", term));
        until(a, Moment.WRITES_STAGED);
        Runnable thaw = c.pause();
        valueOf(clientIn(stuck, a)
                .muster()
                .map(SUM)
                .setAsync("k", new Random(1).doubles(LENGTH).toArray()));
        fill(clientIn(other, a), 2);
        fill(clientOnlyOf(a), 5);
        thaw.run();
        assertNoAnswerFor(3 * SECOND, run);
    }

    @Test
    void otherBatchesGoOn() {
        assertIsSoonDone(run(stuck, "other", task -> task.map(SUM).set("other", "text")));
    }

    @Test
    @ExpectedToFail(
            value = "the merge could then be refused, though its task has counted",
            withExceptions = AssertionError.class)
    void evenOneThatGivesItsKeyAnotherShape() {
        assertIsSoonDone(run(stuck, "other", task -> task.map(SUM).set("k", "text")));
    }

    @Test
    @ExpectedToFail(
            value = "its home cannot tell it from a slow write, so it leads the room queue for 30 s",
            withExceptions = AssertionError.class)
    void evenOneThatWasShortOfRoom() {
        assertIsSoonDone(
                runAfterAShortage(other, 120_000, task -> task.counter(ON_B).add(1)));
    }

    /** The filler takes the namespace over its quota while the task first tries to finish. */
    private Answer runAfterAShortage(Namespace space, int fillerBytes, Consumer<Task> body) {
        Muster filler = clientIn(space, a).muster();
        SimulatedClient worker = clientIn(space, c);
        CompletableFuture<Void> end = new CompletableFuture<>();
        Answer run = worker.follow(worker.muster().tasks(SET, 1).runAsync(task -> {
            body.accept(task);
            return end;
        }));
        world.runFor(SECOND);
        valueOf(filler.value(FILLER).setAsync(new byte[fillerBytes]));
        world.runFor(SECOND);
        worker.process().after(0, () -> end.complete(null));
        assertNoAnswerFor(SECOND, run);
        valueOf(filler.callAsync("value", FILLER, "delete"));
        return run;
    }

    private Namespace namespace(String name, long quota) {
        return valueOf(clientOf(a).muster().namespaces().createAsync(name, null, quota));
    }

    private void fill(SimulatedClient client, int values) {
        IntStream.range(0, values)
                .forEach(i -> valueOf(client.muster().value(FILLER + i).setAsync(new byte[500_000])));
    }

    private Answer run(Namespace space, String set, Consumer<Task> body) {
        SimulatedClient worker = clientIn(space, b);
        return work(worker, worker.muster().tasks(set, 1), body);
    }

    private void assertIsSoonDone(Answer run) {
        world.runFor(10 * SECOND);
        assertThat(run.isGiven()).isTrue();
        assertAllSucceed(List.of(run));
    }

    private SimulatedClient clientIn(Namespace space, Machine home) {
        return cluster.connect(
                "client", cluster.builder().addresses(home.address()).pinned().namespace(space), null);
    }
}
