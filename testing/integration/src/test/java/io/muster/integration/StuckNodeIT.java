package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node of three stops doing its work, while its process lives on. */
@Timeout(180)
class StuckNodeIT {
    private static final int PIPE_BYTES = 64 << 10;

    @TempDir
    Path scratch;

    private LocalCluster cluster;
    private NodeProcess node;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 3);
        node = cluster.node(0);
        node.kill();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.delete();
    }

    @Test
    void aLogThatNobodyReadsStopsNothing() throws Exception {
        Files.delete(node.log());
        Manual.run("mkfifo", node.log().toString());
        try (RandomAccessFile pipe = new RandomAccessFile(node.log().toFile(), "rw");
                Muster muster =
                        cluster.client().addresses(node.address()).pinned().build()) {
            cluster.start(0);
            cluster.awaitHealthy();
            Process filler = new ProcessBuilder("yes")
                    .redirectOutput(node.log().toFile())
                    .start();
            try {
                while (new FileInputStream(pipe.getFD()).available() < PIPE_BYTES / 2) {
                    Thread.sleep(10);
                }
                cluster.node(1).kill(); // The node logs that.
                for (int i = 0; i < 20; i++) {
                    assertThat(muster.counter("trees-" + i).addAndGet(1)).isEqualTo(1);
                }
            } finally {
                filler.destroyForcibly();
            }
        }
    }

    @Test
    void clientsLeaveANodeWhoseMainThreadHangs() throws Exception {
        List<String> flags = new ArrayList<>(JvmFlags.forOneOf(3, false));
        flags.add("-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0");
        node.start(flags, List.of("--relay-threads=1", "--relay-on-node-thread=false"));
        cluster.awaitHealthy();
        Muster.Builder ofNode = cluster.client()
                .addresses(node.address())
                .preferGivenAddresses()
                .deadline(Duration.ofSeconds(40));
        try (Muster old = ofNode.connect()) {
            old.counter("trees").addAndGet(1);
            attach().allThreads().stream()
                    .filter(thread -> thread.name().equals("node"))
                    .findFirst()
                    .orElseThrow()
                    .suspend();
            assertThat(old.counter("trees").addAndGet(1)).isEqualTo(2);
            try (Muster fresh = ofNode.connect()) {
                assertThat(fresh.counter("trees").addAndGet(1)).isEqualTo(3);
            }
        }
    }

    private VirtualMachine attach() throws Exception {
        AttachingConnector byPid = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(connector -> connector.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        var arguments = byPid.defaultArguments();
        arguments.get("pid").setValue(Long.toString(node.pid()));
        return byPid.attach(arguments);
    }
}
