package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.node.env.NodeSettings;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.server.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that send nonsense, stall or never read, against a node with little memory. Others must not notice. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnrulyClientsIT {
    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster bystander;
    private static long calls;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startNode() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx512m")
                .run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        bystander = cluster.client().deadline(Duration.ofMinutes(2)).connect();
    }

    @AfterEach
    void othersAreUndisturbed() throws IOException {
        assertThat(bystander.call("counter", "calls", "add", 1)).isEqualTo(++calls);
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @AfterAll
    static void deleteCluster() throws IOException {
        bystander.close();
        cluster.delete();
    }

    @Test
    void otherProtocolsAreToldWhatThisPortIs() throws IOException {
        byte[] falsePeer =
                new ByteWriter().i32(3).u8(Frames.PEER_HELLO).u8(0).u8(0).toArray();
        for (byte[] bytes : List.of("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8), new byte[8], falsePeer)) {
            Socket socket = connect();
            socket.getOutputStream().write(bytes);
            assertThat(readFrame(socket)).startsWith(Frames.GOODBYE, Status.MALFORMED.code());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "HELLO, 5, upgrade the client",
        "HELLO, 9, upgrade the cluster",
        "PEER_HELLO, 5, the same release",
        "PEER_HELLO, 9, the same release"
    })
    void otherVersionsAreToldWhatToUpgrade(String greeting, int version, String advice) throws IOException {
        ByteWriter hello = new ByteWriter();
        int begun = Frames.begin(hello, greeting.equals("HELLO") ? Frames.HELLO : Frames.PEER_HELLO);
        hello.i32(Frames.MAGIC).varint(version).text("").endSection(begun);
        Socket socket = connect();
        socket.getOutputStream().write(hello.toArray());
        assertThat(readFrame(socket))
                .startsWith(Frames.GOODBYE, Status.MALFORMED.code())
                .asString(UTF_8)
                .contains("version " + version, "version " + Versions.CURRENT, advice);
    }

    @Test
    void aConnectionThatSaysNothingIsClosed() throws IOException {
        assertThat(connect().getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void aFrameOverTheLimitIsRefusedFromItsLengthAlone() throws IOException {
        Socket socket = greeted();
        socket.getOutputStream()
                .write(new ByteWriter().i32(Limits.MAX_FRAME_BYTES + 1).toArray());
        assertThat(readFrame(socket)).startsWith(Frames.GOODBYE, Status.TOO_LARGE.code());
    }

    @Test
    void theLargestCallGetsThroughBesideHalfSentOnes() throws IOException {
        beginLargestFrames(8);
        byte[] value = new byte[16 << 20];
        new Random(1).nextBytes(value);
        bystander.call("value", "large", "set", (Object) value);
        assertThat(Arrays.mismatch((byte[]) bystander.read("value", "large", "get"), value))
                .isEqualTo(-1);
    }

    @Test
    void aCallThatThisHeapCouldNeverTakeIsRefusedOnAConnectionThatGoesOn() {
        assertThatThrownBy(() -> bystander.value("too-large").set(new byte[60 << 20]))
                .isInstanceOfSatisfying(
                        DidNotHappenException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(Status.FULL))
                .hasMessageContaining("heap");
        assertThat(bystander.value("too-large").get()).isNull();
    }

    @Test
    void stalledRedisCommandsMakeWayForOneThatWaits() throws IOException {
        byte[] unfinished = ("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16000000\r\n" + "x".repeat(16_000_000)).getBytes(UTF_8);
        for (int i = 0; i < 5; i++) {
            redis().getOutputStream().write(unfinished);
        }
        sockets.getLast().getOutputStream().write("\r\n".getBytes(UTF_8));
        assertThat(sockets.getLast().getInputStream().readNBytes(5))
                .asString(UTF_8)
                .isEqualTo("+OK\r\n");
        assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void slowRedisClientsDoNotHoldUpOrdinaryCommands() throws Exception {
        Socket writer = redis();
        writer.getOutputStream().write("*3\r\n$3\r\nSET\r\n$1\r\nw\r\n$16000000\r\n".getBytes(UTF_8));
        writer.getOutputStream().write(new byte[1 << 20]);
        assertThat(setByRedis("k", 4 << 20)).isEqualTo("+OK\r\n");
        List<Socket> readers = List.of(redis(), redis(), redis(), redis());
        for (Socket reader : readers) {
            reader.getOutputStream().write("GET k\r\n".repeat(200).getBytes(UTF_8));
        }

        CompletableFuture<String> set = new CompletableFuture<>();
        for (int step = 0; step < 600 && !set.isDone(); step++) {
            for (Socket reader : readers) {
                assertThat(reader.getInputStream().readNBytes(100_000)).hasSize(100_000);
            }
            writer.getOutputStream().write(new byte[20_000]);
            if (step == 40) {
                set.completeAsync(
                        () -> setByRedis("a", 200_000) + setByRedis("b", 4 << 20), Thread::startVirtualThread);
            }
            Thread.sleep(50);
        }
        assertThat(set).isCompletedWithValue("+OK\r\n+OK\r\n");
    }

    @Test
    void halfSentFramesNeitherFillTheHeapNorHoldUpOrdinaryCalls() throws IOException {
        beginLargestFrames(100);
        bystander.call("value", "histogram", "set", (Object) new byte[256 << 10]);
        Socket stillQueued = sockets.get(50);
        stillQueued.setSoTimeout(1);
        // Those in line are sent pongs, so read past them: one connection has not ended, and the other has.
        assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(stillQueued.getInputStream()::readAllBytes);
        ByteReader untilItEnded =
                new ByteReader(sockets.getFirst().getInputStream().readAllBytes());
        while (untilItEnded.hasMore()) {
            assertThat(untilItEnded.raw(untilItEnded.i32())).startsWith(Frames.PONG);
        }
    }

    @Test
    void clientsThatNeverReadAreClosed() throws IOException {
        bystander.call("value", "big", "set", (Object) new byte[256 << 10]);
        ByteWriter read = new ByteWriter();
        int begun = Frames.begin(read, Frames.CALL);
        CallHeader.unrecorded(read.varint(1), 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(read, "value", "big", "get").endSection(begun);
        List<Socket> deaf = List.of(greeted(), greeted(), greeted());

        // Side by side, since the node bears with each for 15 s.
        List<CompletableFuture<Void>> closings = deaf.stream()
                .map(socket -> CompletableFuture.runAsync(
                        () -> assertThatIOException().isThrownBy(() -> {
                            while (true) {
                                socket.getOutputStream().write(read.toArray());
                            }
                        }),
                        Thread::startVirtualThread))
                .toList();
        closings.forEach(CompletableFuture::join);
    }

    @Test
    void aChainThatIsBadlyCutOrTooLongIsRefusedBeforeAnyOfItRuns() throws IOException {
        Socket socket = greeted();
        byte[] add = link("cut", 1, "counter", "unchained", "add", 1);
        for (byte[] end : List.of(new byte[] {1}, new byte[] {2, 0, 0, 0, 0}, new byte[] {-1, -1, -1, -1})) {
            sendChain(socket, List.of(add, end));
            assertThat(readStatus(socket)).isEqualTo(Status.MALFORMED);
        }
        sendChain(socket, List.of());
        assertThat(readStatus(socket)).isEqualTo(Status.MALFORMED);
        sendChain(socket, Collections.nCopies(Limits.MAX_CHAIN_CALLS + 1, add));
        assertThat(readStatus(socket)).isEqualTo(Status.TOO_LARGE);

        assertThat(bystander.counter("unchained").get()).isZero();
    }

    @Test
    void aChainStopsAtACallThatMakesNoSenseOrIsNotAllowed() throws IOException {
        Socket socket = greeted();
        byte[] first = link("stops", 1, "counter", "stopped", "add", 1);
        byte[] last = link("stops", 3, "counter", "stopped", "add", 10);
        Map<Status, byte[]> obstacles = Map.of(
                Status.MALFORMED,
                new byte[] {1, 0, 0, 0, 3},
                Status.DENIED,
                link("stops", 2, "$cluster", "any", "anything"));
        for (var obstacle : obstacles.entrySet()) {
            sendChain(socket, List.of(first, obstacle.getValue(), last));
            assertThat(List.of(readStatus(socket), readStatus(socket))).containsExactly(Status.OK, obstacle.getKey());
        }

        assertThat(bystander.counter("stopped").get()).isEqualTo(1);
    }

    @Test
    void aSlowReaderOfAChainsLargeResultsHoldsItUpAndLosesNothing() throws Exception {
        int reads = 100;
        byte[] value = new byte[1 << 20];
        new Random(2).nextBytes(value);
        bystander.value("model").set(value);
        List<byte[]> links = new ArrayList<>();
        for (int i = 0; i < reads; i++) {
            links.add(link("slow", 2 * i + 1, "counter", "fetched", "add", 1));
            links.add(link("slow", 2 * i + 2, "value", "model", "get"));
        }
        Socket socket = greeted();
        sendChain(socket, links);
        Thread.sleep(1000);
        assertThat(bystander.counter("fetched").get()).isLessThan(reads / 2);

        for (long i = 1; i <= reads; i++) {
            assertThat(readResult(socket)).isEqualTo(Values.result(i));
            assertThat(Arrays.mismatch(readResult(socket), Values.result(value)))
                    .isEqualTo(-1);
        }
    }

    private static byte[] link(String client, long number, String type, String name, String method, Object... values) {
        ByteWriter out = new ByteWriter();
        int begun = out.beginSection();
        CallHeader.named(
                out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, client.getBytes(UTF_8), number, 0);
        Operation.begin(out, type, name, method);
        Arrays.stream(values).forEach(value -> Values.write(out, value));
        out.endSection(begun);
        return out.toArray();
    }

    private static void sendChain(Socket socket, List<byte[]> links) throws IOException {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, Frames.CHAIN);
        links.forEach(out.varint(1)::raw);
        out.endSection(begun);
        socket.getOutputStream().write(out.toArray());
    }

    private static Status readStatus(Socket socket) throws IOException {
        return Status.of(readResult(socket)[0]);
    }

    private static byte[] readResult(Socket socket) throws IOException {
        ByteReader reply = new ByteReader(readFrame(socket));
        assertThat(reply.u8()).isEqualTo(Frames.REPLY);
        reply.varint(); // The request id.
        reply.varint(); // The cluster time.
        return reply.raw(reply.remaining());
    }

    private void beginLargestFrames(int connections) throws IOException {
        byte[] start = new ByteWriter()
                .i32(NodeSettings.defaults(512 << 20).largestFrameBytes())
                .u8(Frames.CALL)
                .toArray();
        for (int i = 0; i < connections; i++) {
            greeted().getOutputStream().write(start);
        }
    }

    private Socket connect() throws IOException {
        Address address = Address.parse(cluster.node(0).address());
        sockets.add(new Socket(address.host(), address.port()));
        return sockets.getLast();
    }

    private Socket redis() throws IOException {
        Address address = Address.parse(cluster.view().map().member(0).resp());
        sockets.add(new Socket(address.host(), address.port()));
        return sockets.getLast();
    }

    private String setByRedis(String letter, int bytes) {
        try (Socket socket = redis()) {
            String set = "*3\r\n$3\r\nSET\r\n$1\r\n" + letter + "\r\n$" + bytes + "\r\n" + "x".repeat(bytes) + "\r\n";
            socket.getOutputStream().write(set.getBytes(UTF_8));
            return new String(socket.getInputStream().readNBytes(5), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Socket greeted() throws IOException {
        ByteWriter hello = new ByteWriter();
        int begun = Frames.begin(hello, Frames.HELLO);
        hello.i32(Frames.MAGIC).varint(Frames.VERSION).text("").endSection(begun);
        Socket socket = connect();
        socket.getOutputStream().write(hello.toArray());
        assertThat(readFrame(socket)).startsWith(Frames.WELCOME);
        return socket;
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        return socket.getInputStream()
                .readNBytes(new ByteReader(socket.getInputStream().readNBytes(4)).i32());
    }
}
