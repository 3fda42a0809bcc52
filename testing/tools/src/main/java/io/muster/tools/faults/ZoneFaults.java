package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.Paced;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.check.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A whole zone of several nodes is cut off, frozen or killed. Its nodes still hear each other, which a lone node never does. */
final class ZoneFaults {
    private ZoneFaults() {}

    static void play(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        for (int i = 0; i < trial.size.repeats(); i++) {
            cutOff(trial, trial.rig.zoneOf(trial.hotPrimary()));

            List<NodeMachine> zone = trial.rig.zoneOf(trial.dice.pick(trial.rig.machines()));
            for (NodeMachine machine : zone) {
                machine.pause();
            }
            trial.awaitService("with a zone frozen");
            for (NodeMachine machine : zone) {
                machine.kill();
            }
            trial.awaitService("with a zone dead");
            trial.rig.start(zone);
            trial.awaitHealthy();
        }
    }

    private static void cutOff(Trial trial, List<NodeMachine> zone) throws InterruptedException {
        List<RecordingCaller> residents = zone.stream()
                .map(home -> trial.recorder.caller(
                        "at " + home,
                        false,
                        client -> client.addresses(home.address()).preferGivenAddresses()))
                .toList();
        residents.forEach(resident -> resident.muster().ready().join());
        trial.rig.isolate(zone);
        List<CompletableFuture<Exchange>> calls = residents.stream()
                .flatMap(resident -> Paced.spreadOverTallies().stream().map(resident::send))
                .toList();
        trial.await(
                PROGRESS,
                "the clients of a zone that is cut off are served elsewhere",
                () -> calls.stream()
                        .allMatch(call -> call.isDone() && call.join().isOk()));
        trial.linger(1000);
        trial.rig.heal();
        residents.forEach(RecordingCaller::close);
        trial.awaitHealthy();
    }
}
