package io.muster.tools.faults;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.client.OutcomeUnknownException;
import io.muster.faults.load.Callers;
import io.muster.faults.load.Loads;
import io.muster.faults.load.Paced;
import io.muster.faults.net.Switchboard;
import io.muster.faults.record.RecordingCaller;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Scripts that cut the network. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void partitions(Trial trial) throws InterruptedException {
        Rig rig = trial.rig;
        trial.underProbes();
        trial.underMixedLoad();
        partition(trial, "while a primary is cut off from peers and clients", primary -> {
            rig.isolate(primary);
            rig.network().cut(primary.address(), Switchboard.CLIENTS);
            rig.network().cut(Switchboard.CLIENTS, primary.address());
        });
        partition(
                trial,
                "while a primary hears its peers but cannot reach them",
                primary -> rig.othersThan(primary).forEach(other -> rig.cut(primary, other)));
        partition(
                trial,
                "while a primary reaches its peers but cannot hear them",
                primary -> rig.othersThan(primary).forEach(other -> rig.cut(other, primary)));
        partition(trial, "while only two nodes are cut off from each other", primary -> {
            NodeMachine other = trial.dice.pick(rig.othersThan(primary));
            rig.cut(primary, other);
            rig.cut(other, primary);
        });
        partition(
                trial,
                "while only one way between two nodes is cut",
                primary -> rig.cut(trial.dice.pick(rig.othersThan(primary)), primary));
    }

    static void cutOffPrimary(Trial trial) throws InterruptedException {
        trial.underMixedLoad();
        for (int i = 0; i < trial.size.repeats(); i++) {
            NodeMachine primary = trial.hotPrimary();
            String name = "loyal to " + primary;
            List<RecordingCaller> loyal = Callers.connect(
                    8,
                    _ -> trial.recorder.caller(
                            name,
                            true,
                            client -> client.addresses(primary.address()).pinned()));
            ModelRequest read = Shape.count(Loads.HOT);
            Paced calls = trial.under(
                    new Paced(loyal, List.of(read, read, read, Shape.increment(Loads.HOT)), 1000, trial.dice.split()));
            trial.linger(300);
            trial.rig.isolate(primary);
            long cut = trial.recorder.now();
            trial.awaitService("while clients can still reach a cut-off primary");
            trial.linger(1500);
            List<String> answers = trial.exchangesSince(cut).stream()
                    .filter(exchange -> exchange.caller().equals(name) && exchange.isOk())
                    .map(Exchange::toString)
                    .toList();
            trial.note("P5", "a cut-off primary answers no call", answers);
            trial.rig.heal();
            calls.finish();
            trial.awaitHealthy();
        }
    }

    /** Each caller has a tally of its own, so the right result of every increment is known. */
    static void lostReplies(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        NodeMachine home = trial.hotPrimary();

        List<CompletableFuture<Exchange>> calls = commitUnheard(trial, home, "elsewhere", false);
        home.kill();
        trial.rig.heal();
        expectOriginalResults(trial, "a retry through another node returns the original result", calls);
        home.start();
        trial.awaitHealthy();

        calls = commitUnheard(trial, home, "restarted", true);
        restartAll(trial);
        expectOriginalResults(trial, "a retry after all nodes restart returns the original result", calls);

        ModelRequest claim = Shape.increment("rerun");
        RecordingCaller first = trial.recorder.caller(
                "rerun",
                true,
                client -> client.clientName("rerun").addresses(home.address()).pinned());
        first.send(Shape.count("rerun"), "look").join();
        trial.rig.network().cut(home.address(), Switchboard.CLIENTS);
        first.send(claim, "claim");
        awaitCommit(trial, home, List.of("rerun"));
        first.close();
        restartAll(trial);
        RecordingCaller second = trial.recorder.caller("rerun", false, client -> client.clientName("rerun"));
        second.send(Shape.count("rerun"), "look").join();
        expectOriginalResults(
                trial, "a named client's next run gets the original result", List.of(second.send(claim, "claim")));
        leaveInDoubt(trial, home);
    }

    /** Two calls take effect unheard. Then one's client is closed, and the other is sent again into a dropped namespace. */
    private static void leaveInDoubt(Trial trial, NodeMachine home) throws IOException {
        try (Muster driver = trial.rig
                .client()
                .addresses(trial.rig.othersThan(home).getFirst().address())
                .pinned()
                .connect()) {
            Namespace doomed = driver.namespaces().create("doomed");
            RecordingCaller closed = trial.recorder.pinnedTo(home.address());
            closed.muster().ready().join();
            try (Muster late = trial.rig
                            .client()
                            .addresses(home.address())
                            .pinned()
                            .namespace(doomed)
                            .connect();
                    Muster witness = trial.rig
                            .client()
                            .addresses(driver.node().orElseThrow())
                            .pinned()
                            .namespace(doomed)
                            .connect()) {
                trial.rig.network().cut(home.address(), Switchboard.CLIENTS);
                closed.send(Shape.increment("closed"));
                CompletableFuture<Long> resent = late.counter("trees").incrementAndGetAsync();
                awaitCommit(trial, home, List.of("closed"));
                trial.await(
                        "P3",
                        "calls whose replies are lost do take effect",
                        () -> witness.counter("trees").get() > 0);
                closed.close();
                driver.namespaces().drop(doomed);
                home.kill();
                trial.rig.heal();
                home.start();
                trial.expect(
                        "P3",
                        "a call that took effect before its namespace was dropped is not said not to have happened",
                        resent.handle((_, failure) -> failure instanceof OutcomeUnknownException e
                                        && e.status() == Status.NO_NAMESPACE)
                                .join());
            }
        }
    }

    private static void partition(Trial trial, String circumstances, Consumer<NodeMachine> cut)
            throws InterruptedException {
        cut.accept(trial.hotPrimary());
        long since = trial.recorder.now();
        trial.awaitService(circumstances);
        trial.linger(500L * trial.size.repeats());
        trial.awaitService(circumstances);
        trial.rig.heal();
        trial.awaitHealthy();
        trial.figure("worst wait in ms " + circumstances, ScenarioReport.worstWaitMillis(trial.exchangesSince(since)));
    }

    /** Returns once the increments have taken effect, with their replies held back by the home node's proxy. */
    private static List<CompletableFuture<Exchange>> commitUnheard(
            Trial trial, NodeMachine home, String prefix, boolean pinned) {
        int count = trial.size.workers() / 10;
        List<RecordingCaller> callers = Callers.connect(
                count,
                number -> trial.recorder.caller(
                        prefix + number,
                        true,
                        client -> pinned
                                ? client.addresses(home.address()).pinned()
                                : client.addresses(home.address()).preferGivenAddresses()));
        List<String> tallies = Stream.iterate(0, number -> number + 1)
                .limit(count)
                .map(number -> prefix + number)
                .toList();
        trial.rig.network().cut(home.address(), Switchboard.CLIENTS);
        List<CompletableFuture<Exchange>> calls = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            calls.add(callers.get(number).send(Shape.increment(tallies.get(number))));
        }
        awaitCommit(trial, home, tallies);
        if (pinned) {
            trial.expect("P3", "the replies really were lost", calls.stream().noneMatch(CompletableFuture::isDone));
        }
        return calls;
    }

    private static void awaitCommit(Trial trial, NodeMachine home, List<String> tallies) {
        try (RecordingCaller witness =
                trial.recorder.pinnedTo(trial.rig.othersThan(home).getFirst().address())) {
            trial.await(
                    "P3",
                    "calls whose replies are lost do take effect",
                    () -> tallies.stream().map(tally -> witness.send(Shape.count(tally))).toList().stream()
                            .allMatch(read ->
                                    read.join().isOk() && read.join().result().number() > 0));
        }
    }

    private static void restartAll(Trial trial) throws IOException {
        for (NodeMachine machine : trial.rig.machines()) {
            machine.kill();
        }
        trial.rig.heal();
        trial.rig.start(trial.rig.machines());
    }

    private static void expectOriginalResults(Trial trial, String check, List<CompletableFuture<Exchange>> calls) {
        trial.note(
                "P3",
                check,
                calls.stream()
                        .map(CompletableFuture::join)
                        .filter(call -> !call.result().equals(ModelResult.ok(1)))
                        .map(Exchange::toString)
                        .toList());
    }
}
