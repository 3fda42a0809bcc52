package io.muster.client.engine.calls;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What a view of a client changes about its calls. A sequence of 0 leaves the numbering to the client. */
public record CallOptions(
        @Nullable Duration deadline,
        @Nullable Duration waitLimit,
        @Nullable String step,
        long sequence,
        boolean recordsReads) {
    public static final CallOptions DEFAULTS = new CallOptions(null, null, null, 0, true);

    public CallOptions withDeadline(Duration deadline) {
        return new CallOptions(checkDeadline(deadline), waitLimit, step, sequence, recordsReads);
    }

    /** As in java.util.concurrent, a limit below zero means not to wait at all. */
    public CallOptions withWaitLimit(Duration limit) {
        return new CallOptions(deadline, limit.isNegative() ? Duration.ZERO : limit, step, sequence, recordsReads);
    }

    public CallOptions withStep(String key) {
        Operations.name("a step key", key);
        return new CallOptions(deadline, waitLimit, key, 0, recordsReads);
    }

    public CallOptions withSequence(long sequence) {
        if (sequence < 1) {
            throw new IllegalArgumentException("sequence numbers start at 1, not " + sequence);
        }
        return new CallOptions(deadline, waitLimit, null, sequence, recordsReads);
    }

    public CallOptions withoutIdentity() {
        return new CallOptions(deadline, waitLimit, null, 0, recordsReads);
    }

    public CallOptions withUnrecordedReads() {
        return new CallOptions(deadline, waitLimit, step, sequence, false);
    }

    /** Whether the caller chose the call's identity. */
    public boolean isExplicit() {
        return step != null || sequence != 0;
    }

    public static Duration checkDeadline(Duration deadline) {
        if (deadline.isNegative() || deadline.isZero()) {
            throw new IllegalArgumentException("a deadline must be positive, not " + deadline);
        }
        return deadline;
    }
}
