package io.muster.tools.faults;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.Polling;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.faults.check.Finding;
import io.muster.faults.check.Rule;
import io.muster.faults.load.Load;
import io.muster.faults.load.Loads;
import io.muster.faults.load.Paced;
import io.muster.faults.record.Recorder;
import io.muster.faults.record.RecordingCaller;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;

/** One run of a scenario: what its script works with, and the verdict on it. */
final class Trial {
    static final String PROGRESS = "progress";
    static final String OPERATIONS = "operations";

    /** Far longer than anything should take, since speed is not what is tested. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration WARM_UP = Duration.ofSeconds(2);
    private static final int MIXED_CONNECTIONS = 48;
    private static final Set<String> FREEING_METHODS = Set.of("poll", "take", "remove");

    final Rig rig;
    final Size size;
    final Dice dice;
    volatile Namespace namespace;
    final Recorder recorder;
    private final List<Load> loads = new ArrayList<>();
    private final Map<String, Finding> findings = new LinkedHashMap<>();
    private final Map<String, Long> figures = new LinkedHashMap<>();

    /** Ends a script that cannot go on, after the reason has been noted. */
    private static final class Stuck extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    Trial(Rig rig, Size size, Dice dice) {
        this.rig = rig;
        this.size = size;
        this.dice = dice;
        try (Muster driver = rig.client().deadline(PATIENCE).connect()) {
            namespace = driver.namespaces().create("trial");
        }
        recorder = new Recorder(() -> rig.client().namespace(namespace));
    }

    ScenarioReport run(String label, Scenario.Script script) throws InterruptedException {
        try (recorder) {
            awaitHealthy();
            script.play(this);
            finishLoads();
            awaitHealthy();
            Loads.sweep(recorder);
            expectEqualDigests(rig.view().orElseThrow());
        } catch (Stuck _) {
            // What was recorded until now is still worth checking.
            rig.view().ifPresent(this::expectEqualDigests);
        } catch (InterruptedException e) {
            throw e;
        } catch (Exception e) {
            note(PROGRESS, "the scenario runs to its end", List.of(e.toString()));
            rig.view().ifPresent(this::expectEqualDigests);
        }
        long seconds = Duration.ofNanos(recorder.now()).toSeconds();
        note(PROGRESS, "no node exits by itself", rig.deaths());
        if (rig.releases() != null) {
            note("P1 P2", "the two releases' replicas never differ", Uncheck.get(rig::loggedDifferences));
        }
        List<Exchange> record = recorder.exchanges();
        note(
                PROGRESS,
                "no call fails",
                ScenarioReport.failures(record).stream()
                        .filter(call -> rig.hardware().diskMib() == 0 || !isRightlyRefused(call, record))
                        .map(Exchange::toString)
                        .toList());
        List<Finding> checks = new ArrayList<>(Rule.judgeAll(record));
        checks.addAll(findings.values());
        return ScenarioReport.of(label, seconds, record, figures, checks);
    }

    private void expectEqualDigests(ClusterView view) {
        expect(
                "P1 P2",
                "replicas' digests never differ",
                view.statuses().values().stream().allMatch(status -> status.digestMismatches() == 0));
    }

    /** Where a disk is made small, a call that adds data can be turned away. Any change to an absent object creates it. */
    static boolean isRightlyRefused(Exchange call, List<Exchange> record) {
        return (call.result().status() == Status.FULL || isRefusedRepeat(call, record))
                && Shape.of(call.request().name()) != Shape.TALLY
                && !call.request().isRead()
                && !call.request().method().equals("delete")
                && !(FREEING_METHODS.contains(call.request().method()) && findsItsObject(call, record));
    }

    /** Whether it got {@code FULL} as an unknown outcome, which is right only while its caller's earlier arrival counts. */
    private static boolean isRefusedRepeat(Exchange call, List<Exchange> record) {
        ModelRequest arrival = call.request();
        return call.result().equals(ModelResult.unknownAfter(Status.FULL))
                && arrival.isNamedArrival()
                && record.stream()
                        .filter(other -> other.caller().equals(call.caller())
                                && other.answered() <= call.sent()
                                && other.request().name().equals(arrival.name())
                                && (other.request().method().equals("delete")
                                        ? other.isOk()
                                        : other.request().method().equals(arrival.method())
                                                && other.request().arguments().equals(arrival.arguments())
                                                && (other.isOk()
                                                        || other.result().status() == Status.WAIT_LIMIT)))
                        .max(Comparator.comparingLong(Exchange::answered))
                        .filter(latest -> !latest.isOk())
                        .isPresent();
    }

    /** Whether a change had made the object, and no deletion can have come between that and the call. */
    private static boolean findsItsObject(Exchange call, List<Exchange> record) {
        Map<Boolean, List<Exchange>> byDeleting = record.stream()
                .filter(other -> other.request().name().equals(call.request().name())
                        && !other.request().isRead())
                .collect(Collectors.partitioningBy(
                        other -> other.request().method().equals("delete")));
        long deletedBy = byDeleting.getOrDefault(true, List.of()).stream()
                .filter(delete -> delete.sent() <= call.answered())
                .mapToLong(delete -> delete.isUnknown() ? Long.MAX_VALUE : delete.answered())
                .max()
                .orElse(Long.MIN_VALUE);
        return byDeleting.getOrDefault(false, List.of()).stream()
                .anyMatch(change -> change.isOk() && change.sent() > deletedBy && change.answered() < call.sent());
    }

    /** A restored cluster refuses the tokens of the old one. */
    void findNamespaceAgain() {
        try (Muster driver = rig.client().deadline(PATIENCE).connect()) {
            namespace = driver.namespaces().find(namespace.name()).orElseThrow();
        }
    }

    /** The load runs until the script finishes it, or ends. */
    <T extends Load> T under(T load) {
        loads.add(load);
        return load;
    }

    void underMixedLoad() throws InterruptedException {
        under(Loads.mixed(recorder, MIXED_CONNECTIONS, size.mixedRate(), dice.split()));
        Thread.sleep(WARM_UP);
    }

    /** Callers that stay with each node through its troubles, which is where a stale answer would come from. */
    void underProbes() {
        for (String address : rig.addresses()) {
            under(new Paced(List.of(recorder.pinnedTo(address)), Paced.spreadOverTallies(), 100, dice.split()));
        }
    }

    void finishLoads() throws InterruptedException {
        while (!loads.isEmpty()) {
            loads.removeLast().finish();
        }
    }

    void expect(String promises, String check, boolean holds) {
        note(promises, check, holds ? List.of() : List.of("at " + recorder.now() / 1_000_000 + " ms"));
    }

    /** Ends the script if the condition does not come true. */
    void await(String promises, String check, BooleanSupplier condition) {
        if (!Polling.await(PATIENCE, POLL, condition)) {
            String state = rig.view()
                    .map(view -> view.health().problems() + " " + view.health().stuckGroups())
                    .orElse("no node answers");
            rig.view().ifPresent(view -> rig.log("stuck: " + view));
            note(promises, check, List.of("not within " + PATIENCE.toSeconds() + " s: " + state));
            throw new Stuck();
        }
        rig.log(check);
        note(promises, check, List.of());
    }

    void awaitView(String promises, String check, Predicate<ClusterView> condition) {
        await(promises, check, () -> rig.view().filter(condition).isPresent());
    }

    void awaitHealthy() {
        awaitView(
                PROGRESS,
                "the cluster is healthy once the faults stop",
                view -> view.health().isHealthy());
    }

    /** A new client must get answers from every group, whatever fault is standing. */
    void awaitService(String circumstances) {
        try (RecordingCaller newcomer = recorder.caller("newcomer")) {
            List<CompletableFuture<Exchange>> calls =
                    Paced.spreadOverTallies().stream().map(newcomer::send).toList();
            await(
                    PROGRESS,
                    "every group serves " + circumstances,
                    () -> calls.stream()
                            .allMatch(call -> call.isDone() && call.join().isOk()));
        }
    }

    NodeMachine primaryOf(String object) {
        List<NodeMachine> found = new ArrayList<>();
        awaitView(PROGRESS, "groups have primaries", view -> {
            Optional.ofNullable(view.locate(object).primary())
                    .flatMap(rig::machineAt)
                    .ifPresent(found::add);
            return !found.isEmpty();
        });
        return found.getFirst();
    }

    NodeMachine hotPrimary() {
        return primaryOf(Shape.count(Loads.HOT).name());
    }

    /** Lets the load run for between this long and twice as long. */
    void linger(long millis) throws InterruptedException {
        Thread.sleep(dice.nextLong(millis, 2 * millis));
    }

    /** Of several figures with one name, the highest is kept. */
    void figure(String name, long value) {
        figures.merge(name, value, Math::max);
    }

    long millisSince(long instant) {
        return (recorder.now() - instant) / 1_000_000;
    }

    /** The exchanges that were sent since an instant, and have ended. */
    List<Exchange> exchangesSince(long instant) {
        return recorder.exchanges().stream()
                .filter(exchange -> exchange.sent() >= instant)
                .toList();
    }

    /** A check that is made several times stays failed once it has failed. */
    void note(String promises, String check, List<String> violations) {
        findings.merge(
                check,
                Finding.of(promises, check, 0, violations),
                (earlier, later) -> earlier.violations() > 0 ? earlier : later);
    }
}
