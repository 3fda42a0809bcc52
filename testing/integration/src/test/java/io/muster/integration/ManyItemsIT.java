package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Calls of a few MiB whose items would fill the smallest heap if each became an object. */
@Timeout(180)
class ManyItemsIT {
    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster muster;

    @BeforeAll
    static void startNode() throws Exception {
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .with("MUSTER_JAVA_OPTS", "-Xms64m -Xmx256m")
                .run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        muster = cluster.client().deadline(Duration.ofMinutes(2)).connect();
    }

    @AfterAll
    static void deleteCluster() throws IOException {
        muster.close();
        cluster.delete();
    }

    @Test
    void aMergeOfManyKeysIsMadeOrRefusedWhole() {
        assertThatExceptionOfType(DidNotHappenException.class)
                .isThrownBy(() -> muster.call("map", "counts", "merge-all", ones(1_000_000)))
                .matches(refusal -> refusal.status() == Status.FULL);
        muster.call("map", "counts", "merge-all", ones(400_000));
        assertThat(muster.map("counts").size()).isEqualTo(400_000);
    }

    @Test
    void jsonOfTooManyItemsIsRefused() throws IOException {
        String json = "[" + String.join(",", Collections.nCopies(1_000_000, "{\"a\":1}")) + "]";
        assertThat(redis("MUSTER.CALL", "value", "typed", "set", json)).startsWith("-TOO_LARGE");
    }

    @Test
    void aResultOfManyItemsIsWrittenToTheRedisPort() throws IOException {
        muster.call("value", "maps", "set", Collections.nCopies(1_500_000, Map.of("a", 1L)));
        String reply = redis("MUSTER.CALL", "value", "maps", "get");
        assertThat(reply.equals("*1500000\r\n" + "*2\r\n$1\r\na\r\n:1\r\n".repeat(1_500_000)))
                .as("a reply of %d characters is the list", reply.length())
                .isTrue();
    }

    private static Map<String, Long> ones(int keys) {
        return IntStream.range(0, keys).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1L));
    }

    private static String redis(String... words) throws IOException {
        StringBuilder command = new StringBuilder("*" + words.length + "\r\n");
        for (String word : words) {
            command.append("$" + word.length() + "\r\n" + word + "\r\n");
        }
        int port = Address.parse(cluster.view().map().member(0).resp()).port();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(command.toString().getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
