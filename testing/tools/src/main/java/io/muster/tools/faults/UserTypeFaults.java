package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.OPERATIONS;
import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.Callers;
import io.muster.faults.load.Paced;
import io.muster.faults.load.Turnstile;
import io.muster.faults.load.Turnstiles;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.check.Exchange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A deployed type under load, while its groups fail over, split, move, restart and get new code. */
final class UserTypeFaults {
    private UserTypeFaults() {}

    static void play(Trial trial) throws IOException, InterruptedException {
        Path jar = Turnstiles.writeJar(trial.rig.folder().resolve("turnstile.jar"));
        deploy(trial, jar);
        RecordingCaller patient = trial.recorder.caller("patient");
        addToParked(patient);
        List<CompletableFuture<Exchange>> parked = Turnstiles.toEach("parked", "take").stream()
                .map(taker(trial, "patient-taker")::send)
                .toList();
        underLoad(trial);

        ProcessFaults.killHotPrimaries(trial);
        NodeMachine paused = trial.hotPrimary();
        paused.pause();
        deploy(trial, jar);
        paused.resume();
        growAndDrain(trial, paused);
        trial.finishLoads();

        trial.expect(
                "P2", "a blocking method waits for its guard", parked.stream().noneMatch(CompletableFuture::isDone));
        for (int count = 1; count < Turnstile.PERIOD; count++) {
            addToParked(patient);
        }
        trial.await(
                PROGRESS,
                "waits outlive every fault",
                () -> parked.stream()
                        .allMatch(wait -> wait.isDone() && wait.join().isOk()));
        trial.note(
                "P2 P3",
                "every call succeeds, and a blocking one only when its guard holds",
                trial.recorder.exchanges().stream()
                        .filter(call -> !call.isOk()
                                || (call.request().isWait() && call.result().number() % Turnstile.PERIOD != 1))
                        .map(Exchange::toString)
                        .toList());
        trial.expect(
                OPERATIONS,
                "the type is ready everywhere, and not fenced off",
                trial.rig.operate("types").output().contains("version 2\tready"));
    }

    /** Loads are finished last first, so the adds go on until every take has had its turn. */
    private static void underLoad(Trial trial) {
        List<RecordingCaller> callers = Callers.connect(24, number -> trial.recorder.caller("caller-" + number));
        List<RecordingCaller> takers = Callers.connect(24, number -> taker(trial, "taker-" + number));
        double rate = trial.size.mixedRate();
        trial.under(new Paced(callers, Turnstiles.toEach("busy", "add"), rate, trial.dice.split()));
        trial.under(new Paced(callers, Turnstiles.toEach("busy", "get"), rate / 4, trial.dice.split()));
        trial.under(new Paced(takers, Turnstiles.toEach("busy", "take"), rate / 5, trial.dice.split()));
    }

    /** A wait that changes its object needs a named client. */
    private static RecordingCaller taker(Trial trial, String name) {
        return trial.recorder
                .caller(name, false, client -> client.clientName(name))
                .inSteps();
    }

    private static void growAndDrain(Trial trial, NodeMachine leaver) throws IOException, InterruptedException {
        trial.awaitHealthy();
        int groups = trial.rig.view().orElseThrow().map().groups().size();
        trial.rig.start(Stream.generate(trial.rig::addMachine).limit(4).toList());
        for (int i = 0; i < trial.size.repeats(); i++) {
            MembershipChanges.killOneOf(trial, trial.rig.machines());
        }
        trial.awaitView(
                OPERATIONS,
                "groups split and move",
                view -> MembershipChanges.usesAll(view, trial.rig.machines())
                        && view.map().groups().size() > groups);
        leaver.mayExit();
        trial.expect(OPERATIONS, "`drain` removes a node", MembershipChanges.drain(trial.rig, leaver, false));
        leaver.kill();
        List<NodeMachine> rest = trial.rig.othersThan(leaver);
        for (NodeMachine machine : rest) {
            machine.kill();
        }
        trial.rig.start(rest);
        trial.awaitHealthy();
    }

    static void deploy(Trial trial, Path jar) throws IOException {
        trial.expect(
                OPERATIONS,
                "`deploy` succeeds, also through a failover",
                trial.rig.operate("deploy", jar.toString()).status() == 0);
    }

    private static void addToParked(RecordingCaller caller) {
        Turnstiles.toEach("parked", "add").forEach(caller::call);
    }
}
