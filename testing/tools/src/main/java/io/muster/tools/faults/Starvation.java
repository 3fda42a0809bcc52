package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.OPERATIONS;
import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.Turnstile;
import io.muster.faults.load.Turnstiles;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A flood of calls to a deployed type, through a failover, a restart and a new version, on one core that spinning processes
 * share. No call has to end by any time, but answers must keep coming.
 */
final class Starvation {
    private static final int SPINNERS = 4;
    private static final int CALLS = 20_000;
    private static final Duration NO_DEADLINE = Duration.ofDays(1);

    private Starvation() {}

    static void play(Trial trial) throws IOException {
        // The nodes, their JVMs for deployed code and the spinners inherit this.
        Processes.confineToLastCore(ProcessHandle.current().pid());
        restartAll(trial);
        List<Process> spinners = new ArrayList<>();
        try {
            for (int i = 0; i < SPINNERS; i++) {
                spinners.add(Processes.start(List.of("sh", "-c", "while kill -0 $PPID; do :; done")));
            }
            flood(trial);
            trial.expect(
                    OPERATIONS, "the spinners ran throughout", spinners.stream().allMatch(Process::isAlive));
        } finally {
            spinners.forEach(Process::destroy);
        }
    }

    private static void flood(Trial trial) throws IOException {
        Path jar = Turnstiles.writeJar(trial.rig.folder().resolve("turnstile.jar"));
        UserTypeFaults.deploy(trial, jar);
        RecordingCaller caller = trial.recorder.caller("caller", false, client -> client.deadline(NO_DEADLINE));
        RecordingCaller taker = trial.recorder
                .caller("taker", false, client -> client.clientName("taker").deadline(NO_DEADLINE))
                .inSteps();
        ModelRequest addToBusy = Turnstiles.toEach("busy", "add").getFirst();
        ModelRequest addToParked = Turnstiles.toEach("parked", "add").getFirst();
        awaitSteadily(trial, send(caller, addToParked, 1));
        CompletableFuture<Exchange> waiter =
                taker.send(Turnstiles.toEach("parked", "take").getFirst().withWaitLimit(NO_DEADLINE.toMillis()));

        NodeMachine primary = trial.primaryOf(addToBusy.name());
        List<CompletableFuture<Exchange>> adds = new ArrayList<>(send(caller, addToBusy, CALLS / 2));
        awaitSteadily(trial, adds.subList(0, CALLS / 4));
        primary.kill();
        adds.addAll(send(caller, addToBusy, CALLS / 2));
        awaitSteadily(trial, adds);

        restartAll(trial);
        awaitSteadily(trial, send(caller, addToBusy, 1));
        UserTypeFaults.deploy(trial, jar);
        trial.expect("P2", "a blocking method waits for its guard", !waiter.isDone());
        awaitSteadily(trial, send(caller, addToParked, Turnstile.PERIOD - 1));
        awaitSteadily(trial, List.of(waiter));
    }

    private static List<CompletableFuture<Exchange>> send(RecordingCaller caller, ModelRequest request, int times) {
        return Stream.generate(() -> caller.send(request)).limit(times).toList();
    }

    private static void awaitSteadily(Trial trial, List<CompletableFuture<Exchange>> calls) {
        while (answered(calls) < calls.size()) {
            long before = answered(calls);
            long began = trial.recorder.now();
            trial.await(PROGRESS, "answers keep coming", () -> answered(calls) > Math.min(before, calls.size() - 1));
            trial.figure("most ms without an answer", trial.millisSince(began));
        }
        trial.expect(
                PROGRESS,
                "every call succeeds",
                calls.stream().allMatch(call -> call.join().isOk()));
    }

    private static long answered(List<CompletableFuture<Exchange>> calls) {
        return calls.stream().filter(CompletableFuture::isDone).count();
    }

    private static void restartAll(Trial trial) throws IOException {
        for (NodeMachine machine : trial.rig.machines()) {
            machine.stop();
        }
        trial.rig.start(trial.rig.machines());
        trial.awaitHealthy();
    }
}
