package io.muster.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
    @Test
    void aNodeKeepsItsShareOfMemoryWhenOthersAreAdded(@TempDir Path folder) throws IOException {
        Files.writeString(
                folder.resolve("cluster.json"),
                "{\"cluster_id\":\"local\",\"port\":7400,\"nodes\":1,\"cpus\":[],\"node_flags\":[]}");
        ClusterLayout.readFrom(folder).withNodes(3).withNodes(4).writeTo(folder);
        assertThat(IntStream.range(0, 4).map(ClusterLayout.readFrom(folder)::sizeWhenMade))
                .containsExactly(1, 3, 3, 4);
    }
}
