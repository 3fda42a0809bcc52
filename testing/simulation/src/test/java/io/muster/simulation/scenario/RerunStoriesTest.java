package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ChainBrokenException;
import io.muster.client.Muster;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faithful reruns that meet what their first runs let go of. */
class RerunStoriesTest extends TaskStory {
    private static final byte[] STATE = {1};

    @Test
    void aRunWhoseTwinHasTakenOverUnnoticedGetsThatOnesItem() {
        Stream.of("x", "y")
                .forEach(item -> valueOf(clientOf(c).muster().queue(ON_A).putAsync(item)));
        SimulatedClient late = clientNamed("ada", c);
        SimulatedClient ahead = clientNamed("ada", c);
        Stream.of(late, ahead).forEach(run -> valueOf(run.muster().counter(ON_B).getAsync()));
        valueOf(ahead.muster().queue(ON_A).takeAsync());

        assertThat(valueOf(late.muster().queue(ON_A).takeAsync())).isEqualTo("x");
        assertThat(valueOf(clientOf(c).muster().queue(ON_A).pollAsync(Duration.ofSeconds(1))))
                .isEqualTo("y");
    }

    @Test
    void aRerunPassesASetThatItsFirstRunDeleted() {
        for (int run = 0; run < 2; run++) {
            SimulatedClient ada = clientNamed("ada", c);
            assertReturns(work(ada, 2, task -> task.counter(ON_B).add(1)), null);
            assertThat(valueOf(ada.muster().callAsync("tasks", SET, "delete"))).isEqualTo(true);
        }
    }

    @Test
    void aCheckpointThatWasRepeatedDoesNotSupersedeTheEqualOneAfterAResume() {
        SimulatedClient first = clientNamed("ada", c);
        valueOf(first.muster().counter(ON_B).getAsync());
        SimulatedClient rerun = clientNamed("ada", c);
        assertReturns(rerun.follow(rerun.muster().resumeAsync().thenApply(state -> state.isPresent())), false);
        valueOf(rerun.muster().counter(ON_B).getAsync());

        stallAnswersToStores(first);
        for (int attempt = 0; attempt < 3; attempt++) {
            var saved = first.muster().withDeadline(Duration.ofMillis(100)).checkpointAsync(STATE);
            assertThat(resultOf(first.follow(saved)).status()).isEqualTo(Status.NO_ANSWER);
            world.runFor(SECOND);
        }

        assertReturns(first.follow(first.muster().resumeAsync().thenApply(state -> state.isPresent())), true);
        assertReturns(rerun.follow(rerun.muster().checkpointAsync(STATE)), null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"steps", "loops", "takes"})
    void aSlowRunCannotReplaceALaterCheckpointHoweverOftenItSaves(String work) {
        SimulatedClient ahead = clientNamed("ada", c);
        SimulatedClient behind = clientNamed("ada", c);
        IntStream.range(0, 8).forEach(tree -> grow(ahead, work, tree));
        valueOf(ahead.muster().checkpointAsync(new byte[] {8}));

        for (int tree = 0; tree < 4; tree++) {
            grow(behind, work, tree);
            assertThat(save(behind, tree)).isEqualTo(Status.SUPERSEDED);
        }
        assertThat(valueOf(behind.muster().resumeAsync())).contains(new byte[] {8});
        assertThat(save(behind, 9)).isEqualTo(Status.OK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"steps", "loops", "takes"})
    void norCanOneThatHadSavedBeforeItWasOvertaken(String work) {
        SimulatedClient ahead = clientNamed("ada", c);
        SimulatedClient behind = clientNamed("ada", c);
        for (int tree = 0; tree < 3; tree++) {
            grow(behind, work, tree);
            assertThat(save(behind, tree)).isEqualTo(Status.OK);
        }
        assertThat(valueOf(ahead.muster().resumeAsync())).contains(new byte[] {2});
        IntStream.range(3, 8).forEach(tree -> grow(ahead, work, tree));
        assertThat(save(ahead, 8)).isEqualTo(Status.OK);
        grow(behind, work, 3);

        assertThat(List.of(save(behind, 3), save(behind, 3), save(behind, 3))).containsOnly(Status.SUPERSEDED);
        assertThat(valueOf(behind.muster().resumeAsync())).contains(new byte[] {8});
    }

    @ParameterizedTest
    @ValueSource(strings = {"steps", "loops", "takes"})
    void norCanOneWhoseOtherThreadIsFurtherOn(String work) {
        SimulatedClient ahead = clientNamed("ada", c);
        SimulatedClient late = clientNamed("ada", c);
        for (int tree = 0; tree < 3; tree++) {
            grow(ahead, work, tree);
            assertThat(save(ahead, tree)).isEqualTo(Status.OK);
        }
        IntStream.range(0, 8).forEach(tree -> grow(late, work, tree));

        assertThat(save(late, 0)).isEqualTo(Status.SUPERSEDED);

        grow(ahead, work, 3);
        assertThat(save(ahead, 3)).isEqualTo(Status.OK);
        assertThat(valueOf(late.muster().resumeAsync())).contains(new byte[] {3});
    }

    @Test
    void norCanOneThatMakesNoCalls() {
        SimulatedClient slow = clientNamed("ada", c);
        assertThat(save(clientNamed("ada", c), 80)).isEqualTo(Status.OK);

        assertThat(List.of(save(slow, 10), save(slow, 20), save(slow, 30))).containsOnly(Status.SUPERSEDED);

        assertThat(valueOf(slow.muster().resumeAsync())).contains(new byte[] {80});
    }

    @Test
    void aCheckpointReplacesItsRunsOwnWhoseAnswerWasLost() {
        SimulatedClient ada = clientNamed("ada", c);
        valueOf(ada.muster().resumeAsync());
        stallAnswersToStores(ada);
        for (byte state = 1; state <= 2; state++) {
            var saved = ada.muster().withDeadline(Duration.ofMillis(100)).checkpointAsync(new byte[] {state});
            assertThat(resultOf(ada.follow(saved)).status()).isEqualTo(Status.NO_ANSWER);
            world.runFor(SECOND);
        }
        assertThat(valueOf(clientNamed("ada", c).muster().resumeAsync())).contains(new byte[] {1});

        assertThat(save(ada, 3)).isEqualTo(Status.OK);

        assertThat(valueOf(ada.muster().resumeAsync())).contains(new byte[] {3});
    }

    private Status save(SimulatedClient run, int state) {
        return resultOf(run.follow(run.muster().checkpointAsync(new byte[] {(byte) state})))
                .status();
    }

    private static void stallAnswersToStores(SimulatedClient saver) {
        saver.afterSending(frame -> {
            if (new String(frame, ISO_8859_1).contains(TurnCalls.STORE)) {
                saver.openSockets().forEach(socket -> socket.stallReplies(150 * MILLISECOND));
            }
        });
    }

    private void grow(SimulatedClient run, String work, int tree) {
        Muster step = run.muster().step("tree-" + tree);
        switch (work) {
            case "steps" -> valueOf(step.counter(ON_B).incrementAndGetAsync());
            case "loops" -> valueOf(run.muster().tasks(SET + tree, 1).runAsync(_ -> completedFuture(null)));
            default -> {
                valueOf(clientOf(c).muster().queue(ON_A).putAsync(tree));
                valueOf(step.queue(ON_A).takeAsync());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "before during",
                "during before after",
                "after during+saves resumes",
                "during before+saves resumes"
            })
    void aStepMayComeBesideALoopInOneRunAndOutsideItInAnother(String runs) {
        for (String run : runs.split(" ", -1)) {
            assertThat(callAfterStepAndLoop(run).number()).as(run).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"never, before", "never, after", "before, never"})
    void butNoRunMayAddOrSkipOneOutsideIt(String first, String second) {
        long original = callAfterStepAndLoop(first).number();

        assertThat(callAfterStepAndLoop(second).status()).isEqualTo(Status.DIVERGED);
        assertThat(callAfterStepAndLoop(first + "+saves").number()).isEqualTo(original);
        assertThat(callAfterStepAndLoop("resumes").number()).isEqualTo(original);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateTwinCannotReplaceALaterCheckpointWhereverItsStepFell(boolean isInside) {
        SimulatedClient ahead = runPastStepAndLoop(!isInside);
        SimulatedClient late = runPastStepAndLoop(isInside);
        valueOf(ahead.muster().checkpointAsync(STATE));
        valueOf(ahead.muster().checkpointAsync(new byte[] {2}));

        var saved = late.follow(late.muster().checkpointAsync(STATE));

        assertThat(resultOf(saved).status()).isEqualTo(Status.SUPERSEDED);
        assertThat(valueOf(late.muster().resumeAsync())).contains(new byte[] {2});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateTwinMaySaveTheCheckpointFromWhichARerunWentOn(boolean isInside) {
        valueOf(runPastStepAndLoop(!isInside).muster().checkpointAsync(STATE));
        SimulatedClient late = runPastStepAndLoop(isInside);
        assertThat(callAfterStepAndLoop("resumes").number()).isEqualTo(2);

        assertReturns(late.follow(late.muster().checkpointAsync(STATE)), null);

        assertReturns(late.follow(late.muster().counter(ON_B).incrementAndGetAsync()), 2);
        assertThat(callAfterStepAndLoop("resumes").number()).isEqualTo(2);
    }

    @Test
    void aStepMayComeWhileATakeWaitsInOneRunAndAfterItInAnother() {
        for (boolean waits : new boolean[] {true, false}) {
            SimulatedClient ada = clientNamed("ada", c);
            var item = ada.muster().queue(ON_A).takeAsync();
            world.runFor(SECOND);
            assertThat(item.isDone()).isNotEqualTo(waits);
            grow(ada, "steps", 0);
            valueOf(clientOf(c).muster().queue(ON_A).putAsync(waits));
            assertThat(valueOf(item)).isEqualTo(true);

            assertReturns(ada.follow(ada.muster().counter(ON_B).incrementAndGetAsync()), 2);
        }
    }

    private SimulatedClient runPastStepAndLoop(boolean isInside) {
        SimulatedClient ada = clientNamed("ada", c);
        if (!isInside) {
            grow(ada, "steps", 0);
        }
        var loop = work(ada, 2, _ -> {});
        if (isInside) {
            grow(ada, "steps", 0);
        }
        assertReturns(loop, null);
        return ada;
    }

    private ModelResult callAfterStepAndLoop(String run) {
        SimulatedClient ada = clientNamed("ada", c);
        Consumer<String> stepIf = time -> {
            if (run.startsWith(time)) {
                grow(ada, "steps", 0);
            }
        };
        if (run.equals("resumes")) {
            valueOf(ada.muster().resumeAsync());
        } else {
            stepIf.accept("before");
            var loop = work(ada, 2, _ -> {});
            stepIf.accept("during");
            assertReturns(loop, null);
            stepIf.accept("after");
        }
        if (run.endsWith("+saves")) {
            valueOf(ada.muster().checkpointAsync(STATE));
        }
        return resultOf(ada.follow(ada.muster().counter(ON_B).incrementAndGetAsync()));
    }

    @Test
    void aRepeatOfWhatMayHaveHappenedIsNeverSaidNotToHave() {
        SimulatedClient saver = clientNamed("ada", c);
        SimulatedClient chooser = clientNamed("bob", c);
        Supplier<CompletableFuture<?>> save =
                () -> saver.muster().withDeadline(Duration.ofMillis(100)).checkpointAsync(STATE);
        Supplier<CompletableFuture<?>> add = () -> chooser.muster()
                .withDeadline(Duration.ofMillis(100))
                .withSequence(2)
                .counter(ON_B)
                .incrementAndGetAsync();
        valueOf(saver.muster().resumeAsync());
        valueOf(chooser.muster().withSequence(1).counter(ON_B).getAsync());
        List<ClientSocket> sockets = Stream.of(saver, chooser)
                .flatMap(each -> each.openSockets().stream())
                .toList();

        stallAnswersToStores(saver);
        chooser.openSockets().forEach(socket -> socket.stallReplies(150 * MILLISECOND));
        List<CompletableFuture<?>> tries = new ArrayList<>(List.of(save.get(), add.get()));
        world.runFor(120 * MILLISECOND);
        cluster.members().forEach(Machine::crash);
        sockets.forEach(ClientSocket::sever);
        world.runFor(SECOND);
        tries.add(save.get());
        world.runFor(SECOND);
        saver.muster().close();
        chooser.muster().close();
        tries.addAll(List.of(save.get(), add.get()));
        cluster.members().forEach(Machine::start);

        assertThat(tries)
                .allSatisfy(each -> assertThat(each.exceptionNow()).isInstanceOf(OutcomeUnknownException.class));
        assertThat(valueOf(clientNamed("ada", c).muster().resumeAsync())).contains(STATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachWaitOfAChainHasItsWholeLimitAndNoMoreThroughReconnections(boolean isRerun) {
        if (isRerun) {
            valueOf(clientNamed("ada", c).muster().counter(ON_B).getAsync());
        }
        SimulatedClient ada =
                cluster.connect("ada", cluster.builder().clientName("ada").deadline(Duration.ofSeconds(5)), null);
        valueOf(ada.muster().counter(ON_B).getAsync());
        var chain = ada.muster().withWaitLimit(Duration.ofSeconds(10)).chainAsync(next -> {
            var _ = next.awaitAsync("value", "data", "await");
            return next.awaitAsync("value", "model", "await");
        });

        for (int second = 0; second < 17; second++) {
            if (second == 8) {
                valueOf(clientOf(c).muster().callAsync("value", "data", "set", 1));
            }
            world.runFor(SECOND);
            ada.openSockets().forEach(ClientSocket::sever);
        }
        assertThat(chain).isNotDone();
        world.runFor(2500 * MILLISECOND);

        assertThat(chain.exceptionNow())
                .isInstanceOfSatisfying(
                        ChainBrokenException.class,
                        broken -> assertThat(broken.status()).isEqualTo(Status.WAIT_LIMIT));
    }
}
