package io.muster.client.engine.calls;

import io.muster.client.ChainBrokenException;
import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer: a value, or a failure's message.
 *
 * @param isInDoubt whether the call may have taken effect all the same
 */
public record Result(Status status, @Nullable Object value, String message, int valueBytes, boolean isInDoubt) {
    public static final Result OVER_HEAP = new Result(
            Status.NO_ANSWER, "its result does not fit in this process's heap, which needs room for two copies");

    private static final Result NULL = new Result(Status.OK, null, "", 1, false);

    /** One without a value. */
    public Result(Status status, String message) {
        this(status, null, message, 0, status.outcome() == Status.Outcome.UNKNOWN);
    }

    public static Result of(@Nullable Object value, int valueBytes) {
        return value == null ? NULL : new Result(Status.OK, value, "", valueBytes, false);
    }

    public static Result read(ByteReader in) {
        try {
            Status status = Status.of(in.u8());
            int bytes = in.remaining();
            return status == Status.OK
                    ? of(Values.read(in), bytes)
                    : new Result(status, new String(in.raw(bytes), StandardCharsets.UTF_8));
        } catch (OutOfMemoryError e) {
            return OVER_HEAP;
        }
    }

    public boolean isOk() {
        return status == Status.OK;
    }

    public boolean isNamespaceGone() {
        return status == Status.DROPPED || status == Status.NO_NAMESPACE;
    }

    /** As the answer to a call on a lease. */
    public boolean showsEndOfLease() {
        return status == Status.LEASE_LOST || status == Status.WRONG_TYPE || isNamespaceGone();
    }

    /** Whether no copy of the call has had an effect, or ever will. */
    public boolean showsNoEffect() {
        return !isOk() && !isInDoubt;
    }

    public Result inDoubt() {
        return new Result(status, null, message, 0, true);
    }

    /** As the answer to a copy that was not the first. A relay can refuse one copy and pass on another. */
    public Result ofRetry() {
        return !isInDoubt && (status == Status.MALFORMED || status == Status.DENIED)
                ? new Result(status, null, message + "; an earlier copy of the call may have got through", 0, true)
                : this;
    }

    /** What the caller is told, if it is no success. */
    public MusterException failure() {
        if (!isInDoubt) {
            return new DidNotHappenException(status, message);
        }
        return new OutcomeUnknownException(status == Status.DROPPED ? Status.NO_NAMESPACE : status, message);
    }

    MusterException failureOf(CallBody body) {
        int done = body.doneCount();
        if (status == Status.WAIT_LIMIT && body.current().effect == MethodEffect.NAMED_ARRIVAL) {
            var failure = new OutcomeUnknownException(status, message + ", and a named party's arrival still counts");
            return body instanceof EncodedOperation ? failure : new ChainBrokenException(done + 1, failure);
        }
        // To say that a chain did not happen would invite its caller to make its first calls twice.
        return done == 0 || isInDoubt ? failure() : new ChainBrokenException(done, failure());
    }
}
