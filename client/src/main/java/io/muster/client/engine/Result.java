package io.muster.client.engine;

import io.muster.client.ChainBrokenException;
import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A node's answer: a value, or a failure's message. */
record Result(Status status, @Nullable Object value, String message) {
    static Result read(ByteReader in) {
        Status status = Status.of(in.u8());
        return status == Status.OK
                ? new Result(status, Values.read(in), "")
                : new Result(status, null, new String(in.raw(in.remaining()), StandardCharsets.UTF_8));
    }

    /** Whether a relay can have made this refusal by itself, without seeing the call's record. */
    boolean mayBeRelays() {
        return status == Status.MALFORMED || status == Status.DENIED || status == Status.TOO_LARGE;
    }

    @Nullable
    MusterException failure(Call call) {
        if (status == Status.OK) {
            return null;
        }
        if (status.outcome() == Status.Outcome.UNKNOWN) {
            return new OutcomeUnknownException(status, message);
        }
        if (mayBeRelays() && call.retry) {
            return new OutcomeUnknownException(status, message + "; an earlier copy of the call may have got through");
        }
        DidNotHappenException failure = new DidNotHappenException(status, message);
        // To say that a chain did not happen would invite its caller to make its first calls twice.
        return call.chain == null || call.chain.done() == 0
                ? failure
                : new ChainBrokenException(call.chain.done(), failure);
    }

    /**
     * Whether a named client's number is used up. Sizes are checked before sending, so TOO_LARGE for a first copy comes
     * from the object. A dropped namespace has no reruns to keep in step with.
     */
    boolean usesUpNumber(Call call) {
        return switch (status) {
            case MALFORMED, DENIED, CONFLICT -> false;
            case TOO_LARGE -> !call.retry;
            default -> status.outcome() != Status.Outcome.UNKNOWN;
        };
    }
}
