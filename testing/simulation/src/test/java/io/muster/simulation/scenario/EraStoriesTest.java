package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.node.status.PathEvent;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.apply.GoneBackMethods;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups go back in time, or only change their primaries, while the clients' home runs on. */
class EraStoriesTest extends Story {
    private static final String TREES = TAG + "trees";
    private static final String ELSEWHERE = tagIn(0, Slots.COUNT / 2);

    private final List<Machine> holders = cluster.newestMap().nodesOf(groupOfObjects()).stream()
            .map(cluster::machineOf)
            .toList();
    private final Machine home = cluster.members().reversed().stream()
            .filter(one -> !holders.contains(one))
            .findFirst()
            .orElseThrow();

    @Override
    Setup setup() {
        return new Setup(7).groups(2, 3).logBytes(LOG_BYTES);
    }

    @Test
    void aWitnessClosesItsNamespaceInEveryGroupUntilItIsReopened() {
        Namespace night = valueOf(client(null).namespaces().createAsync("night"));
        Muster witness = client(night);
        CompletableFuture<?> waiter = client(night).latch(ELSEWHERE + "done").awaitAsync();
        lose(() -> valueOf(witness.counter(TREES).addAndGetAsync(1)));

        assertGoneBack(witness.counter(TREES).getAsync());
        assertGoneBack(client(night).counter(TREES).addAndGetAsync(1));
        assertGoneBack(waiter);
        assertGoneBack(client(night).counter(ELSEWHERE).getAsync());
        assertGoneBack(cluster.connectAs("ada", night).muster().counter(TREES).addAndGetAsync(1));
        assertThat(valueOf(client(null).counter(TREES).addAndGetAsync(1))).isEqualTo(1);

        for (int group : List.of(0, groupOfObjects())) {
            valueOf(client(null)
                    .callAsync(Operation.RANGE_TYPE, "" + group, GoneBackMethods.REOPEN, night.generation()));
        }
        assertThat(valueOf(client(night).counter(TREES).getAsync())).isZero();
    }

    @Test
    void theDefaultNamespaceStaysClosedThroughSplitsAndMovesWhileOthersCanBeCreated() {
        Muster witness = client(null);
        lose(() -> valueOf(witness.counter(TREES).addAndGetAsync(1)));
        assertGoneBack(witness.counter(TREES).getAsync());

        replaceTheHolders();

        assertGoneBack(client(null).counter(TREES).getAsync());
        Namespace next = valueOf(client(null).namespaces().createAsync("next"));
        assertThat(valueOf(client(next).counter(TREES).addAndGetAsync(1))).isEqualTo(1);
    }

    /** A long result travels between nodes by another way than a short one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 32 << 10})
    void aClientThatHasOnlyReadIsAWitness(int bytes) {
        Muster witness = client(null);
        lose(() -> {
            valueOf(client(null).value(TAG + "model").setAsync(new byte[bytes]));
            valueOf(witness.value(TAG + "model").getAsync());
        });

        assertGoneBack(witness.value(TAG + "model").getAsync());
    }

    @Test
    void soIsOneWhoseChainEndedInAnotherGroup() {
        Muster witness =
                cluster.connect("ada", builder().clientName("ada"), null).muster();
        lose(() -> valueOf(witness.chainAsync(next -> {
            var _ = next.counter(TREES).addAndGetAsync(1);
            return next.counter(ELSEWHERE).getAsync();
        })));

        assertGoneBack(witness.counter(TREES).getAsync());
    }

    @Test
    void soIsOneWhoseTaskWroteThere() {
        Muster witness = client(null);
        lose(() -> valueOf(witness.tasks(ELSEWHERE + "level", 1).runAsync(task -> {
            task.counter(TREES).add(1);
            return CompletableFuture.completedFuture(task);
        })));

        assertGoneBack(witness.counter(TREES).getAsync());
    }

    @Test
    void soIsOneWhoseTasksWaveWasAppliedByAnotherHome() {
        Muster witness = client(null);
        SimulatedClient last = clientOnlyOf(holders.getFirst());
        CompletableFuture<Boolean> lastEnds = new CompletableFuture<>();
        last.follow(last.muster().tasks(ELSEWHERE + "level", 2).runAsync(task -> {
            task.map(TAG + "sums").merge("k", WaveStory.wide(1, WaveStory.LENGTH));
            return lastEnds;
        }));
        world.runFor(SECOND);
        CompletableFuture<Void> run = witness.tasks(ELSEWHERE + "level", 2).runAsync(task -> {
            task.map(TAG + "sums").merge("k", WaveStory.wide(1, WaveStory.LENGTH));
            return CompletableFuture.completedFuture(task);
        });
        world.runFor(30 * MILLISECOND);
        lose(() -> {
            lastEnds.complete(true);
            valueOf(run);
            last.kill();
        });

        assertGoneBack(witness.counter(TREES).getAsync());
    }

    @Test
    void aLossIsSeenAfterTheGroupHasWrittenMoreThanItLost() {
        Muster witness = client(null);
        valueOf(witness.counter(TREES).getAsync());
        lose(() -> valueOf(witness.counter(TREES).addAndGetAsync(1)));
        Muster newcomer = client(null);
        for (int i = 0; i < 100; i++) {
            valueOf(newcomer.counter(TREES).addAndGetAsync(1));
        }
        replaceTheHolders();

        assertGoneBack(witness.counter(TREES).getAsync());
    }

    @Test
    void aLostEraIsNotMistakenForTheOneThatHasItsTermNow() {
        Muster witness = client(null);
        lose(() -> {
            restart(primary());
            valueOf(witness.counter(TREES).addAndGetAsync(1));
        });

        assertGoneBack(witness.counter(TREES).getAsync());
    }

    @Test
    void aNodeIsTheWitnessForItsRedisClients() {
        Relay relay = newRelay();
        assertThat(readThrough(relay)).isEqualTo(Status.OK);
        restart(primary());
        assertThat(readThrough(relay)).isEqualTo(Status.OK);
        untilHealthy();
        lose(() -> {
            valueOf(client(null).counter(TREES).addAndGetAsync(1));
            assertThat(readThrough(relay)).isEqualTo(Status.OK);
        });

        assertThat(readThrough(relay)).isEqualTo(Status.DROPPED);
        assertThat(readThrough(relay)).isEqualTo(Status.NO_NAMESPACE);
    }

    @Test
    void allOfANodesRelaysKnowWhatOneHasSeenHoweverManyNamespacesCameSince() {
        Relay relay = newRelay();
        lose(() -> {
            valueOf(client(null).counter(TREES).addAndGetAsync(1));
            LongStream.range(0, 100).forEach(namespace -> callThrough(relay, namespace, "counter", TREES, "get"));
        });
        assertThat(readThrough(newRelay())).isEqualTo(Status.DROPPED);
    }

    @Test
    void aNodeLeavesAReopenedNamespaceOpen() {
        Relay relay = newRelay();
        Muster witness = client(null);
        lose(() -> {
            valueOf(witness.counter(TREES).addAndGetAsync(1));
            readThrough(relay);
        });
        assertGoneBack(witness.counter(TREES).getAsync());
        world.runFor(5 * SECOND);
        for (int group : List.of(0, groupOfObjects())) {
            valueOf(client(null).callAsync(Operation.RANGE_TYPE, "" + group, GoneBackMethods.REOPEN, 0));
        }
        replaceTheHolders();
        assertThat(readThrough(relay)).isEqualTo(Status.OK);
        assertThat(valueOf(client(null).counter(TREES).getAsync())).isZero();
    }

    @Test
    void aReopeningExcusesNoLaterLoss() {
        Relay relay = newRelay();
        for (int i = 0; i < 2; i++) {
            lose(() -> {
                valueOf(client(null).counter(TREES).addAndGetAsync(1));
                assertThat(readThrough(relay)).isEqualTo(Status.OK);
            });
            assertThat(readThrough(relay)).isEqualTo(Status.DROPPED);
            untilHealthy();
            valueOf(client(null).callAsync(Operation.RANGE_TYPE, "" + groupOfObjects(), GoneBackMethods.REOPEN, 0));
        }
    }

    @Test
    void aClientWhoseNextCallWaitsIsAWitness() {
        Muster witness = client(null);
        lose(() -> valueOf(witness.value(TAG + "model").setAsync(1)));
        assertGoneBack(witness.value(TAG + "model").awaitAsync());
    }

    @Test
    void soIsANodeWhoseRedisClientWaits() {
        Relay relay = newRelay();
        lose(() -> {
            valueOf(client(null).value(TAG + "model").setAsync(1));
            readThrough(relay);
        });
        assertThat(callThrough(relay, 0, "value", TAG + "model", "await")).isEqualTo(Status.DROPPED);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, true"})
    void soIsAWorkerThatSavesACheckpointOrTakesOverInAnotherGroup(boolean saves, boolean reconnects) {
        Muster worker = cluster.connect("ada", builder().clientName(ELSEWHERE + "ada"), null)
                .muster();
        valueOf(worker.counter(ELSEWHERE).getAsync());
        world.runFor(SECOND);
        lose(() -> valueOf(worker.counter(TREES).addAndGetAsync(1)));
        untilHealthy();
        if (reconnects) {
            restart(home);
            untilHealthy();
        }
        assertGoneBack(
                saves
                        ? worker.checkpointAsync(new byte[1])
                        : worker.counter(ELSEWHERE).getAsync());
    }

    @Test
    void aCheckpointWaitsForAGroupThatIsDownOnlyIfItsRunHasUsedIt() {
        Muster user = namedElsewhere("ada");
        valueOf(user.counter(TREES).addAndGetAsync(1));
        valueOf(namedElsewhere("bob").counter(ELSEWHERE).getAsync());
        Muster rerun = namedElsewhere("bob");
        valueOf(rerun.counter(ELSEWHERE).getAsync());
        valueOf(rerun.counter(ELSEWHERE).addAndGetAsync(1)); // It takes over in every group.
        List<Machine> down = twoHoldersThatTheOtherGroupCanSpare();
        down.forEach(Machine::crash);

        var waiting = user.checkpointAsync(new byte[1]);
        valueOf(rerun.checkpointAsync(new byte[1]));
        world.runFor(5 * SECOND);

        assertThat(waiting).isNotDone();
        down.forEach(Machine::start);
        untilHealthy();
        assertThatNoException().isThrownBy(() -> valueOf(waiting));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void noCheckpointCoversACallThatHasBeenLost(boolean isGroupDown, boolean dies) {
        SimulatedClient first = cluster.connect("ada", builder().clientName(ELSEWHERE + "ada"), null);
        valueOf(first.muster().counter(ELSEWHERE).getAsync());
        world.runFor(SECOND);
        lose(() -> valueOf(first.muster().counter(TREES).addAndGetAsync(1)));
        untilHealthy();
        List<Machine> down = isGroupDown ? twoHoldersThatTheOtherGroupCanSpare() : List.of();
        down.forEach(Machine::crash);

        var checkpoint = first.muster().checkpointAsync(new byte[1]);
        world.runFor(5 * SECOND);
        if (dies) {
            first.kill();
        }
        down.forEach(Machine::start);
        untilHealthy();

        if (dies) {
            Muster rerun = namedElsewhere("ada");
            assertThat(valueOf(rerun.resumeAsync())).isEmpty();
            valueOf(rerun.counter(ELSEWHERE).getAsync());
            assertThat(valueOf(rerun.counter(TREES).addAndGetAsync(1))).isEqualTo(1);
        } else {
            assertGoneBack(checkpoint);
        }
    }

    @Test
    void aCheckpointTakesOneTripUnlessAnEraHasChangedOrItIsLong() {
        valueOf(client(null).namespaces().createAsync("night"));
        SimulatedClient worker = cluster.connect("ada", builder().clientName(ELSEWHERE + "ada"), null);
        valueOf(worker.muster().namespaces().listAsync()); // The directory's era is no part of a check.
        valueOf(worker.muster().counter(TREES).addAndGetAsync(1));
        valueOf(worker.muster().counter(ELSEWHERE).addAndGetAsync(1));
        assertThat(tripsOfCheckpoint(worker, 1)).isOne();
        assertThat(tripsOfCheckpoint(worker, 64 << 10)).isEqualTo(2);

        restart(primary());
        untilHealthy();
        assertThat(tripsOfCheckpoint(worker, 2)).isEqualTo(2);
        assertThat(tripsOfCheckpoint(worker, 3)).isOne();

        replaceTheHolders();
        assertThat(tripsOfCheckpoint(worker, 4)).isEqualTo(2);
        assertThat(tripsOfCheckpoint(worker, 5)).isOne();
        assertThat(valueOf(namedElsewhere("ada").resumeAsync())).hasValue(new byte[5]);
    }

    private int tripsOfCheckpoint(SimulatedClient worker, int bytes) {
        List<Integer> types = new ArrayList<>();
        worker.afterSending(frame -> types.add((int) frame[Integer.BYTES]));
        valueOf(worker.muster().checkpointAsync(new byte[bytes]));
        types.retainAll(List.of(Frames.CALL, Frames.CHAIN));
        return types.size();
    }

    /** The home has the store in hand, and nobody is there to judge the eras. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHomeStoresNoCheckpointOverALossByItself(boolean isLostOnItsWay) {
        SimulatedClient first = cluster.connect("ada", builder().clientName(ELSEWHERE + "ada"), null);
        valueOf(first.muster().counter(ELSEWHERE).getAsync());
        world.runFor(SECOND);
        List<Integer> sent = new ArrayList<>();
        Runnable saveAndFreeze = () -> {
            first.afterSending(frame -> sent.add((int) frame[Integer.BYTES]));
            first.socket().stallCalls(isLostOnItsWay ? 5 * SECOND : MILLISECOND);
            var _ = first.muster().checkpointAsync(new byte[1]);
            within(SECOND, () -> sent.contains(Frames.CHAIN));
            first.process().kill(); // Its connection stays.
        };
        lose(() -> {
            valueOf(first.muster().counter(TREES).addAndGetAsync(1));
            if (isLostOnItsWay) {
                saveAndFreeze.run();
            }
        });
        untilHealthy();
        if (!isLostOnItsWay) {
            saveAndFreeze.run();
        }
        world.runFor(10 * SECOND);

        assertThat(valueOf(namedElsewhere("ada").resumeAsync())).isEmpty();
    }

    @Test
    void aStoredCheckpointWhoseAnswerIsLostInAFailoverSucceedsWhenItIsSentAgain() {
        SimulatedClient worker = cluster.connect("ada", builder().clientName(ELSEWHERE + "ada"), null);
        valueOf(worker.muster().counter(TREES).addAndGetAsync(1));
        worker.socket().stallReplies(MINUTE);
        var saved = worker.muster().checkpointAsync(new byte[1]);
        world.runFor(50 * MILLISECOND);
        assertThat(valueOf(namedElsewhere("ada").resumeAsync())).hasValue(new byte[1]);
        primary().crash();
        worker.socket().sever();

        valueOf(saved);
        valueOf(worker.muster().checkpointAsync(new byte[2]));
        assertThat(valueOf(namedElsewhere("ada").resumeAsync())).hasValue(new byte[2]);
    }

    private Muster namedElsewhere(String name) {
        return cluster.connect(name, builder().clientName(ELSEWHERE + name), null)
                .muster();
    }

    private List<Machine> twoHoldersThatTheOtherGroupCanSpare() {
        List<Integer> needed = cluster.newestMap().nodesOf(0);
        return holders.stream()
                .sorted(Comparator.comparing(one -> needed.contains(one.id())))
                .limit(2)
                .toList();
    }

    @Test
    void aNamespaceThatTheDirectoryLostKeepsItsGenerationAndGetsANameToDropItBy() {
        List<Namespace> lost = new ArrayList<>();
        List<Muster> witness = new ArrayList<>();
        lose(() -> {
            lost.add(valueOf(client(null).namespaces().createAsync("night")));
            witness.add(client(lost.getFirst()));
            valueOf(witness.getFirst().counter(TREES).addAndGetAsync(1));
        });
        long generation = lost.getFirst().generation();
        Namespace next = valueOf(client(null).namespaces().createAsync("night"));
        assertThat(next.generation()).isNotEqualTo(generation);
        assertGoneBack(witness.getFirst().counter(TREES).getAsync());

        assertThat(valueOf(client(next).counter(TREES).addAndGetAsync(1))).isEqualTo(1);
        assertThat(valueOf(client(null).namespaces().dropAsync("lost-" + generation)))
                .isTrue();
    }

    @Test
    void aSalvageReportsANamespaceThatHasGoneBack() {
        Muster witness = client(null);
        lose(() -> valueOf(witness.counter(TREES).addAndGetAsync(1)));
        assertGoneBack(witness.counter(TREES).getAsync());
        Salvaged salvaged = new Salvaged(
                holders.stream().map(one -> one.drive().disk().copy()).toList());
        assertThat(salvaged.findings.goneBackNamespaces()).isOne();
    }

    @Test
    void aClientThatSleepsThroughFailoversSplitsAndMovesIsNotAlarmed() {
        Muster sleeper = client(null);
        valueOf(sleeper.counter(TREES).addAndGetAsync(1));
        restart(primary());
        replaceTheHolders();
        cluster.members().forEach(this::restart);

        assertThat(valueOf(sleeper.counter(TREES).addAndGetAsync(1))).isEqualTo(2);
        assertThat(counted(PathEvent.ERA_QUESTIONS)).isEqualTo(1);
    }

    @Test
    void aLossIsSeenByAClientThatSleepsThroughHundredsOfPrimaries() {
        Muster sleeper = client(null);
        lose(() -> valueOf(sleeper.counter(TREES).addAndGetAsync(1)));
        for (int i = 0; i < 256; i++) {
            restart(primary());
            world.runFor(SECOND);
        }
        assertGoneBack(sleeper.counter(TREES).getAsync());
    }

    @Test
    void aFailoverCostsNoQuestion() {
        Muster worker = client(null);
        valueOf(worker.counter(TREES).addAndGetAsync(1));
        primary().crash();

        assertThat(valueOf(worker.counter(TREES).addAndGetAsync(1))).isEqualTo(2);
        assertThat(counted(PathEvent.ERA_QUESTIONS)).isZero();
    }

    @Test
    void twoCostTheGroupAReadForEachRelayAndNotForEachClient() {
        List<Muster> fleet = Stream.generate(() -> client(null)).limit(300).toList();
        Function<Muster, CompletableFuture<Long>> add =
                worker -> worker.counter(TREES).addAndGetAsync(1);
        fleet.stream().map(add).toList().forEach(this::valueOf);
        restart(primary());
        untilHealthy();
        primary().crash();
        fleet.stream().limit(200).map(add).toList().forEach(this::valueOf);
        fleet.stream().skip(200).map(add).forEach(this::valueOf);

        assertThat(counted(PathEvent.ERA_QUESTIONS)).isEqualTo(300);
        assertThat(counted(PathEvent.ERA_READS)).isBetween(1L, 4L);
    }

    private Muster.Builder builder() {
        return cluster.builder().addresses(home.address()).pinned();
    }

    private Muster client(@Nullable Namespace namespace) {
        return cluster.connect("client", builder(), namespace).muster();
    }

    /** All machines but the home boot from snapshots that were taken just before the calls. */
    private void lose(Runnable calls) {
        List<Machine> others =
                cluster.members().stream().filter(one -> !one.equals(home)).toList();
        List<MemoryDisk.Copy> snapshots =
                others.stream().map(machine -> machine.drive().disk().copy()).toList();
        calls.run();
        others.forEach(Machine::cutPower);
        others.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(others.indexOf(machine))));
        cluster.forgetReplicas();
        others.forEach(Machine::start);
    }

    private void replaceTheHolders() {
        int group = groupOfObjects();
        Stream.generate(cluster.operator()::join).limit(3).forEach(_ -> within(MINUTE, cluster.operator()::isIdle));
        holders.forEach(cluster.operator()::drain);
        assertThat(world.pollUntil(() -> holders.stream().noneMatch(Machine::isMember), SECOND, 5 * MINUTE))
                .isTrue();
        assertThat(groupOfObjects()).as("a split has moved the objects").isNotEqualTo(group);
    }

    private Relay newRelay() {
        RunningNode node = Objects.requireNonNull(home.running());
        return node.node().newRelay(node::execute);
    }

    private Status readThrough(Relay relay) {
        return callThrough(relay, 0, "counter", TREES, "get");
    }

    /** As the Redis port does. */
    private Status callThrough(Relay relay, long namespace, String type, String name, String method) {
        CompletableFuture<Status> status = new CompletableFuture<>();
        Connection connection = new Connection() {
            @Override
            public void send(byte[] frames, int length) {
                ByteReader reply = new ByteReader(frames, Integer.BYTES + 2, length - Integer.BYTES - 2);
                reply.varint();
                status.complete(Status.of(reply.u8()));
            }

            @Override
            public void close() {}
        };
        ByteWriter frame = new ByteWriter().u8(Frames.CALL).varint(0);
        if (method.equals("get")) {
            CallHeader.unrecorded(frame, 0, namespace);
        } else {
            CallHeader.generated(frame, 0, namespace, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, relay.clusterTime());
        }
        Operation.begin(frame, type, name, method);
        relay.openTrusted(connection, Role.CLIENT).take(frame.toArray());
        within(MINUTE, () -> !relay.turn() && status.isDone());
        return status.resultNow();
    }

    private long counted(PathEvent event) {
        return Objects.requireNonNull(home.running()).status().events().getOrDefault(event, 0L);
    }

    private void assertGoneBack(CompletableFuture<?> call) {
        within(MINUTE, call::isDone);
        assertThat(call).isCompletedExceptionally();
        assertThat(call.exceptionNow()).hasMessageContaining("gone back in time");
    }
}
