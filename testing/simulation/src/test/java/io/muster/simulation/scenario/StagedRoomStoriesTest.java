package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.Task;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.workload.Bulky;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On unequal heaps and nearly full nodes, a finished set equals one run of each task, and no set is aborted. */
class StagedRoomStoriesTest extends TaskStory {
    /** Set by the constructor of the superclass. */
    @SuppressWarnings("NullAway.Init")
    private Setup setup;

    @Override
    Setup setup() {
        setup = super.setup();
        return setup;
    }

    private void limit(Machine machine, long stateBytes) {
        setup.stateBytes(stateBytes);
        restart(machine);
        untilHealthy();
    }

    /** B adds up vectors of this length, and C does not. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartThatIsSentAgainThroughANodeWithAnotherHeapCountsOnce(boolean toSmaller) {
        limit(c, 200 << 20);
        int[] ones = new int[600_000];
        Arrays.fill(ones, 1);
        List<byte[]> part = Collections.nCopies(3, Operations.encode("map", SUM, "merge", "ones", ones));
        SimulatedClient worker = clientOnlyOf(a);
        claim(worker, 1, 0);
        long[] sizes = {100, 8 << 20};
        List<Supplier<Answer>> finishes = new ArrayList<>();
        for (Machine home : toSmaller ? List.of(b, c) : List.of(c, b)) {
            SimulatedClient sender = clientOnlyOf(home);
            Object id =
                    resultOf(raw(sender, "hold", 1, 0, 0, "w", 60_000, sizes)).value();
            assertReturns(raw(sender, "part", 1, 0, id, 0, merging(1)), true);
            assertReturns(raw(sender, "part", 1, 0, id, 1, part), true);
            finishes.add(() -> raw(sender, "finish", 1, 0, 0, id, sizes, false));
        }
        assertAllSucceed(finishes.stream().map(Supplier::get).toList());

        int[] total = (int[]) valueOf(worker.muster().map(SUM).getAsync("ones"));
        assertThat(Arrays.stream(total).distinct()).containsExactly(3);
        world.runFor(5 * SECOND);
        assertThat(objectsOnA()).as("the set and the map").isEqualTo(2);
    }

    private static final int LENGTH = 20_000;

    /** Together they are a few kilobytes, and take 160 KB or more. */
    private static void writeSparsely(Task task) {
        SparseDoubles one = new SparseDoubles(LENGTH, new int[] {task.index()}, new double[] {1});
        task.counter(ON_B).add(1);
        task.map(SUM).merge("all", one);
        task.map(ON_A + "own").merge("k" + task.index(), Bulky.taking(160_000));
        task.allreduce(TAG + "ring", 64).contribute(0, one);
    }

    private List<Answer> runFleet(int count, Consumer<Task> body) {
        return workers(4, this::clientOf, a, b, c).stream()
                .map(worker -> work(worker, tasksOf(worker, count).withMaxAttempts(1000), body))
                .toList();
    }

    private static void onFinishOverSecondConnection(SimulatedClient worker, Runnable note) {
        Map<ByteBuffer, ClientSocket> firstSentOn = new HashMap<>();
        worker.afterSending(frame -> {
            ByteReader in = new ByteReader(frame, Integer.BYTES, frame.length - Integer.BYTES);
            if (in.u8() == Frames.CALL) {
                in.varint(); // The request id.
                CallView call = new CallView().wrap(frame, in.position(), in.remaining());
                ByteBuffer arguments = ByteBuffer.wrap(frame, call.argumentsOffset(), call.argumentsLength());
                if (call.method().toString().equals("finish")
                        && !firstSentOn
                                .computeIfAbsent(arguments, _ -> worker.socket())
                                .equals(worker.socket())) {
                    note.run();
                }
            }
        });
    }

    @Test
    void aSetThatFillsTheSmallestNodeGoesOnOnceThereIsRoom() {
        limit(b, 6 << 20);
        limit(c, 200 << 20);
        List<SimulatedClient> fleet = workers(4, this::clientOf, a, b, c);
        var homes = fleet.stream().map(worker -> worker.muster().node()).toList();
        Set<SimulatedClient> finishedTwice = new HashSet<>();
        fleet.forEach(worker -> onFinishOverSecondConnection(worker, () -> finishedTwice.add(worker)));
        var refused = fleet.stream()
                .map(worker -> tasksOf(worker, 64).withMaxAttempts(1000).runAsync(task -> {
                    writeSparsely(task);
                    return CompletableFuture.completedFuture(null);
                }))
                .toList();
        for (int i = 0; i < fleet.size(); i++) {
            Status told = resultOf(fleet.get(i).follow(refused.get(i))).status();
            assertThat(refused.get(i).exceptionNow())
                    .isInstanceOfSatisfying(
                            MusterException.class,
                            refusal -> assertThat(refusal.status()).isEqualTo(Status.FULL));
            // Only a worker that has moved, and has sent its writes twice, may be left unsure.
            if (fleet.get(i).muster().node().equals(homes.get(i)) || !finishedTwice.contains(fleet.get(i))) {
                assertThat(told).isEqualTo(Status.FULL);
            }
        }
        assertThat(bytesOn(b)).isBetween(4L << 20, 7L << 20);

        limit(b, 100 << 20);
        List<Answer> runs = runFleet(64, StagedRoomStoriesTest::writeSparsely);
        until(c, Moment.BATCH_DECIDED);
        restart(c);
        assertAllSucceed(runs);
        double[] expected = new double[LENGTH];
        Arrays.fill(expected, 0, 64, 1);
        Muster reader = clientOf(a).muster();
        assertThat(valueOf(reader.counter(ON_B).getAsync())).isEqualTo(64);
        assertThat(valueOf(reader.map(SUM).getAsync("all"))).isEqualTo(expected);
        assertThat(valueOf(reader.callAsync("allreduce", TAG + "ring", "total", 0)))
                .isEqualTo(expected);
    }

    @Test
    void aFinishThatIsSentAgainIsNotRefusedForTheRoomThatItsFirstCopyTook() {
        limit(b, 6 << 20);
        SimulatedClient worker = clientOnlyOf(c);
        claim(worker, 2, 0);
        List<byte[]> writes = List.of(Operations.encode("value", ON_B, "set", new byte[1_800_000]));
        assertAllSucceed(List.of(raw(worker, "finish", 2, 0, 0, writes)));
        valueOf(worker.muster().value(SUM).setAsync(new byte[1_000_000]));
        world.runFor(SECOND);

        assertReturns(raw(worker, "finish", 2, 0, 0, writes), true);
        claim(worker, 2, 0);
        assertThat(resultOf(raw(worker, "finish", 2, 0, 1, writes)).status()).isEqualTo(Status.FULL);
    }

    @Test
    void aWorkerWhoseEarlierCopyMayYetCountIsNotToldThatItsTaskDidNot() {
        limit(a, 6 << 20);
        SimulatedClient worker = clientOf(c);
        CompletableFuture<Void> run = worker.muster().tasks(SET, 2).runAsync(task -> {
            task.value(SUM).set(new byte[1_800_000]);
            return CompletableFuture.completedFuture(null);
        });
        until(a, Moment.WRITES_STAGED);
        Runnable thaw = c.pause();
        worker.process().pause();
        valueOf(clientOnlyOf(b).muster().value(ON_A + "filler").setAsync(new byte[1_000_000]));
        world.runFor(SECOND);
        worker.process().resume();
        assertThat(resultOf(worker.follow(run)).isOk()).isFalse();
        thaw.run();
        world.runFor(2 * SECOND);

        assertThat(valueOf(clientOnlyOf(b).muster().value(SUM).getAsync()))
                .as("the frozen node's copy")
                .isNotNull();
        assertThat(run.exceptionNow())
                .isInstanceOfSatisfying(
                        OutcomeUnknownException.class,
                        told -> assertThat(told.status()).isEqualTo(Status.FULL));
    }

    @Test
    void aWorkerWhoseEveryCopyFoundNoRoomIsToldThatItsTaskDidNotCount() {
        limit(a, 6 << 20);
        SimulatedClient worker = clientOf(c);
        CompletableFuture<Void> run = worker.muster().tasks(SET, 2).runAsync(task -> {
            task.value(SUM).set(new byte[3_000_000]);
            return CompletableFuture.completedFuture(null);
        });

        assertThat(resultOf(worker.follow(run)).status()).isEqualTo(Status.FULL);
        assertThat(run.exceptionNow()).isInstanceOf(DidNotHappenException.class);
    }

    @Test
    void soIsOneThatHasChangedNodesButSentItsWritesOnce() {
        limit(a, 6 << 20);
        SimulatedClient worker = clientOf(c);
        CompletableFuture<Void> work = new CompletableFuture<>();
        List<Task> begun = new ArrayList<>();
        CompletableFuture<Void> run = worker.muster().tasks(SET, 2).runAsync(task -> {
            begun.add(task);
            task.value(SUM).set(new byte[3_000_000]);
            return work;
        });
        within(SECOND, () -> !begun.isEmpty());
        c.crash();
        valueOf(worker.muster().counter(ON_B).getAsync());
        assertThat(worker.socket().machine()).isNotEqualTo(c);
        worker.process().run(() -> work.complete(null));

        assertThat(resultOf(worker.follow(run)).status()).isEqualTo(Status.FULL);
        assertThat(run.exceptionNow()).isInstanceOf(DidNotHappenException.class);
    }

    /** The filler stands for the staged writes of other nodes' workers, which come and go. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWorkerIsNotRefusedWhileOtherNodesGetItsSetsTasksDone(boolean hasClaimed) {
        Namespace run = valueOf(clientOf(a).muster().namespaces().createAsync("run", null, 1 << 20));
        SimulatedClient steady = cluster.connect(
                "steady", cluster.builder().addresses(a.address()).pinned().namespace(run), null);
        SimulatedClient late = cluster.connect(
                "late", cluster.builder().addresses(c.address()).pinned().namespace(run), null);
        Answer others = steady.follow(steady.muster().tasks(SET, 20).runAsync(_ -> endOfPause(steady)));
        Supplier<Answer> start = () -> late.follow(late.muster().tasks(SET, 20).runAsync(task -> {
            task.value(ON_B).set(task.index());
            return endOfPause(late);
        }));
        world.runFor(SECOND / 10);
        Answer early = hasClaimed ? start.get() : null;
        world.runFor(SECOND / 10);
        valueOf(steady.muster().value(SUM).setAsync(new byte[1_100_000]));
        world.runFor(SECOND / 2);
        Answer worker = early == null ? start.get() : early;

        assertNoAnswerFor(8 * SECOND, worker);

        valueOf(steady.muster().callAsync("value", SUM, "delete"));
        assertAllSucceed(List.of(worker, others));
    }

    /** A slow batch has a lease of its own, which outlasts its home. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFrozenHomesStagedWritesDoNotHoldTheQuotaUntilOthersAreRefused(boolean isSlow) {
        Namespace run = valueOf(clientOf(a).muster().namespaces().createAsync("run", null, 1 << 20));
        SimulatedClient first = cluster.connect(
                "first", cluster.builder().addresses(c.address()).pinned().namespace(run), null);
        SimulatedClient late = cluster.connect(
                "late", cluster.builder().addresses(b.address()).pinned().namespace(run), null);
        work(first, tasksOf(first, 2).withLease(Duration.ofMinutes(1)), task -> {
            task.value(SUM).set(new byte[1_200_000]);
            task.value(SUM).set(1);
            task.counter(ON_B).add(1);
            network.delay(packet -> isSlow && around(c).test(packet) ? 400 * MILLISECOND : 0);
        });
        until(a, Moment.WRITES_STAGED);
        if (isSlow) {
            within(10 * SECOND, () -> bytesOn(a) > 1_200_000);
        }
        c.pause();
        world.runFor(SECOND);

        Answer worker = work(late, tasksOf(late, 2), task -> task.counter(ON_B).add(1));
        assertNoAnswerFor(isSlow ? 5 * SECOND : SECOND / 2, worker);
        assertAllSucceed(List.of(worker));
        assertThat(valueOf(late.muster().counter(ON_B).getAsync())).isEqualTo(2);
        assertThat(valueOf(late.muster().value(SUM).getAsync()))
                .as("the frozen home's batch")
                .isNull();
    }

    /** The filler leaves room for the writes, but not for all their copies on the way. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 8 << 20})
    void anAttemptThatIsTooLargeForTheMomentWaitsBeforeItIsRefused(int partBytes) {
        limit(c, 8 << 20);
        Muster other = clientOnlyOf(a).muster();
        SimulatedClient worker = clientOnlyOf(c);
        Supplier<Answer> start = () -> work(worker, tasksOf(worker, 1).inPartsOf(partBytes), task -> {
            for (int i = 0; i < 35; i++) {
                task.value(SUM).set(new byte[100_000]);
            }
        });
        valueOf(other.value(ON_B).setAsync(new byte[2_000_000]));
        valueOf(other.value(ON_B + 1).setAsync(new byte[2_000_000]));
        world.runFor(SECOND);
        Answer run = start.get();
        assertNoAnswerFor(2 * SECOND, run);
        assertThat(resultOf(run).status()).isEqualTo(Status.FULL);
        assertThat(worker.socket().sentBytes() < 100_000).as("refused unsent").isEqualTo(partBytes < 3_500_000);
    }

    private static CompletableFuture<Void> endOfPause(SimulatedClient worker) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        worker.process().after(SECOND, () -> end.complete(null));
        return end;
    }

    @Test
    void attemptsThatFitOneByOneButNotAllAtOnceAreNotRefused() {
        limit(b, 6 << 20);
        assertAllSucceed(runFleet(24, task -> task.value(ON_B).set(new byte[600_000])));
    }

    /** Each takes over half the room while it is staged, in many pieces, and next to none afterwards. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 9", "true, 1"})
    void batchesThatEachStageAPartTakeTurns(boolean underQuota, int sets) {
        limit(b, underQuota ? 200 << 20 : 6 << 20);
        Namespace run =
                valueOf(clientOf(a).muster().namespaces().createAsync("run", null, underQuota ? 5 << 20 : 1 << 30));
        List<SimulatedClient> fleet = IntStream.range(0, 9)
                .mapToObj(worker -> cluster.connect(
                        "worker",
                        cluster.builder()
                                .addresses(cluster.machineOf(worker % 3).address())
                                .pinned()
                                .namespace(run),
                        null))
                .toList();
        network.delay(_ -> 40 * MILLISECOND);
        List<Answer> runs = fleet.stream()
                .map(worker -> work(
                        worker,
                        worker.muster()
                                .tasks(SET + fleet.indexOf(worker) % sets, 9 / sets)
                                .withoutDuplicates(),
                        task -> IntStream.range(0, 5000)
                                .forEach(write ->
                                        task.counter("c" + write % 2500).add(1))))
                .toList();

        within(200 * SECOND, () -> runs.stream().allMatch(Answer::isGiven));
        assertAllSucceed(runs);
        assertThat(valueOf(fleet.getFirst().muster().counter("c0").getAsync())).isEqualTo(18);
    }
}
