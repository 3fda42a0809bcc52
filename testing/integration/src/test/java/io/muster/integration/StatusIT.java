package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code status} says of nodes that all run one command, as pods do. */
@Timeout(240)
class StatusIT {
    private final List<Shell.Started> nodes = new ArrayList<>();

    @TempDir
    Path scratch;

    @AfterEach
    void stop() throws IOException {
        nodes.forEach(Shell.Started::close);
        Leftovers.clear(scratch);
    }

    @Test
    void aNameThatListsTwoClustersIsNotHealthy() throws Exception {
        int port = SparePorts.reserve();
        List<String> addresses = List.of("127.0.0.1:" + port, "127.0.0.2:" + port);
        addresses.forEach(address -> start(address, address));
        for (String address : addresses) {
            new Shell(scratch).run("status --wait 2m --cluster", address).succeeds();
        }
        Path hosts = Files.writeString(scratch.resolve("hosts"), "127.0.0.1 nodes\n127.0.0.2 nodes\n");
        Shell shell = new Shell(scratch).with("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
        assertThat(shell.run("status --cluster nodes:" + port).succeeds())
                .contains("not healthy", "belongs to another cluster");
    }

    @Test
    void itFailsWhileAnOutvotedCopyIsKept() throws Exception {
        String address = "127.0.0.1:" + SparePorts.reserve();
        Shell shell = new Shell(scratch).with("MUSTER_CLUSTER", address);
        NodeProcess node = new NodeProcess(0, scratch, Address.parse(address));
        shell.run("init --cluster-id lone --data", node.data(), "--address", address, "--members", address)
                .succeeds();
        Path copy = Files.createFile(node.data().resolve("outvoted-snapshot-0-0123456789abcdef"));
        node.start(JvmFlags.forOneOf(3, false), List.of());
        try {
            var waited = shell.run("status --wait 2m");
            assertThat(waited.out()).contains("is strained", "outvoted");
            assertThat(waited.status()).isEqualTo(1);
            assertThat(shell.run("status").status()).isEqualTo(1);

            Files.delete(copy);
            while (shell.run("status").status() != 0) {
                Thread.sleep(200);
            }
        } finally {
            node.kill();
        }
    }

    @Test
    void foundersThatRunOnEmptyFoldersAreBlankAndNotDown() throws Exception {
        List<String> addresses = startThreeFounders();
        String founders = String.join(",", addresses);
        Shell shell = new Shell(scratch).with("MUSTER_CLUSTER", founders);
        nodes.subList(0, 2).forEach(Shell.Started::close);
        assertThat(shell.run("status").succeeds()).contains("down", "Too few of its replicas are running");

        addresses.subList(0, 2).forEach(address -> start(address, founders));
        JsonNode status;
        do {
            status = shell.run("status --json").json();
        } while (status.findValuesAsText("blank").stream()
                        .filter("true"::equals)
                        .count()
                < 2);
        assertThat(status.findValuesAsText("advice"))
                .isNotEmpty()
                .allMatch(advice -> advice.contains("lost their data"));
    }

    @Test
    void aNodeWithANewFolderIsReadyOnlyOnceItHoldsEverything() throws Exception {
        List<String> addresses = startThreeFounders();
        String founders = String.join(",", addresses);
        try (Muster muster = Muster.connect(founders);
                HttpClient http = HttpClient.newHttpClient()) {
            IntStream.range(0, 40).forEach(i -> muster.value("model-" + i).set(new byte[1 << 20]));
            String node = new Shell(scratch)
                    .run("status --json --cluster", founders)
                    .json()
                    .at("/nodes/2/http")
                    .asText();
            nodes.get(2).close();
            start(addresses.get(2), founders);

            while (!get(http, node + "/ready").equals("ready\n")) {
                Thread.sleep(2);
            }
            assertThat(get(http, node + "/metrics").lines())
                    .filteredOn(line -> line.startsWith("muster_state_bytes "))
                    .singleElement()
                    .matches(line -> Double.parseDouble(line.split(" ", 2)[1]) >= 40 << 20);
        }
    }

    private static String get(HttpClient http, String url) throws InterruptedException {
        try {
            return http.send(HttpRequest.newBuilder(URI.create("http://" + url)).build(), BodyHandlers.ofString())
                    .body();
        } catch (IOException e) {
            return e.toString();
        }
    }

    /** In the order of their ids. */
    private List<String> startThreeFounders() throws Exception {
        List<String> addresses = IntStream.generate(SparePorts::reserve)
                .limit(3)
                .sorted()
                .mapToObj(port -> "127.0.0.1:" + port)
                .toList();
        String founders = String.join(",", addresses);
        addresses.forEach(address -> start(address, founders));
        new Shell(scratch).run("status --wait 2m --cluster", founders).succeeds();
        return addresses;
    }

    /** Each start is on a new folder. */
    private void start(String address, String founders) {
        Path data = scratch.resolve("data-" + nodes.size());
        nodes.add(new Shell(scratch)
                .start("node --cluster-id forest --listen", address, "--founders", founders, "--data", data));
    }
}
