package io.muster.client.engine.calls;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import org.jspecify.annotations.Nullable;

/** Makes the calls that one request needs, and ends it. */
public abstract class Handler extends LinkedItems.Item<Handler> {
    public final Request<?> request;
    public final Calls calls;
    private final OpenRequests open;
    long deadline;

    public Handler(Request<?> request, OpenRequests open) {
        this.request = request;
        this.open = open;
        calls = open.calls;
    }

    /** It may refuse the request by throwing, if it has changed nothing. */
    public abstract void begin(long now);

    /** The caller wants no outcome any more. Says whether the request may have had an effect. */
    public abstract boolean abandon(long now);

    /** Abandons the request, and returns what its caller must be told. */
    public MusterException giveUp(String why, long now) {
        return abandon(now)
                ? new OutcomeUnknownException(
                        Status.NO_ANSWER, "the outcome of " + request.describe() + " is unknown: " + why)
                : new DidNotHappenException(Status.NOT_SENT, request.describe() + " did not happen: " + why);
    }

    /** Whether a client that closes should still give the caller its outcome. */
    public boolean outlastsClose() {
        return false;
    }

    public final void succeed(@Nullable Object value) {
        request.value = value;
        open.finish(request);
    }

    public final void fail(MusterException failure) {
        open.fail(request, failure);
    }

    public final void end(Result result) {
        if (result.isOk()) {
            succeed(result.value());
        } else {
            fail(result.failureOf(request.body));
        }
    }
}
