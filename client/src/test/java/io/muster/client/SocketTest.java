package io.muster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SocketTest {
    private SocketNode node;
    private Muster muster;

    @BeforeEach
    void connect() throws IOException {
        node = new SocketNode();
        muster = Muster.connect(node.address());
    }

    @AfterEach
    void close() throws IOException {
        muster.close();
        node.close();
    }

    static void assertEchoes(Muster muster, int size) {
        byte[] value = new byte[size];
        new SplittableRandom(size).nextBytes(value);
        assertThat(Arrays.mismatch((byte[]) muster.map("m").put("key", value), value))
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 70_000, 16 << 20})
    void valuesUpToTheLimitGetThrough(int size) {
        assertEchoes(muster, size);
    }

    @Test
    void threadsThatShareAClientGetTheirOwnAnswersWhileConnectionsBreak() throws Exception {
        List<FutureTask<Boolean>> callers = new ArrayList<>();
        for (long from = 0; from < 16_000; from += 2000) {
            LongStream own = LongStream.range(from, from + 2000);
            callers.add(
                    new FutureTask<>(() -> own.allMatch(n -> muster.counter("c").addAndGet(n) == n)));
        }
        callers.forEach(caller -> new Thread(caller).start());
        for (int i = 0; i < 3; i++) {
            muster.counter("c").addAndGet(0);
            node.dropConnections();
        }
        for (FutureTask<Boolean> caller : callers) {
            assertThat(caller.get()).isTrue();
        }
    }

    @Test
    void clientsShareAFewThreads() {
        List<Muster> clients = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            clients.add(Muster.builder().addresses("localhost:" + node.port()).build());
        }
        List<CompletableFuture<Long>> calls = clients.stream()
                .map(client -> client.counter("c").addAndGetAsync(3))
                .toList();
        assertThat(calls).allSatisfy(call -> assertThat(call.join()).isEqualTo(3));
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().startsWith("muster-io"))
                .allMatch(Thread::isDaemon)
                .hasSizeBetween(1, Runtime.getRuntime().availableProcessors());
        clients.forEach(Muster::close);
    }

    @Test
    void aBlockingCallOnTheIoThreadFailsInsteadOfHanging() throws Exception {
        var nested = muster.counter("held")
                .addAndGetAsync(1)
                .thenApply(n -> muster.counter("c").addAndGet(2));
        var joined = muster.counter("held")
                .addAndGetAsync(1)
                .thenApply(n -> muster.counter("c").addAndGetAsync(2).join());
        node.held.take().run();
        node.held.take().run();
        assertThatThrownBy(joined::join).hasMessageContaining("I/O thread");
        assertThatThrownBy(nested::join)
                .hasCauseInstanceOf(IllegalStateException.class)
                .hasMessageContaining("I/O thread");
    }

    @Test
    void anInterruptedAwaitIsGivenUp() throws Exception {
        Barrier barrier = muster.barrier("held", 3);
        Thread caller = Thread.currentThread();
        FutureTask<SocketNode.Step> arrival = new FutureTask<>(() -> {
            SocketNode.Step answer = node.held.take();
            caller.interrupt();
            return answer;
        });
        new Thread(arrival).start();
        assertThatThrownBy(barrier::await)
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("interrupted");
        assertThat(Thread.interrupted()).isTrue();

        arrival.get().run();
        assertThatThrownBy(barrier::await).hasMessageContaining("was given up");
        assertThat(node.held).isEmpty();
    }

    @Test
    void anAwaitThatTimedOutAsAFutureIsGivenUp() throws Exception {
        Barrier barrier = muster.barrier("held", 3);
        var wait = barrier.awaitAsync();
        SocketNode.Step answer = node.held.take();
        assertThatThrownBy(wait.orTimeout(1, TimeUnit.MILLISECONDS)::join).hasMessageContaining("Timeout");
        answer.run();
        assertThatThrownBy(barrier::await).hasMessageContaining("was given up");
    }

    @Test
    void aFullQueueHoldsItsCallerBack() throws Exception {
        try (Muster small =
                Muster.builder().addresses(node.address()).maxQueuedBytes(1000).connect()) {
            small.map("held").putAsync("key", new byte[500]);
            FutureTask<Object> second = new FutureTask<>(() -> small.map("held").putAsync("key", new byte[500]));
            new Thread(second).start();
            SocketNode.Step answerFirst = node.held.take();
            node.held.take();
            assertThat(second).isNotDone();
            answerFirst.run();
            assertThat((CompletableFuture<?>) second.get()).isNotDone();
        }
    }

    @Test
    void connectingToNothingNamesTheCause() throws IOException {
        node.close();
        assertThatThrownBy(Muster.builder().addresses(node.address()).deadline(Duration.ofMillis(500))::connect)
                .isInstanceOf(DidNotHappenException.class)
                .hasMessageContaining(node.address());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "host", "host:", ":1", "host:70000", "host:x", "a:1,,b:2", "::1", "tcp://host:1"})
    void badAddressesAreRefused(String addresses) {
        assertThatThrownBy(() -> Muster.connect(addresses))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("HOST:PORT");
    }
}
