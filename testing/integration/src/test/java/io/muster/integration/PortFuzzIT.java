package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that a client sends to any port may halt a node, or even reach the guards that end its connection instead. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PortFuzzIT {
    private static final long FIRST_SEED = Long.getLong("fuzz.seed", 0);
    private static final int REQUESTS_PER_SEED = Integer.getInteger("fuzz.requests", 150);
    private static final int SEEDS = 32;

    /** A damaged request may rightly wait for ever, and is then left. */
    private static final int PATIENCE_MILLIS = 500;

    private final Set<String> answers = ConcurrentHashMap.newKeySet();
    private LocalCluster cluster;

    private interface Sender {
        void send(FuzzedRequests requests) throws IOException;
    }

    @BeforeEach
    void startNode(@TempDir Path scratch) throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx512m -XX:ActiveProcessorCount=2")
                .run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        try (Muster muster = cluster.client().connect()) {
            muster.namespaces().create("oak");
        }
    }

    @AfterEach
    void theNodeIsUnharmed() throws IOException {
        try (Muster muster = cluster.client().build()) {
            assertThat(Files.readString(cluster.node(0).log())).doesNotContain("\tat io.muster");
            assertThat(muster.call("counter", "unharmed", "add", 1)).isEqualTo(1L);
        } finally {
            cluster.delete();
        }
    }

    @Test
    void theMainPort() throws Exception {
        fromEverySeed(requests -> {
            for (int left = 4 * REQUESTS_PER_SEED; left > 0; ) {
                left -= sendFrames(requests, left);
            }
        });
        assertThat(answers).contains("OK", "BAD_ARGUMENT", "MALFORMED", "WAIT_LIMIT", "DENIED");
    }

    @Test
    void theRedisPort() throws Exception {
        String address = cluster.view().map().member(0).resp();
        fromEverySeed(requests -> {
            for (int i = 0; i < REQUESTS_PER_SEED; i++) {
                ByteWriter pipeline =
                        new ByteWriter().raw(requests.redisPipeline()).raw("\r\nQUIT\r\n".getBytes(UTF_8));
                exchange(address, pipeline.toArray()).lines().forEach(line -> answers.add(line.split(" ", 2)[0]));
            }
        });
        assertThat(answers).contains("+OK", "-ERR", "-BAD_ARGUMENT", "-MALFORMED", "-WAIT_LIMIT", "-NO_NAMESPACE");
    }

    @Test
    void theHttpPort() throws Exception {
        String address = cluster.view().map().member(0).http();
        fromEverySeed(requests -> {
            for (int i = 0; i < REQUESTS_PER_SEED / 5; i++) {
                exchange(address, requests.httpRequest()).lines().limit(1).forEach(answers::add);
            }
        });
        assertThat(answers).contains("HTTP/1.1 200 OK", "HTTP/1.1 400 Bad Request", "HTTP/1.1 404 Not Found");
    }

    private static void fromEverySeed(Sender sender) throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var senders = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).<Callable<Long>>mapToObj(seed -> () -> {
                sender.send(new FuzzedRequests(seed));
                return seed;
            });
            for (Future<Long> sent : threads.invokeAll(senders.toList())) {
                sent.get();
            }
        }
    }

    /** Sends frames on one connection until the node ends it, and returns how many, which is at least one. */
    private int sendFrames(FuzzedRequests requests, int most) throws IOException {
        int sent = 1;
        Socket socket = connect(cluster.node(0).address());
        try (socket) {
            write(
                    socket,
                    new ByteWriter()
                            .u8(Frames.HELLO)
                            .i32(Frames.MAGIC)
                            .varint(Frames.VERSION)
                            .text("")
                            .toArray());
            for (; sent < most; sent++) {
                write(socket, requests.frame(ping(socket)));
            }
        } catch (IOException _) {
            // It has said goodbye.
        }
        return sent;
    }

    /** Notes the replies that come before the pong, and returns the cluster's time. */
    private long ping(Socket socket) throws IOException {
        write(socket, new byte[] {Frames.PING});
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (true) {
            ByteReader frame = new ByteReader(in.readNBytes(Integer.reverseBytes(in.readInt())));
            int type = frame.u8();
            if (type == Frames.PONG) {
                return frame.varint();
            } else if (type == Frames.REPLY) {
                frame.varint(); // The request id.
                frame.varint(); // The cluster time.
                answers.add(Status.of(frame.u8()).name());
            }
        }
    }

    private static void write(Socket socket, byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(new ByteWriter().i32(frame.length).raw(frame).toArray());
    }

    private static String exchange(String address, byte[] request) throws IOException {
        ByteArrayOutputStream reply = new ByteArrayOutputStream();
        Socket socket = connect(address);
        try (socket) {
            socket.getOutputStream().write(request);
            socket.getInputStream().transferTo(reply);
        } catch (IOException _) {
            // What has come so far is the reply.
        }
        return reply.toString(UTF_8);
    }

    private static Socket connect(String address) throws IOException {
        Address parsed = Address.parse(address);
        Socket socket = new Socket(parsed.host(), parsed.port());
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.setTcpNoDelay(true);
        return socket;
    }
}
