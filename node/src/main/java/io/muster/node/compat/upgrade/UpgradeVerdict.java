package io.muster.node.compat.upgrade;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Map;

/**
 * Commits the trials that it names, and no others: a later trial of the same folder may hold what nobody has checked.
 *
 * @param notice what an operator should know of the upgraded cluster, or empty
 * @param lastOldSegments by node, where the earlier release's log ended; release 0.5.0 noted none
 */
public record UpgradeVerdict(TrialIds trials, String notice, Map<Integer, Long> lastOldSegments) {
    byte[] encode() {
        ByteWriter out = trials.write(new ByteWriter()).text(notice).varint(lastOldSegments.size());
        lastOldSegments.forEach((node, segment) -> out.varint(node).varint(segment));
        return out.toArray();
    }

    public static UpgradeVerdict decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new UpgradeVerdict(
                TrialIds.read(in),
                in.text(),
                in.hasMore() ? in.map(ByteReader::natural, ByteReader::varint) : Map.of());
    }

    /** Whether an earlier release's log that has reached this segment has gone on since the node's trial. */
    public boolean isOvertakenBy(int node, long segment) {
        return segment > lastOldSegments.getOrDefault(node, Long.MAX_VALUE);
    }
}
