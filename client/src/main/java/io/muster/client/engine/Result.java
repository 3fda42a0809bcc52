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

    /** Whether a relay can have refused this copy and passed on another. Its limits of size are the same for all. */
    boolean mayBeRelays() {
        return status == Status.MALFORMED || status == Status.DENIED;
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
        int done = call.payload.results().size();
        return done == 0 ? failure : new ChainBrokenException(done, failure);
    }

    /** Whether a named client's number is used up. A dropped namespace has no reruns to keep in step with. */
    boolean usesUpNumber() {
        return switch (status) {
            case MALFORMED, DENIED, CONFLICT -> false;

            default -> status.outcome() != Status.Outcome.UNKNOWN;
        };
    }
}
