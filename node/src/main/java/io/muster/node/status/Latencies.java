package io.muster.node.status;

import java.util.Map;

/**
 * How promptly a node's disk and peers answer.
 *
 * @param syncs of the log, since the node started
 * @param syncMillis what they took together
 * @param tripNanos the median round trip of late, by neighbour
 */
public record Latencies(long syncs, long syncMillis, Map<Integer, Long> tripNanos) {}
