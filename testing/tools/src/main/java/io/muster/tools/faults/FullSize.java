package io.muster.tools.faults;

import io.muster.faults.load.Callers;
import io.muster.faults.load.Crowd;
import io.muster.faults.load.Loads;
import io.muster.faults.load.Paced;
import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.Shape;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Scripts with the whole fleet: thousands of workers, each with its own connection and id. */
final class FullSize {
    private static final String BYSTANDER = "bystander";

    /** A second's worth. One thread that writes each call to its socket falls behind well before 40,000. */
    private static final int CALLS_PER_PACER = 10_000;

    private FullSize() {}

    static void hotCounter(Trial trial) throws IOException, InterruptedException {
        underHotLoad(trial);
        long began = trial.recorder.now();
        ProcessFaults.killHotPrimaries(trial);
        long ended = trial.recorder.now(); // Before the record is copied, which takes a second or so.
        List<Exchange> throughKills = trial.exchangesSince(began);
        long answered =
                throughKills.stream().filter(call -> call.answered() <= ended).count();
        trial.figure("worst wait in ms through kills", ScenarioReport.worstWaitMillis(throughKills));
        trial.figure("calls a second through kills", TimeUnit.SECONDS.toNanos(answered) / (ended - began));
        began = trial.recorder.now();
        NodeMachine primary = trial.hotPrimary();
        primary.pause();
        trial.linger(3000);
        primary.resume();
        trial.awaitHealthy();
        trial.figure("worst wait in ms through silence", ScenarioReport.worstWaitMillis(trial.exchangesSince(began)));
    }

    /** With {@code sharedHome}, every party is connected to the node that dies. */
    static void primaryDiesUnderWaiters(Trial trial, boolean sharedHome) throws IOException, InterruptedException {
        for (int i = 0; i < trial.size.repeats(); i++) {
            String gate = "crowd-" + i;
            NodeMachine primary = trial.primaryOf(Shape.arrive(gate, 1).name());
            List<RecordingCaller> parties = Callers.connect(
                    trial.size.workers(),
                    number -> trial.recorder.caller(
                            "party-" + number,
                            false,
                            sharedHome
                                    ? client ->
                                            client.addresses(primary.address()).preferGivenAddresses()
                                    : UnaryOperator.identity()));
            Crowd crowd = new Crowd(gate, parties);
            gatherAllButOne(trial, crowd);
            killBesideBystanders(trial, primary);
            trial.expect("P4", "arrivals outlive their primary, and count once", crowd.isOneShort());
            release(trial, crowd);
            gatherAllButOne(trial, crowd);
            release(trial, crowd);
            parties.forEach(RecordingCaller::close);
            primary.start();
            trial.awaitHealthy();
        }
    }

    /** The kill comes at moments from before the last arrival commits until some parties have been released. */
    static void primaryDiesAtLastArrival(Trial trial) throws IOException, InterruptedException {
        Crowd crowd = new Crowd("crowd", connectWorkers(trial));
        for (int i = 0; i < 2 * trial.size.repeats(); i++) {
            NodeMachine primary = trial.primaryOf(crowd.barrier());
            ProcessHandle process = primary.process().process().orElseThrow();
            gatherAllButOne(trial, crowd);
            primary.mayExit();
            long arrived = trial.recorder.now();
            if (i % 2 == 0) {
                crowd.arriveLast();
                LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(trial.dice.spread(200, 5000)));
                process.destroyForcibly();
            } else {
                crowd.firstRelease().thenRun(process::destroyForcibly);
                crowd.arriveLast();
            }
            trial.await("P4", "every party is released", crowd::isReleased);
            trial.figure("ms from last arrival to last release", (crowd.lastRelease() - arrived) / 1_000_000);
            primary.kill();
            primary.start();
            trial.awaitHealthy();
        }
    }

    /** Returns the workers, which are already incrementing the hot counter. */
    static List<RecordingCaller> underHotLoad(Trial trial) throws InterruptedException {
        List<RecordingCaller> workers = connectWorkers(trial);
        int pacers = Math.ceilDiv(trial.size.hotRate(), CALLS_PER_PACER);
        for (int pacer = 0; pacer < pacers; pacer++) {
            List<RecordingCaller> share =
                    workers.subList(pacer * workers.size() / pacers, (pacer + 1) * workers.size() / pacers);
            trial.under(new Paced(
                    share,
                    List.of(Shape.increment(Loads.HOT)),
                    (double) trial.size.hotRate() / pacers,
                    trial.dice.split()));
        }
        trial.under(new Paced(workers, Paced.spreadOverTallies(), 500, trial.dice.split()));
        trial.linger(3000);
        return workers;
    }

    static void gatherAllButOne(Trial trial, Crowd crowd) {
        crowd.arriveAllButOne();
        trial.await("P4", "the barrier counts all parties but the last", crowd::isOneShort);
    }

    static void release(Trial trial, Crowd crowd) {
        long arrived = trial.recorder.now();
        crowd.arriveLast();
        trial.await("P4", "every party is released", crowd::isReleased);
        trial.figure("ms from last arrival to last release", (crowd.lastRelease() - arrived) / 1_000_000);
    }

    private static List<RecordingCaller> connectWorkers(Trial trial) {
        return Callers.connect(trial.size.workers(), number -> trial.recorder.caller("worker-" + number));
    }

    /** Bystanders use groups and nodes that the death does not touch, so only the parties' retries can slow them. */
    private static void killBesideBystanders(Trial trial, NodeMachine victim) throws IOException, InterruptedException {
        var view = trial.rig.view().orElseThrow();
        List<RecordingCaller> bystanders = trial.rig.othersThan(victim).stream()
                .map(home -> trial.recorder.caller(
                        BYSTANDER,
                        false,
                        client -> client.addresses(home.address()).pinned()))
                .toList();
        Paced calls = trial.under(new Paced(
                bystanders,
                IntStream.range(0, 100)
                        .mapToObj(tally -> Shape.increment(BYSTANDER + tally))
                        .filter(call -> !victim.address()
                                .equals(view.locate(call.name()).primary()))
                        .toList(),
                1000,
                trial.dice.split()));
        Thread.sleep(1000);
        long calm = trial.recorder.now();
        Thread.sleep(1000);
        long killed = trial.recorder.now();
        victim.kill();
        Thread.sleep(2000);
        calls.finish();
        List<Exchange> seen = trial.exchangesSince(calm).stream()
                .filter(call -> call.caller().equals(BYSTANDER))
                .toList();
        trial.figure(
                "other groups' worst wait in ms before the kill",
                ScenarioReport.worstWaitMillis(
                        seen.stream().filter(call -> call.answered() < killed).toList()));
        trial.figure(
                "other groups' worst wait in ms after it",
                ScenarioReport.worstWaitMillis(
                        seen.stream().filter(call -> call.answered() >= killed).toList()));
    }
}
