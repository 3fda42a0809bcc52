package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisScript;
import io.muster.node.relay.Relay;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.NdArray;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.workload.Bulky;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heaps have far more room than the disks, which must be able to save whatever the nodes take. */
class SmallDisksStoriesTest extends Story {
    private static final int MIB = 1 << 20;
    private static final int DISK_BYTES = 6 * MIB;

    private Relay relay;

    @Override
    Setup setup() {
        return new Setup(3)
                .groups(1, 3)
                .stateBytes(64 * MIB)
                .logBytes(8 * MIB)
                .segmentBytes(MIB / 8)
                .diskReserveBytes(4 * MIB);
    }

    @BeforeEach
    void shrinkTheDisks() {
        List.of(a, b, c).forEach(machine -> machine.drive().disk().setCapacity(DISK_BYTES));
        world.runFor(SECOND);
    }

    @AfterEach
    void theStateFitsTwice() {
        assertThat(bytesOn(a)).isBetween(MIB / 8L, DISK_BYTES / 2L);
    }

    @Test
    void namedReadersAreRefusedBeforeTheirResultsOutgrowTheDisk() {
        for (int i = 0; i < 100; i++) {
            assertReturns(send(ModelRequest.of("map", "rows", "set", "%03d".formatted(i), new byte[2000])), true);
        }
        SimulatedClient reader = cluster.connectAs("reader", null);
        Status last = Status.OK;
        for (int i = 0; i < 100 && last == Status.OK; i++) {
            last = resultOf(reader.follow(reader.muster().callAsync("map", "rows", "page", "%03d".formatted(i), 50)))
                    .status();
            world.runFor(50 * MILLISECOND);
        }
        assertThat(last).isEqualTo(Status.NO_ROOM);
        assertReturns(send(ModelRequest.of("map", "rows", "delete")), true);
    }

    @Test
    void aNamedWorkerGoesOnBesideANodeWhoseReserveIsHalfGone() {
        assertReturns(clientOnlyOf(a).call(ModelRequest.of("value", "small", "set", new byte[MIB / 8])), null);
        assertReturns(send(ModelRequest.of("counter", "claims", "add", 1)), 1);
        c.drive().disk().setCapacity(2 * MIB);
        world.runFor(SECOND);
        SimulatedClient worker = cluster.connectAs("worker", null);

        assertThat(resultOf(worker.follow(worker.muster().callAsync("counter", "claims", "add", 1)))
                        .status())
                .isEqualTo(Status.OK);
    }

    @Test
    void aNodeOutlivesAnotherProgramTakingItsReserve() {
        assertReturns(clientOnlyOf(a).call(ModelRequest.of("value", "small", "set", new byte[MIB / 8])), null);
        c.drive().disk().setCapacity(1);
        add(3);
        world.runFor(100 * MILLISECOND);

        assertThat(c.running()).as("the node").isNotNull();
        c.drive().disk().setCapacity(DISK_BYTES);
        b.crash();
        assertReturns(clientOnlyOf(c).call(ADD), 4L);
    }

    @Test
    void aSmallCheckpointIsSavedHoweverLowADiskIs() {
        SimulatedClient worker = cluster.connectAs("worker", null);
        assertReturns(clientOnlyOf(a).call(ModelRequest.of("value", "data", "set", new byte[MIB / 2])), null);
        c.drive().disk().setCapacity(7 * MIB / 4);
        world.runFor(SECOND);

        assertThat(resultOf(worker.follow(worker.muster().checkpointAsync(new byte[1])))
                        .status())
                .isEqualTo(Status.OK);
        assertThat(c.running()).isNotNull();
    }

    @Test
    void largeWritesThatAreRefusedStayOutOfTheLog() {
        SimulatedClient writer = clientOnlyOf(a);
        assertReturns(writer.call(ModelRequest.of("value", "small", "set", new byte[MIB / 4])), null);
        List.of(a, b, c).forEach(machine -> machine.drive().disk().setCapacity(4 * MIB));
        world.runFor(SECOND);
        long logBefore = a.running().store().logBytes();
        Answer large = writer.follow(writer.muster().callAsync("value", "large", "set", new byte[3 * MIB]));

        assertThat(resultOf(large).status()).isEqualTo(Status.FULL);
        assertThat(a.running().store().logBytes()).isLessThan(logBefore + MIB);
    }

    @Test
    void aTaskHearsThatItsLargeWriteIsRefused() {
        SimulatedClient worker = clientOnlyOf(a);
        assertReturns(worker.call(ModelRequest.of("value", "small", "set", new byte[MIB / 4])), null);
        CompletableFuture<Object> computed = new CompletableFuture<>();
        Answer run = worker.follow(worker.muster().tasks("set", 1).runAsync(task -> {
            task.value("large").set(new byte[3 * MIB]);
            return computed;
        }));
        world.runFor(SECOND);
        List.of(a, b, c).forEach(machine -> machine.drive().disk().setCapacity(4 * MIB));
        world.runFor(SECOND);
        worker.process().after(0, () -> computed.complete(true));

        assertThat(resultOf(run).status()).isEqualTo(Status.FULL);
    }

    @Test
    void aRedisDeleteIsServed() {
        assertThat(statusOfDeleting(100)).isEqualTo(Status.OK);
    }

    @Test
    void soIsOneOfSeveralMegabytes() {
        assertThat(statusOfDeleting(3000)).isEqualTo(Status.OK);
    }

    @Test
    void soIsOneWhileAReplicaIsDown() {
        lowerTheDisks();
        c.crash();
        world.runFor(5 * SECOND);
        for (int fields : new int[] {3000, 1200, 100}) {
            assertThat(statusOf(sendRedis("HDEL", fields))).isEqualTo(Status.OK);
        }

        c.start();
        untilHealthy();
        assertThat(statusOf(sendRedis("HDEL", 1200))).isEqualTo(Status.OK);
    }

    @ParameterizedTest
    @ValueSource(ints = {1200, 2000, 3000})
    void aReplicaCatchesUpThoughItsDiskCannotLogTheDeletesThatItMissed(int fields) {
        lowerTheDisks();
        c.drive().disk().setCapacity(2 * MIB);
        Runnable resume = c.pause();
        world.runFor(5 * SECOND);
        for (int i = 0; i < 4; i++) {
            assertThat(statusOf(sendRedis("HDEL", fields))).isEqualTo(Status.OK);
        }

        Object run = c.running();
        resume.run();
        untilHealthy();
        assertThat(c.running()).isNotNull().isSameAs(run);
    }

    @Test
    void aReplicaWithNoRoomForASnapshotCatchesUpFromTheLog() {
        assertReturns(clientOnlyOf(a).call(ModelRequest.of("value", "data", "set", new byte[MIB / 4])), null);
        lowerTheDisks();
        world.runFor(10 * SECOND);
        c.drive().disk().setCapacity(c.drive().disk().usedBytes() + 9 * MIB / 8);
        c.crash();
        world.runFor(5 * SECOND);
        assertThat(statusOf(sendRedis("HDEL", 450))).isEqualTo(Status.OK);

        c.start();
        untilHealthy();
        b.crash();
        assertThat(statusOf(sendRedis("HDEL", 1))).isEqualTo(Status.OK);
        assertThat(c.running()).isNotNull();
    }

    @Test
    void aBurstOfLongDeletesIsServedAndFillsNoDisk() {
        lowerTheDisks();
        List<CompletableFuture<byte[]>> results =
                IntStream.range(0, 6).mapToObj(_ -> sendRedis("HDEL", 1200)).toList();

        assertThat(results).map(this::statusOf).containsOnly(Status.OK);
        assertThat(List.of(a, b, c)).allMatch(machine -> machine.running() != null);
    }

    @Test
    void aDeleteThatOneFollowersDiskCannotLogIsRefused() {
        lowerTheDisks();
        c.drive().disk().setCapacity(2 * MIB);
        world.runFor(SECOND);

        assertThat(statusOf(sendRedis("HDEL", 2500))).isEqualTo(Status.FULL);
    }

    @Test
    void longDeletesDoNotPileUpForAStalledDisk() {
        lowerTheDisks();
        c.drive().stall(100 * SECOND);
        List<Status> statuses = IntStream.range(0, 8)
                .mapToObj(_ -> {
                    world.runFor(2 * SECOND);
                    return statusOf(sendRedis("HDEL", 1200));
                })
                .toList();
        c.drive().endStall();
        world.runFor(5 * SECOND);

        assertThat(c.running()).isNotNull();
        assertThat(statuses.subList(1, 8)).containsOnly(Status.FULL);
        assertThat(statusOf(sendRedis("HDEL", 1200))).isEqualTo(Status.OK);
    }

    @Test
    void aLongReadIsServed() {
        lowerTheDisks();

        assertThat(statusOf(sendRedis("HMGET", 5000))).isEqualTo(Status.OK);
    }

    private Status statusOfDeleting(int fields) {
        lowerTheDisks();
        return statusOf(sendRedis("HDEL", fields));
    }

    private void lowerTheDisks() {
        assertReturns(send(ModelRequest.of("value", "small", "set", new byte[MIB / 4])), null);
        List.of(a, b, c).forEach(machine -> machine.drive().disk().setCapacity(4 * MIB));
        world.runFor(SECOND);
        relay = a.running().node().newRelay(a.running()::execute);
    }

    private CompletableFuture<byte[]> sendRedis(String name, int fields) {
        RedisCommand command = RedisCommand.valueOf(name);
        byte[][] words = new byte[2 + fields][1000];
        words[0] = name.getBytes(UTF_8);
        words[1] = "k".getBytes(UTF_8);
        ByteWriter call = new ByteWriter();
        if (command.onlyReads()) {
            CallHeader.unrecorded(call, 0, CallHeader.DEFAULT_NAMESPACE);
        }
        Operation.begin(call, RedisScript.TYPE, "k", RedisScript.METHOD);
        new RedisScript(2, false, List.of(new RedisScript.Step(command, words))).write(call);
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        if (command.onlyReads()) {
            relay.taskPort().call(call, () -> {}, result::complete);
        } else {
            relay.taskPort()
                    .callOnce(CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, call, () -> {}, result::complete);
        }
        return result;
    }

    private Status statusOf(CompletableFuture<byte[]> result) {
        within(10 * SECOND, () -> {
            a.running().execute(relay::turn);
            return result.isDone();
        });
        return Status.of(result.join()[0]);
    }

    @Test
    void aCounterStillCountsWhileAnotherProgramHasFilledOneDisk() {
        assertReturns(send(ADD), 1L);
        c.drive().disk().setCapacity(c.drive().disk().usedBytes() + MIB / 4);
        world.runFor(SECOND);

        assertReturns(send(ADD), 2L);
        assertThat(call(ModelRequest.of("value", "model", "set", new byte[100])).status())
                .isEqualTo(Status.FULL);

        c.drive().disk().setCapacity(DISK_BYTES);
        world.runFor(SECOND);
        assertReturns(send(ModelRequest.of("value", "model", "set", new byte[MIB / 8])), null);
    }

    @Test
    void aBurstOfSmallMergesIsRefusedBeforeItOutgrowsTheDisk() {
        SimulatedClient writer = clientOnlyOf(a);
        NdArray bulky = Bulky.taking(64 << 10);
        List<Answer> answers = IntStream.range(0, 100)
                .mapToObj(i -> writer.follow(writer.muster().callAsync("map", "stats", "merge", "k" + i, bulky)))
                .toList();
        assertThat(answers).map(answer -> resultOf(answer).status()).containsOnly(Status.OK, Status.FULL);
    }
}
