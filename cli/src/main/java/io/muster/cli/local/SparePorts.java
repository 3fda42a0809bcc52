package io.muster.cli.local;

import io.muster.cli.common.CommandFailure;
import io.muster.server.NodeLocation;
import io.muster.server.net.Address;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds room for a cluster among the ports that the kernel does not give to outgoing connections. Ports are handed
 * out in blocks, and a process holds a block by listening on its last port. So no other process takes the ports of
 * nodes that have yet to start, or that are down for a moment.
 */
public final class SparePorts {
    /** Above the default ports of nodes. */
    private static final int LOWEST = 11_000;

    private static final int USUAL_FIRST = 20_000;
    private static final int USUAL_END = 32_000;
    private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int BLOCK = LocalCluster.MAX_NODES + 1;

    /** Main ports, Redis ports and HTTP ports lie in three bands of this width, one after the other. */
    private static final int BAND = 1000;

    record PortRange(int first, int last) {
        boolean overlaps(int from, int end) {
            return from <= last && end > first;
        }
    }

    private SparePorts() {}

    /** The first of {@link LocalCluster#MAX_NODES} free ports in a row, which are this process's until it exits. */
    public static int reserve() {
        // Held first, as even a probe of a port can keep its owner from listening there.
        return blocksBestFirst(ephemeralPorts()).stream()
                .filter(first -> hold(first + LocalCluster.MAX_NODES) && isUnused(first))
                .findFirst()
                .orElseThrow(() -> CommandFailure.refused("found no free ports from " + LOWEST + " up"));
    }

    /** An outgoing connection could take an ephemeral port while its node is down, so those are the last resort. */
    static List<Integer> blocksBestFirst(PortRange ephemeral) {
        List<Integer> blocks = new ArrayList<>();
        for (int band = LOWEST; band + 3 * BAND <= Address.MAX_PORT; band += 3 * BAND) {
            for (int first = band; first + BLOCK <= band + BAND; first += BLOCK) {
                blocks.add(first);
            }
        }
        Collections.shuffle(blocks);
        blocks.sort(Comparator.comparing((Integer first) -> ephemeral.overlaps(first, first + 2 * BAND + BLOCK))
                .thenComparing(first -> first < USUAL_FIRST || first >= USUAL_END));
        return blocks;
    }

    private static PortRange ephemeralPorts() {
        try {
            String[] ends = Files.readAllLines(EPHEMERAL_RANGE).getFirst().split("\\s+", 2);
            return new PortRange(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
        } catch (IOException _) {
            return new PortRange(USUAL_END, Address.MAX_PORT);
        }
    }

    private static boolean isUnused(int first) {
        return IntStream.range(first, first + LocalCluster.MAX_NODES)
                .mapToObj(port -> NodeLocation.of(loopback(port), null))
                .allMatch(node -> isFree(node.address().port()) && isFree(node.respPort()) && isFree(node.httpPort()));
    }

    private static boolean hold(int port) {
        try {
            // Left open on purpose: the kernel closes it when the process ends, however it ends.
            ServerSocketChannel.open().bind(loopback(port).resolve());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try {
            loopback(port).checkFree();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static Address loopback(int port) {
        return new Address("127.0.0.1", port);
    }
}
