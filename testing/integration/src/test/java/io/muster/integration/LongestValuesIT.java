package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A full node of 256 MiB, with values of nearly the longest length that every node takes. */
@Timeout(300)
class LongestValuesIT {
    private static final String VALUE = "x".repeat(16_700_000);

    @TempDir
    Path scratch;

    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private LocalCluster cluster;
    private Muster muster;
    private Address redis;

    @BeforeEach
    void fillANode() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m")
                .run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        muster = cluster.client().connect();
        redis = Address.parse(cluster.view().map().member(0).resp());
        muster.value("one").set(VALUE);
        muster.value("two").set(VALUE);
        muster.call("map", "hash", "set", "field", VALUE);
        assertThatExceptionOfType(MusterException.class)
                .isThrownBy(() -> IntStream.range(0, 256)
                        .forEach(i -> muster.call("queue", "data" + i, "put", VALUE.substring(0, 1 << 20))))
                .matches(refusal -> refusal.status() == Status.FULL);
    }

    @AfterEach
    void stop() throws Exception {
        clients.shutdownNow();
        muster.close();
        cluster.delete();
    }

    @Test
    void theNodeOutlivesAFloodThroughBothPorts() throws Exception {
        String set = "*3\r\n$3\r\nSET\r\n$3\r\none\r\n$" + VALUE.length() + "\r\n" + VALUE;
        for (String command : List.of("GET one", "GET two", "MGET one one", "HGETALL hash", set)) {
            byte[] bytes = (command + "\r\nQUIT\r\n").getBytes(UTF_8);
            keepDoing(() -> send(bytes));
        }
        keepDoing(() -> muster.readAsync("map", "hash", "all")
                .exceptionally(refusal -> refusal)
                .join());

        Instant end = Instant.now().plusSeconds(180);
        while (cluster.node(0).isRunning() && Instant.now().isBefore(end)) {
            Thread.sleep(100);
        }
        assertThat(cluster.node(0).isRunning()).as("the node lives").isTrue();
    }

    private void keepDoing(Runnable call) {
        for (int i = 0; i < 6; i++) {
            clients.execute(() -> {
                while (!clients.isShutdown()) {
                    call.run();
                }
            });
        }
    }

    private void send(byte[] command) {
        try (Socket socket = new Socket(redis.host(), redis.port())) {
            socket.getOutputStream().write(command);
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // A node may close clients that are in its way.
        }
    }
}
