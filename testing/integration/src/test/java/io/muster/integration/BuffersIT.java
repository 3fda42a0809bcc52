package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that together are far more than a small node could hold. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BuffersIT {
    @TempDir
    Path scratch;

    private final List<Socket> sockets = new ArrayList<>();
    private LocalCluster cluster;
    private Muster muster;
    private String redis;
    private int nodes = 1;

    @AfterEach
    void theNodeLives() throws Exception {
        boolean lives = allNodesRun();
        for (Socket socket : sockets) {
            socket.close();
        }
        muster.close();
        cluster.delete();
        assertThat(lives).as("the node lives").isTrue();
    }

    @Test
    void idleRedisConnectionsKeepNoReplies() throws Exception {
        start("");
        muster.value("model").set(bytesOf(900_000));
        for (int i = 0; i < 400; i++) {
            assertThat(bulkLength(say("GET model").getInputStream())).isEqualTo(900_000);
        }
    }

    @Test
    void slowRedisReadersGetTheirRepliesInTurn() throws Exception {
        start("");
        muster.value("model").set(bytesOf(8_000_000));
        for (int i = 0; i < 60; i++) {
            say("GET model");
        }
        Thread.sleep(1000);
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> lengths = sockets.stream()
                    .map(socket -> readers.submit(() -> bulkLength(socket.getInputStream())))
                    .toList();
            for (Future<Integer> length : lengths) {
                assertThat(length.get()).isEqualTo(8_000_000);
            }
        }
    }

    @Test
    void redisClientsThatDoNotReadMakeWayForOthers() throws Exception {
        start("-XX:MaxDirectMemorySize=96m");
        muster.value("model").set(bytesOf(12_000_000));
        for (int i = 0; i < 12; i++) {
            Socket client = say("GET model");
            client.setSoTimeout(25_000); // Less than a client that is in nobody's way is waited for.
            assertThat(client.getInputStream().read()).isEqualTo('$');
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void longRedisCallsThatAreUnderWayAreCounted(boolean inTransaction) throws Exception {
        start("");
        String value = "$8000000\r\n" + "x".repeat(8_000_000) + "\r\n";
        byte[] command = (inTransaction
                        ? "MULTI\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n" + value + "EXEC\r\nQUIT\r\n"
                        : "*5\r\n$11\r\nMUSTER.CALL\r\n$5\r\nvalue\r\n$1\r\nk\r\n$3\r\nset\r\n" + value + "QUIT\r\n")
                .getBytes(UTF_8);
        assertThat(sendAtOnce(60, _ -> command))
                .containsOnly(inTransaction ? "+OK\r\n+QUEUED\r\n*1\r\n+OK\r\n+OK\r\n" : "$-1\r\n+OK\r\n");
    }

    /** A value of just over half a region takes a whole one, in each of its copies. Short fields hide a command's length. */
    @ParameterizedTest
    @CsvSource({"1, 530000", "2000, 500"})
    void manyRedisWritersFitBesideTheDataOfANearlyFullNode(int fields, int bytes) throws Exception {
        start("");
        fill(90);
        List<String> words = new ArrayList<>(List.of("HSET", "model"));
        IntStream.range(0, fields).forEach(field -> words.addAll(List.of("f" + field, "x".repeat(bytes))));
        byte[] command = commandThenQuit(words);

        assertThat(sendAtOnce(200, _ -> command)).containsOnly(":" + fields + "\r\n+OK\r\n", ":0\r\n+OK\r\n");
    }

    @Test
    void pipelinesOfTheLongestCommandsTakeTurns() throws Exception {
        start("");
        String set = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$15000000\r\n" + "x".repeat(15_000_000) + "\r\n";
        byte[] pipeline = (set.repeat(3) + "QUIT\r\n").getBytes(UTF_8);

        assertThat(assertTimeoutPreemptively(Duration.ofMinutes(1), () -> sendAtOnce(4, _ -> pipeline)))
                .containsOnly("+OK\r\n".repeat(4));
    }

    @Test
    void waitingRedisContributionsFitBesideTheDataOfANearlyFullNode() throws Exception {
        start("");
        fill(98);
        int parties = 46;
        String vector = "1000000000000000000,".repeat(66_000) + "1";
        List<String> replies = sendAtOnce(
                parties,
                party -> commandThenQuit(List.of(
                        "MUSTER.CALL", "allreduce", "wide", "reduce", "" + parties, "" + party, "0", "max", vector)));

        assertThat(replies.stream().map(reply -> reply.lines().findFirst().orElse("")))
                .containsOnly("*66001");
    }

    /** Together they are more than commands may hold, so those that wait must let the others in. */
    @Test
    void longRedisContributionsThatWaitLeaveRoomForTheOtherParties() throws Exception {
        start("");
        int parties = 44;
        String vector = "1000000000000000000,".repeat(50_000) + "1";
        List<String> replies = sendAtOnce(
                parties,
                party -> commandThenQuit(List.of(
                        "MUSTER.CALL", "allreduce", "wide", "reduce", "" + parties, "" + party, "0", "max", vector)));
        assertThat(replies.stream().map(reply -> reply.lines().findFirst().orElse("")))
                .containsOnly("*50001");
    }

    @Test
    void longRepliesToCommandsThatGoTogetherComeInOrder() throws Exception {
        start("-Xmx512m");
        StringBuilder pipeline = new StringBuilder("MUSTER.ORDER KEY");
        for (int i = 0; i < 60; i++) {
            muster.value("tree" + i).set(bytesOf(2_000_000 + i));
            pipeline.append("\r\nGET tree").append(i);
        }
        InputStream replies = new BufferedInputStream(say(pipeline.toString()).getInputStream());
        assertThat(line(replies)).isEqualTo("+OK");
        for (int i = 0; i < 60; i++) {
            assertThat(bulkLength(replies)).isEqualTo(2_000_000 + i);
        }
    }

    @Test
    void anArrayWhoseTextIsTooLongIsRefusedAndStaysInItsQueue() throws Exception {
        start("");
        float[] weights = new float[3_500_000];
        Arrays.fill(weights, 0.12345678f);
        muster.value("weights").set(weights);
        assertThat(line(say("MUSTER.CALL value weights get").getInputStream())).startsWith("-TOO_LARGE");
        muster.value("weights").set(Arrays.copyOf(weights, 2_000_000));
        assertThat(bulkLength(say("MUSTER.CALL value weights get").getInputStream()))
                .isEqualTo("float32:".length() + 2_000_000 * "0.12345678,".length() - 1);

        muster.value("weights").delete();
        muster.call("queue", "models", "put", weights);
        assertThat(line(say("MUSTER.CALL CLIENT ada SEQ 1 queue models take").getInputStream()))
                .startsWith("-TOO_LARGE");
        assertThat(Arrays.equals(
                        (float[]) muster.awaitAsync("queue", "models", "take").join(), weights))
                .isTrue();
    }

    @Test
    void frozenWorkersStayWithinTheLimitOfDirectMemory() throws Exception {
        start("-XX:MaxDirectMemorySize=48m");
        ByteWriter frames = new ByteWriter();
        int begun = Frames.begin(frames, Frames.HELLO);
        frames.i32(Frames.MAGIC).varint(Frames.VERSION).text("").endSection(begun);
        begun = Frames.begin(frames, Frames.CALL);
        CallHeader.unrecorded(frames.varint(1), 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(frames, "value", "model", "get").endSection(begun);
        muster.value("model").set(bytesOf(1_000_000));
        for (int i = 0; i < 200; i++) {
            connect(cluster.node(0).address()).getOutputStream().write(frames.toArray());
        }
        Thread.sleep(2000);
        assertThat(cluster.node(0).isRunning()).isTrue();
        assertThat(muster.counter("calls").addAndGet(1)).isEqualTo(1);
    }

    /** Each kind of client stays within the bounds of its own buffers. */
    @Test
    void longWritesAndReadsOfEveryKindFitBesideTheDataOfNearlyFullNodes() throws Exception {
        nodes = 3;
        start("");
        byte[] value = bytesOf(11_000_000);
        long[] vector = new long[value.length / 16];
        Arrays.fill(vector, 1L << 40);
        List<Callable<Object>> clients = new ArrayList<>();
        for (String name : List.of("big0", "big1")) {
            muster.value(name).set(value);
            muster.call("map", "sums" + name, "merge", "k", vector);
            byte[] set = commandThenQuit(List.of("SET", name, "x".repeat(value.length)));
            for (int i = 0; i < 6; i++) {
                Socket writer = connect(redis);
                Socket reader = connect(redis);
                clients.add(() -> {
                    writer.getOutputStream().write(set);
                    return assertThat(line(writer.getInputStream())).matches("\\+OK|-OOM .*");
                });
                clients.add(() -> {
                    reader.getOutputStream().write(("GET " + name + "\r\n").getBytes(UTF_8));
                    return assertThat(bulkLength(reader.getInputStream())).isEqualTo(value.length);
                });
                clients.add(ownClient(own -> own.value(name).set(value)));
                clients.add(ownClient(own -> own.call("map", "sums" + name, "merge", "k", vector)));
                clients.add(ownClient(own -> assertThat(own.value(name).get()).isNotNull()));
            }
        }
        fill(44);
        String share = "x".repeat(2_750_000);
        for (int party = 0; party < 6; party++) {
            List<String> words = List.of("MUSTER.CALL", "allreduce", "a", "allgather", "99", "" + party, "0", share);
            connect(redis).getOutputStream().write(commandThenQuit(words));
        }

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Object>> ends = clients.stream().map(threads::submit).toList();
            while (allNodesRun() && !ends.stream().allMatch(Future::isDone)) {
                Thread.sleep(100);
            }
            threads.shutdownNow();
            assertThat(allNodesRun()).as("all nodes live").isTrue();
            for (Future<Object> end : ends) {
                end.get();
            }
        }
    }

    /** The pieces of other calls count as data, so a node may be full for a moment. */
    private Callable<Object> ownClient(Consumer<Muster> call) {
        return Executors.callable(() -> {
            try (Muster own = Muster.builder()
                    .addresses(cluster.node(0).address())
                    .deadline(Duration.ofMinutes(2))
                    .connect()) {
                IntStream.range(0, 2).forEach(_ -> call.accept(own));
            } catch (MusterException e) {
                assertThat(e.status()).isEqualTo(Status.FULL);
            }
        });
    }

    private boolean allNodesRun() {
        return IntStream.range(0, nodes).allMatch(node -> cluster.node(node).isRunning());
    }

    private void start(String flags) throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m " + flags)
                .run("local start --nodes", nodes, "--port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        muster = cluster.client().connect();
        redis = cluster.view().map().member(0).resp();
    }

    private void fill(int mebibytes) {
        IntStream.range(0, mebibytes).forEach(i -> muster.call("queue", "data" + i, "put", (Object) bytesOf(1 << 20)));
    }

    private static byte[] commandThenQuit(List<String> words) {
        return words.stream()
                .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
                .collect(Collectors.joining("", "*" + words.size() + "\r\n", "QUIT\r\n"))
                .getBytes(UTF_8);
    }

    private List<String> sendAtOnce(int clients, IntFunction<byte[]> commands) throws Exception {
        List<Callable<String>> talks = new ArrayList<>();
        for (int i = 0; i < clients; i++) {
            Socket socket = connect(redis);
            byte[] sent = commands.apply(i);
            talks.add(() -> {
                socket.getOutputStream().write(sent);
                return new String(socket.getInputStream().readAllBytes(), UTF_8);
            });
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAll(talks).stream().map(Future::resultNow).toList();
        }
    }

    private static byte[] bytesOf(int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) -1);
        return bytes;
    }

    private Socket say(String lines) throws IOException {
        Socket socket = connect(redis);
        socket.getOutputStream().write((lines + "\r\n").getBytes(UTF_8));
        return socket;
    }

    private Socket connect(String address) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.setSoTimeout(120_000);
        socket.connect(new InetSocketAddress(
                Address.parse(address).host(), Address.parse(address).port()));
        return socket;
    }

    /** Reads a whole bulk string. */
    private static int bulkLength(InputStream in) throws IOException {
        String head = line(in);
        assertThat(head).startsWith("$");
        int length = Integer.parseInt(head.substring(1));
        in.skipNBytes(length + 2);
        return length;
    }

    private static String line(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next >= 0 && next != '\n'; next = in.read()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
