package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Namespace;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseArray;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.workload.Bulky;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes with room for a few megabytes, and C with less than the others. */
class MemoryStoriesTest extends Story {
    private static final long LIMIT_BYTES = 8 << 20;
    private static final long SMALL_LIMIT_BYTES = 1 << 20;
    private static final String VALUE = "x".repeat(16 << 10);
    private static final NdArray BULKY = Bulky.taking(32 << 10);

    private final SimulatedClient writer = clientOnlyOf(a);
    private Setup setup;

    @Override
    Setup setup() {
        setup = new Setup(3).groups(4, 3).logBytes(256 << 10).node(node -> node.withStateBytes(LIMIT_BYTES));
        return setup;
    }

    @Test
    void aBurstOfSmallCallsStopsAtTheLimitOfTheSmallestFollower() {
        c.crash();
        startSmall(c);
        untilHealthy();

        List<Answer> answers = IntStream.range(0, 200)
                .mapToObj(i -> writer.call(ModelRequest.of("map", "sums" + i, "merge", "key", BULKY)))
                .toList();

        assertThat(answers.stream().map(answer -> resultOf(answer).status())).containsOnly(Status.OK, Status.FULL);
        world.runFor(SECOND);
        assertThat(bytesOn(c)).isBetween(SMALL_LIMIT_BYTES * 3 / 4, SMALL_LIMIT_BYTES * 17 / 16);
    }

    /** The stories that fill heaps are only as hard as their calls are small. */
    @Test
    void aBulkyArrayTakesWhatItClaimsAndMoreForItsBytesThanAnySparseOne() {
        long before = bytesOn(a);
        double worst = heapPerByteOf(BULKY, "sum");
        assertThat(bytesOn(a) - before).isGreaterThanOrEqualTo(32 << 10);

        for (String op : List.of("sum", "min", "max")) {
            for (Object one : List.of(new int[] {1}, new long[] {1}, new float[] {1}, new double[] {1})) {
                for (int length : new int[] {1 << 8, 4 << 10, 128 << 10, 1 << 20}) {
                    assertThat(heapPerByteOf(SparseArray.of(new int[] {7}, one, length), op))
                            .as("%s of %d in a %s", op, length, one.getClass().getSimpleName())
                            .isLessThan(worst);
                }
            }
        }
    }

    private double heapPerByteOf(Object array, String op) {
        resultOf(writer.call(GET));
        ClientSocket socket = writer.openSockets().getFirst();
        long heap = bytesOn(a);
        long sent = socket.sentBytes();
        assertReturns(writer.follow(writer.muster().callAsync("map", "m" + sent, "merge", "key", array, op)), null);
        world.runFor(SECOND / 4);
        return (double) (bytesOn(a) - heap) / (socket.sentBytes() - sent);
    }

    @Test
    void callsThatAreLargerThanTheirGroupsShareTakeTurns() {
        NdArray large = Bulky.taking(512 << 10);

        List<Answer> answers = IntStream.range(0, 6)
                .mapToObj(i -> writer.call(ModelRequest.of("map", "sums" + i, "merge", "key", large)))
                .toList();

        answers.forEach(answer -> assertReturns(answer, null));
    }

    @Test
    void aCallWhoseCopiesWouldNotFitIsRefusedThoughItAddsNothing() {
        assertReturns(writer.call(ModelRequest.of("value", "v", "compare-and-set", "x".repeat(2 << 20), 1)), false);

        Answer larger = writer.call(ModelRequest.of("value", "v", "compare-and-set", "x".repeat(4 << 20), 1));

        assertThat(resultOf(larger).status()).isEqualTo(Status.FULL);
    }

    @Test
    void aPartyThatItsNodeTurnsAwayHearsSoOnlyOnceItsRoundHasFailed() {
        Answer other = receive(clientOf(b));
        world.runFor(SECOND);
        b.crash();
        c.crash();
        Answer root = writer.follow(writer.muster().allreduce("model", 2).broadcastAsync(0, 0, 0, new byte[4 << 20]));
        assertNoAnswerFor(2 * SECOND, root);

        b.start();
        c.start();
        assertThat(resultOf(root).status()).isEqualTo(Status.FULL);
        a.crash();
        assertThat(resultOf(other).status()).isEqualTo(Status.ABORTED);
    }

    @Test
    void aNamedPartyThatTheSmallestFollowerCouldNeverHoldFailsItsRound() {
        c.crash();
        startSmall(c);
        untilHealthy();
        Answer other = writer.follow(writer.muster().awaitAsync("allreduce", "model", "total", 0));
        SimulatedClient named = cluster.connectAs("ada", null);
        NdArray wide = Bulky.taking(1 << 20);
        Answer refused =
                named.follow(named.muster().callAsync("allreduce", "model", "contribute", 2, 0, 0, "sum", wide));

        assertThat(resultOf(refused).status()).isEqualTo(Status.NO_ROOM);
        assertThat(resultOf(other).status()).isEqualTo(Status.ABORTED);
    }

    @Test
    void namedPartiesWhoseValuesFitOnlyOneByOneFailTheirAllgather() {
        Answer other = writer.follow(writer.muster().awaitAsync("allreduce", "model", "total", 0));
        for (int party = 0; party < 20; party++) {
            SimulatedClient named = cluster.connectAs("w" + party, null);
            var _ = named.follow(
                    named.muster().awaitAsync("allreduce", "model", "allgather", 20, party, 0, new byte[500_000]));
            world.runFor(SECOND / 4);
        }
        assertThat(resultOf(other).status()).isEqualTo(Status.ABORTED);
    }

    private static Answer receive(SimulatedClient party) {
        return party.follow(party.muster().allreduce("model", 2).broadcastAsync(1, 0, 0, null));
    }

    @Test
    void checkpointsTakeANamespaceOnlySoFarPastItsQuota() {
        long quota = 1 << 20;
        CompletableFuture<Namespace> made = writer.muster().namespaces().createAsync("run", null, quota);
        within(SECOND, made::isDone);
        int worker = 0;
        for (int bytes : List.of(100_000, 3000)) {
            int first = worker;
            while (checkpoint(made.join(), "worker-" + worker++, bytes) == Status.OK) {
                world.runFor(100 * MILLISECOND);
                assertThat(bytesOn(a)).isLessThan(2 * quota);
            }
            assertThat(worker - first).as("checkpoints of %d bytes", bytes).isGreaterThan(10);
            world.runFor(SECOND);
        }
        assertThat(bytesOn(a)).isGreaterThan(quota * 19 / 16);
        assertThat(checkpoint(made.join(), "worker-0", 100_000))
                .as("one that adds nothing")
                .isEqualTo(Status.OK);
    }

    private Status checkpoint(Namespace namespace, String name, int bytes) {
        SimulatedClient worker = cluster.connectAs(name, namespace);
        CompletableFuture<?> resumed = worker.muster().resumeAsync();
        within(SECOND, resumed::isDone);
        return resultOf(worker.follow(worker.muster().checkpointAsync(new byte[bytes])))
                .status();
    }

    @Test
    void aWorkerWhoseResultsFillTheNodesCheckpointsItsWayOut() {
        IntStream.range(0, 300)
                .forEach(i -> assertReturns(writer.call(ModelRequest.of("value", "v" + i, "set", i + VALUE)), null));
        world.runFor(SECOND); // Until A has applied the last of them.
        long dataBytes = bytesOn(a);
        SimulatedClient worker = cluster.connectAs("ada", null);
        Status status = Status.OK;
        for (int i = 0; i < 300 && status == Status.OK; i++) {
            status = resultOf(worker.follow(worker.muster().callAsync("value", "v" + i, "get")))
                    .status();
        }
        assertThat(status).isEqualTo(Status.NO_ROOM);

        assertReturns(worker.follow(worker.muster().checkpointAsync(new byte[100])), null);
        world.runFor(3 * SECOND);

        assertThat(bytesOn(a)).isLessThan(dataBytes + VALUE.length());
        assertReturns(writer.call(ModelRequest.of("value", "more", "set", VALUE)), null);
    }

    /** What C is to catch up from. */
    enum Missed {
        EVERYTHING,
        MORE_THAN_THE_KEPT_LOG,
        A_FEW_BULKY_MERGES
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatIsTooSmallForWhatItMissedStaysBehindUntilDataIsDeleted(Missed missed) {
        if (missed == Missed.EVERYTHING) {
            wipe(c);
        } else {
            c.crash();
        }
        boolean sparse = missed == Missed.A_FEW_BULKY_MERGES;
        if (sparse) {
            IntStream.range(0, 100)
                    .forEach(i ->
                            assertReturns(writer.call(ModelRequest.of("map", "v" + i, "merge", "key", BULKY)), null));
        } else {
            set("", 0, 200);
        }
        startSmall(c);
        world.runFor(30 * SECOND);
        assertThat(bytesOn(c)).isLessThan(SMALL_LIMIT_BYTES * 3 / 2);
        assertThat(cluster.health().isHealthy()).isFalse();

        IntStream.range(8, sparse ? 100 : 200)
                .forEach(i ->
                        assertReturns(writer.call(ModelRequest.of(sparse ? "map" : "value", "v" + i, "delete")), true));

        untilHealthy();
    }

    @Test
    void aSnapshotThatDoesNotFitBesideTheOldStateIsLoadedFromItsFile() {
        set(TAG, 0, 400);
        c.crash();
        set(TAG, 100, 200);
        List<Moment> moments = new ArrayList<>();
        cluster.onMoment((where, what) -> {
            if (where.equals(c)) {
                moments.add(what);
            }
        });

        c.start();
        untilHealthy();

        assertThat(moments).containsSequence(Moment.SNAPSHOT_ADOPTED, Moment.REFILL_BEGUN);
        assertThat(bytesOn(c)).isEqualTo(bytesOn(a));
    }

    private void startSmall(Machine machine) {
        setup.node(node -> node.withStateBytes(SMALL_LIMIT_BYTES));
        machine.start();
        world.runFor(SECOND);
    }

    private void set(String prefix, int from, int to) {
        IntStream.range(from, to)
                .forEach(i ->
                        assertReturns(writer.call(ModelRequest.of("value", prefix + "v" + i, "set", VALUE)), null));
    }
}
