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

/** A node's answer: a value, or a failure's message. A barrier may add a note of its incarnation to the value, and a deployed wait one that it changed nothing. */
record Result(
        Status status,
        @Nullable Object value,
        String message,
        @Nullable Object note,
        int valueBytes,
        boolean isOldRefusal) {
    Result(Status status, @Nullable Object value, String message) {
        this(status, value, message, null, 0, false);
    }

    /** A named call's withdrawal has its attempt's number in place of a message. */
    private static final int ATTEMPT_BYTES = 4;

    static final Result OVER_HEAP = new Result(
            Status.NO_ANSWER, null, "its result does not fit in this process's heap, which needs room for two copies");

    static Result read(ByteReader in) {
        try {
            return decode(in);
        } catch (OutOfMemoryError e) {
            return OVER_HEAP;
        }
    }

    private static Result decode(ByteReader in) {
        Status status = Status.of(in.u8());
        int bytes = in.remaining();
        if (status == Status.OK) {
            return new Result(status, Values.read(in), "", in.hasMore() ? Values.read(in) : null, bytes, false);
        }
        byte[] rest = in.raw(bytes);
        boolean isOld = status.mayBeMarkedOld() && bytes > 0 && rest[bytes - 1] == (byte) Status.OLD_MARK;
        String text = new String(rest, 0, isOld ? bytes - 1 : bytes, StandardCharsets.UTF_8);
        return new Result(
                status,
                null,
                status == Status.WITHDRAWN && bytes <= ATTEMPT_BYTES ? "its client took the call back" : text,
                null,
                0,
                isOld);
    }

    /** Whether a relay can have refused this copy and passed on another. Its limits of size are the same for all. */
    boolean mayBeRelays() {
        return status == Status.MALFORMED || status == Status.DENIED;
    }

    /** Whether no copy of the call has had an effect, or ever will. */
    boolean showsNoEffect() {
        return status.outcome() == Status.Outcome.DID_NOT_HAPPEN && !mayBeRelays();
    }

    /** Whether the call was refused before its object could say what an equal one had done. */
    boolean precedesObject() {
        return mayBeRelays() || status == Status.FULL;
    }

    @Nullable
    MusterException failure(Call call) {
        if (status == Status.OK) {
            return null;
        }
        int done = call.payload.doneCount();
        if (status == Status.WAIT_LIMIT && call.effect() == MethodEffect.NAMED_ARRIVAL) {
            var failure = new OutcomeUnknownException(status, message + ", and a named party's arrival still counts");
            return call.payload instanceof Chain ? new ChainBrokenException(done + 1, failure) : failure;
        }
        if (status == Status.DROPPED) {
            return new OutcomeUnknownException(Status.NO_NAMESPACE, message);
        }
        if (status.outcome() == Status.Outcome.UNKNOWN || call.inDoubt) {
            return new OutcomeUnknownException(status, message);
        }
        if (mayBeRelays() && call.retry) {
            return new OutcomeUnknownException(status, message + "; an earlier copy of the call may have got through");
        }
        DidNotHappenException failure = new DidNotHappenException(status, message);
        // To say that a chain did not happen would invite its caller to make its first calls twice.
        return done == 0 ? failure : new ChainBrokenException(done, failure);
    }

    /** Whether a named client goes on from this call. A dropped namespace has no reruns to keep in step with. */
    boolean settles(Call call) {
        return switch (status) {
            case OK, DROPPED -> true;
            case MALFORMED, DENIED, CONFLICT -> false;
            case NO_NAMESPACE -> call.kind != Request.Kind.CHECKPOINT;
            // The positions after a checkpoint depend on its success.
            default ->
                status.outcome() != Status.Outcome.UNKNOWN && !call.inDoubt && call.kind != Request.Kind.CHECKPOINT;
        };
    }
}
