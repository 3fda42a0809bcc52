package io.muster.node.status;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The peers that answer a node, but cannot exchange data with it.
 *
 * @param givesWay whether the node therefore leaves its primaries and clients to others
 */
public record FaultyLinks(List<Integer> peers, boolean givesWay) {
    public static final FaultyLinks NONE = new FaultyLinks(List.of(), false);

    /** To follow the node's name. */
    List<String> warnings() {
        if (peers.isEmpty()) {
            return List.of();
        }
        return List.of(
                "hears %s %s but cannot exchange data with %s%s. Look for lost large packets (the MTU), blocked new connections or a stalled proxy"
                        .formatted(
                                peers.size() == 1 ? "node" : "nodes",
                                peers.stream().map(String::valueOf).collect(Collectors.joining(", ")),
                                peers.size() == 1 ? "it" : "them",
                                givesWay ? ", so it gives up its primaries and clients" : ""));
    }
}
