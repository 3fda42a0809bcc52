package io.muster.cli.local;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Json;
import io.muster.server.net.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster's folder remembers between commands.
 *
 * @param cpus lists of CPUs for taskset, which the nodes take in turn; empty if they are not pinned
 * @param nodeFlags more flags for every {@code muster node}
 * @param earlierSizes how many nodes it had before each time that it grew, if it has
 */
record ClusterLayout(
        String clusterId,
        int port,
        int nodes,
        List<String> cpus,
        List<String> nodeFlags,
        @Nullable List<Integer> earlierSizes) {
    private static final String FILE = "cluster.json";

    ClusterLayout {
        if (nodes < 1 || nodes > LocalCluster.MAX_NODES) {
            throw CommandFailure.wrongUsage(
                    "a local cluster has 1 to " + LocalCluster.MAX_NODES + " nodes, not " + nodes);
        }
        if (port < 1 || port > Address.MAX_PORT - nodes + 1) {
            throw CommandFailure.wrongUsage(
                    nodes + " ports from " + port + " do not fit between 1 and " + Address.MAX_PORT);
        }
    }

    static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(FILE));
    }

    static ClusterLayout readFrom(Path directory) throws IOException {
        if (!existsIn(directory)) {
            throw CommandFailure.refused(
                    "there is no cluster in " + directory + ": create one with `muster local start`");
        }
        try {
            return Json.read(directory.resolve(FILE), ClusterLayout.class);
        } catch (JsonProcessingException e) {
            throw CommandFailure.refused(directory.resolve(FILE) + " is damaged: " + e.getOriginalMessage());
        }
    }

    void writeTo(Path directory) throws IOException {
        Path draft = Files.writeString(directory.resolve(FILE + ".new"), Json.line(this) + "\n");
        Files.move(draft, directory.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    ClusterLayout withNodes(int count) {
        return new ClusterLayout(clusterId, port, count, cpus, nodeFlags, sizes().toList());
    }

    /** How many nodes shared the machine when this one was made. It keeps that heap, as its data may need it. */
    int sizeWhenMade(int index) {
        return sizes().filter(size -> index < size).findFirst().orElse(nodes);
    }

    private Stream<Integer> sizes() {
        return Stream.concat(Stream.ofNullable(earlierSizes).flatMap(List::stream), Stream.of(nodes));
    }

    ClusterLayout withCpus(List<String> lists) {
        return new ClusterLayout(clusterId, port, nodes, lists, nodeFlags, earlierSizes);
    }

    Address addressOf(int index) {
        return new Address("127.0.0.1", port + index);
    }
}
