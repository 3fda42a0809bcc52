package io.muster.node.env;

/**
 * When a node's calls go through {@code Junctions}, which cost two more hops and save packets.
 *
 * @param alwaysAboveNodes in a larger cluster they always do, as a link to every node would cost too much
 * @param busyAboveNodes in a larger cluster they do while the node is busy
 * @param busyCallsPerSecond a node is busy from this rate of calls to others, until the rate has halved
 */
public record JunctionSettings(int alwaysAboveNodes, int busyAboveNodes, int busyCallsPerSecond) {
    public static final JunctionSettings DEFAULT = new JunctionSettings(100, 24, 2500);
}
