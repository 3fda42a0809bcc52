package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import io.muster.storage.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Data folders that released versions wrote must open whole. Add one for each new format, and never rewrite one. */
@Timeout(120)
class ReleasedDataIT {
    @TempDir
    Path folder;

    /** One node's folder. The last change to the counter and to the map is in its log, and the rest in snapshots. */
    @Test
    void aFolderOfVersion010OpensWithItsObjectsRecordsAndWaiters() throws Exception {
        NodeProcess node = new NodeProcess(0, folder, Address.parse("127.0.0.1:" + SparePorts.reserve()));
        Files.createDirectories(node.data());
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/data-0.1.0"))) {
            for (Path file : files.toList()) {
                Files.copy(file, node.data().resolve(file.getFileName()));
            }
        }
        node.start(JvmFlags.forOneOf(3, false), List.of());
        try (Muster muster = clientOf(node).connect();
                Muster night = clientOf(node).namespace("night").connect();
                Muster ada = clientOf(node).clientName("ada").connect();
                Muster bob = clientOf(node).clientName("bob").connect()) {
            assertThat(ada.call("counter", "trees", "add", 41)).isEqualTo(41L);
            assertThat(muster.counter("trees").get()).isEqualTo(42);
            assertThat(night.counter("trees").get()).isEqualTo(5);
            assertThat(muster.map("stats").getLongs("root")).containsExactly(11, 22, 33);
            assertThat(muster.read("latch", "done", "count")).isEqualTo(1L);
            assertThat(muster.read("value", "best", "get")).isEqualTo("oak");
            assertThat(muster.read("queue", "work", "peek")).isEqualTo(7L);
            assertThat(muster.read("semaphore", "slots", "available")).isEqualTo(1L);
            assertThat(muster.barrier("step", 2).await()).isZero();
            assertThat(bob.barrier("step", 2).await()).isZero();
        } finally {
            node.kill();
            FileDisk.removeMark(node.data());
        }
    }

    private static Muster.Builder clientOf(NodeProcess node) {
        return Muster.builder().addresses(node.address()).pinned();
    }
}
