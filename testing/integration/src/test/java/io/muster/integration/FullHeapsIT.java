package io.muster.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Bursts of short calls that are large to apply or record, on the smallest heaps when they are nearly full. */
@Timeout(600)
class FullHeapsIT extends LocalClusterFixture {
    /** Of the 104 that such a heap holds. */
    private static final int MEBIBYTES = 88;

    private static final int LENGTH = (1 << 20) / Double.BYTES;
    private static final Duration DEADLINE = Duration.ofMinutes(3);

    @Test
    void everyNodeOutlivesThemAndStartsAgainWithTheSameHeap() throws Exception {
        Shell small = new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m");
        LocalCluster cluster = start(3, small);
        try (Muster muster = cluster.client().deadline(DEADLINE).connect();
                Muster named =
                        cluster.client().deadline(DEADLINE).clientName("worker").connect()) {
            IntStream.range(0, MEBIBYTES).forEach(i -> muster.call("map", "model", "set", "k" + i, vector(i)));
            muster.call("map", "counts", "merge", "loss", Double.NaN);
            muster.call("value", "{job}model", "set", "x".repeat(2 << 20));

            List<CompletableFuture<Object>> queued = IntStream.range(0, MEBIBYTES)
                    .mapToObj(i -> named.callAsync("map", "model", "put-if-absent", "k" + i, 0))
                    .toList();
            assertThatThrownBy(() -> queued.forEach(CompletableFuture::join))
                    .cause()
                    .isInstanceOfSatisfying(
                            MusterException.class,
                            refusal -> assertThat(refusal.status()).isEqualTo(Status.NO_ROOM));
            named.checkpoint(new byte[1]);
            int firstRefused = (int) queued.stream()
                    .takeWhile(call -> !call.isCompletedExceptionally())
                    .count();
            assertThat(onceThereIsRoom(() -> named.callAsync("map", "model", "put-if-absent", "k" + firstRefused, 0)))
                    .isEqualTo(vector(firstRefused));

            assertThatThrownBy(() -> IntStream.range(0, MEBIBYTES)
                            .forEach(i -> named.call("map", "model", "put-if-absent", "k" + i, 0)))
                    .isInstanceOfSatisfying(
                            MusterException.class,
                            refusal -> assertThat(refusal.status()).isEqualTo(Status.NO_ROOM));
            named.checkpoint(new byte[1]);
            List<Integer> refused = burst(
                    MEBIBYTES,
                    i -> muster.callAsync("map", "model", "put", "k" + i, 0)
                            .thenCompose(_ -> muster.callAsync("map", "model", "set", "k" + i, vector(i))));
            // The merge needs a vector under every key, and there is room again once the burst's results are freed.
            for (int i : refused) {
                onceThereIsRoom(() -> muster.callAsync("map", "model", "set", "k" + i, vector(i)));
            }
            burst(1, _ -> muster.callAsync("map", "model", "merge-all", sparseUpdate()));
            burst(1, _ -> muster.callAsync("map", "counts", "merge-all", manyCounts()));

            int port = Address.parse(cluster.view().map().member(0).resp()).port();
            String pipeline = "INCR {job}next\r\nGET {job}model\r\n";
            assertThat(redisBurst(port, 100, _ -> pipeline))
                    .allMatch(end -> end.endsWith("x\r\n") || end.contains("OOM"));
            assertThat(redisBurst(port, 100, _ -> "MULTI\r\n" + pipeline + "EXEC\r\n"))
                    .allMatch(end -> end.endsWith("x\r\n") || end.contains("memory"));
            assertThat(redisBurst(port, 12, FullHeapsIT::manyKeys)).anyMatch(end -> end.contains("OOM"));
        }
        assertThat(cluster.nodes()).allMatch(NodeProcess::isRunning);

        cluster.nodes().forEach(NodeProcess::kill);
        small.run("local start --dir", folder).succeeds();
        assertNothingIsLost(cluster);
        try (Muster muster = cluster.client().deadline(DEADLINE).connect()) {
            // None may be refused, though each result takes more than its value did.
            IntStream.range(0, MEBIBYTES)
                    .mapToObj(i ->
                            muster.callAsync("map", "model", "remove", "k" + i).thenAccept(_ -> {}))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(muster.map("model").size()).isZero();
        }
        for (NodeProcess node : cluster.nodes()) {
            assertThat(node.isRunning()).isTrue();
            assertThat(Files.readString(node.log())).doesNotContain("OutOfMemoryError");
        }
    }

    @Test
    void aRedisTransactionThatIsRefusedWholeGetsTheErrorThatRedisClientsKnow() throws Exception {
        LocalCluster cluster = start(1, new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m"));
        try (Muster muster = cluster.client().deadline(DEADLINE).connect()) {
            assertThat(burst(2200, _ -> muster.callAsync("queue", "q", "put", (Object) new byte[50_000])))
                    .isNotEmpty();
        }
        int port = Address.parse(cluster.view().map().member(0).resp()).port();
        String text = "x".repeat(60_000);

        assertThat(endOfReplies(port, "MULTI\r\nSET k " + text + "\r\nEXEC\r\n"))
                .contains("-OOM ");
        assertThat(endOfReplies(port, "MUSTER.CALL value k set " + text + "\r\n"))
                .contains("-FULL ");
    }

    private static Object onceThereIsRoom(Supplier<CompletableFuture<?>> call) throws Exception {
        List<CompletableFuture<?>> tries = new ArrayList<>();
        assertThat(Polling.await(DEADLINE, Duration.ofMillis(100), () -> {
                    tries.add(call.get());
                    return burst(1, _ -> tries.getLast()).isEmpty();
                }))
                .isTrue();
        return tries.getLast().join();
    }

    /** Each call is made or refused for want of room. Returns the numbers of the latter. */
    private static List<Integer> burst(int calls, IntFunction<CompletableFuture<?>> call) {
        List<CompletableFuture<Throwable>> failures = IntStream.range(0, calls)
                .mapToObj(i -> call.apply(i).handle((_, failure) -> failure))
                .toList();
        for (CompletableFuture<Throwable> ending : failures) {
            Throwable failure = ending.join();
            if (failure != null) {
                assertThat(failure.getCause() instanceof MusterException cause ? cause : failure)
                        .isInstanceOfSatisfying(
                                MusterException.class,
                                refusal -> assertThat(refusal.status()).isIn(Status.FULL, Status.NO_ROOM));
            }
        }
        return IntStream.range(0, calls)
                .filter(i -> failures.get(i).join() != null)
                .boxed()
                .toList();
    }

    /** Returns how each connection's replies end. */
    private static List<String> redisBurst(int port, int connections, IntFunction<String> commands) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return IntStream.range(0, connections)
                    .mapToObj(i -> CompletableFuture.supplyAsync(() -> endOfReplies(port, commands.apply(i)), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    private static String endOfReplies(int port, String commands) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(commands.getBytes(ISO_8859_1));
            socket.shutdownOutput();
            String replies = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
            return replies.substring(Math.max(0, replies.length() - 100));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static double[] vector(int first) {
        double[] vector = new double[LENGTH];
        Arrays.fill(vector, -0.0); // Packing would leave out positive zeros, and the heaps would not be full.
        vector[0] = first;
        return vector;
    }

    private static Map<String, Object> sparseUpdate() {
        return IntStream.range(0, MEBIBYTES)
                .boxed()
                .collect(Collectors.toMap(
                        i -> "k" + i, _ -> new SparseDoubles(LENGTH, new int[] {1}, new double[] {1})));
    }

    private static Map<String, Object> manyCounts() {
        Map<String, Object> counts = new HashMap<>(Map.of("loss", 0.25));
        IntStream.range(0, 550_000).forEach(i -> counts.put(Integer.toString(i, Character.MAX_RADIX), 1L));
        return counts;
    }

    private static String manyKeys(int connection) {
        int keys = 60_000;
        return IntStream.range(0, keys)
                .mapToObj(i -> "{" + connection + "}" + i)
                .map(key -> "$" + key.length() + "\r\n" + key + "\r\n$1\r\n1\r\n")
                .collect(Collectors.joining("", "*" + (1 + 2 * keys) + "\r\n$4\r\nMSET\r\n", ""));
    }
}
