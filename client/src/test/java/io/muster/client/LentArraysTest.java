package io.muster.client;

import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.NdArray;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LentArraysTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster).withLentArrays();
    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] lent = random.doubles(5000).toArray();
    private final double[] original = lent.clone();

    private static double[] vectorOf(Received received) {
        List<?> arguments = received.call().arguments();
        return (double[]) arguments.get(arguments.size() - 1);
    }

    @Test
    void everyKindOfArrayIsSentAsItsCopyWouldBe() {
        boolean[] truths = new boolean[20_000];
        truths[17_000] = true;
        Map<String, Object> arrays = Map.of(
                "doubles", NdArray.of(lent, 50, 100),
                "ints", random.ints(5000).toArray(),
                "truths", truths,
                "bytes", random.longs(20_000, 0, 200).toArray(),
                "shorts", random.longs(9000, -200, 200).toArray(),
                "halves", random.longs(5000, 0, 1 << 30).toArray(),
                "longs", random.longs(3000).toArray());
        muster.map("m").mergeAllAsync(arrays);

        assertThat(Values.result(cluster.next().call().arguments().get(0))).isEqualTo(Values.result(arrays));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2048, 4999})
    void anArrayThatIsChangedBeforeItIsSentFailsOnlyItsUserCall(int index) {
        var merge = muster.map("m").mergeAsync("k", lent);
        muster.counter("next").getAsync();
        lent[index] = -lent[index];

        assertThat(cluster.next().call().view().name()).hasToString("next");
        cluster.assertNothingSent();
        assertThat(failureOf(merge)).hasMessageContaining("changed while it was lent");
    }

    @Test
    void aChangeThatKeepsTheCrc32cIsFoundToo() {
        long castagnoliPolynomial = 0x105EC76F1L;
        var merge = muster.map("m").mergeAsync("k", lent);
        muster.counter("next").getAsync();
        lent[7] = Double.longBitsToDouble(Double.doubleToLongBits(lent[7]) ^ castagnoliPolynomial);

        assertThat(cluster.next().call().view().name()).hasToString("next");
        assertThat(failureOf(merge)).hasMessageContaining("changed while it was lent");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskSendsWhatEachWriteWasGivenOrNothing(boolean reusesTheArray) {
        var run = muster.tasks("t", 1).runAsync(task -> {
            task.map("m").merge("a", lent);
            task.counter("c").add(1);
            lent[7] += reusesTheArray ? 1 : 0;
            task.map("m").merge("b", lent);
            return CompletableFuture.completedFuture(task);
        });
        cluster.next().answer(new long[] {0});
        Received next = cluster.next();

        if (reusesTheArray) {
            assertThat(next.call().operation()).startsWith("tasks t release");
            assertThat(failureOf(run)).hasMessageContaining("changed while it was lent");
        } else {
            assertThat((List<?>) next.call().arguments().get(3))
                    .map(write -> (byte[]) write)
                    .containsExactly(
                            Operations.encode("map", "m", "merge", "a", original),
                            Operations.encode("counter", "c", "add", 1),
                            Operations.encode("map", "m", "merge", "b", original));
        }
    }

    @Test
    void aRetryHasTheSameValuesOrIsNotSent() {
        var merge = muster.map("m").mergeAsync("k", lent);
        cluster.next().connection().breakOff();
        cluster.run(100);
        Received retry = cluster.next();
        assertThat(vectorOf(retry)).isEqualTo(original);

        lent[3000]++;
        retry.connection().breakOff();
        cluster.run(1000);
        cluster.assertNothingSent();
        assertUnknown(merge, Status.NO_ANSWER);
    }

    @Test
    void aWaitThatOutlivesItsCallerGivesTheArrayBack() {
        var total = muster.allreduce("a", 2).reduceAsync(0, 0, lent);
        Received first = cluster.next();
        total.cancel(false);
        Arrays.fill(lent, 0);
        first.connection().breakOff();
        cluster.run(100);

        assertThat(vectorOf(cluster.next())).isEqualTo(original);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamedClientKnowsARepeatByTheValuesThatItFirstGave(boolean answeredUnknown) {
        Muster named = threeNodes().clientName("w").build(cluster).withDeadline(Duration.ofSeconds(1));
        var merge = named.withLentArrays().map("m").mergeAsync("k", lent);
        Received first = cluster.next();
        if (answeredUnknown) {
            first.refuse(Status.NO_ANSWER);
        }
        cluster.run(1000);
        assertUnknown(merge, Status.NO_ANSWER);

        lent[0]++;
        named.map("m").mergeAsync("k", original);
        Received repeat = cluster.next();
        assertThat(repeat.call().view().turn()).isEqualTo(1);
        assertThat(vectorOf(repeat)).isEqualTo(original);
    }

    @Test
    void aChainThatDoesNotLendMayReuseItsArray() {
        Muster named = threeNodes().clientName("w").build(cluster);
        named.chainAsync(next -> {
            next.map("m").mergeAsync("first", lent);
            lent[0]++;
            return next.map("m").mergeAsync("second", lent);
        });

        assertThat(vectorOf(cluster.next())).isEqualTo(original);
        assertThat(vectorOf(cluster.next())).isEqualTo(lent);
    }

    @Test
    void aChangeThatTheSocketMeetsBreaksOffTheFrameAndSparesOtherCalls() throws IOException, InterruptedException {
        try (SocketNode node = new SocketNode();
                Muster real = Muster.connect(node.address())) {
            double[] large = random.doubles(300_000).toArray();
            assertThat(real.map("m").put("k", large)).isEqualTo(large);

            // A callback runs on the I/O thread, which writes only when it has returned.
            CompletableFuture<?> held = real.counter("held").addAndGetAsync(1);
            CompletableFuture<?> careless = held.thenCompose(ignored -> {
                var put = real.withLentArrays().map("m").putAsync("k", large);
                large[large.length - 1]++;
                return put;
            });
            CompletableFuture<Long> other =
                    held.thenCompose(ignored -> real.counter("c").addAndGetAsync(7));
            node.held.take().run();

            assertThatThrownBy(careless::join).hasMessageContaining("changed while it was lent");
            assertThat(other.join()).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 47, 48, 61, 1000, 16_001})
    void aVectorIsReadWhereverItsReplyIsCut(int piece) {
        var first = muster.map("m").getDoublesAsync("k");
        var second = muster.map("m").getDoublesAsync("k");
        Received call = cluster.next();
        byte[] stream = new ByteWriter()
                .raw(NodeFrames.reply(call.call(), 0, Values.result(original)))
                .raw(NodeFrames.reply(cluster.next().call(), 0, Values.result(original)))
                .toArray();
        for (int at = 0; at < stream.length; at += piece) {
            call.connection().listener.received(stream, at, Math.min(piece, stream.length - at));
        }

        assertThat(first.getNow(null)).isEqualTo(original);
        assertThat(second.getNow(null)).isEqualTo(original);
    }
}
