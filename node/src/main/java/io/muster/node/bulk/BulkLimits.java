package io.muster.node.bulk;

import io.muster.node.env.NodeSettings;
import io.muster.protocol.Limits;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** The largest frame, and the largest attempt at a task, that a node's heap could ever take. */
public record BulkLimits(int frameBytes, long attemptBytes) {
    public static final BulkLimits NONE = new BulkLimits(Limits.MAX_FRAME_BYTES, Long.MAX_VALUE);

    /** What a frame may have beside its writes. */
    static final int HEAD_BYTES = Limits.MAX_FRAME_BYTES - Limits.MAX_PAYLOAD_BYTES;

    private static final String OVER_HEAP = " bytes, but the heap of its home node allows ";

    public static BulkLimits of(NodeSettings node) {
        return new BulkLimits(
                node.largestFrameBytes(), Math.max(node.largestFrameBytes(), node.largestAttemptBeside(0)));
    }

    /** Why an attempt with such parts can never fit, or null. */
    public @Nullable String objectionTo(LongSummaryStatistics parts) {
        if (parts.getSum() > attemptBytes) {
            return "its writes take " + parts.getSum() + OVER_HEAP + attemptBytes;
        }
        int partBytes = frameBytes - HEAD_BYTES;
        return parts.getMax() > partBytes ? "one write takes " + parts.getMax() + OVER_HEAP + partBytes : null;
    }
}
