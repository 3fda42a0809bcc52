package io.muster.simulation.check;

import io.muster.protocol.Status;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import org.jspecify.annotations.Nullable;

/** One use of the client library: a request and what came back. The library's own retries are inside it. */
public final class Attempt {
    final String caller;
    final ModelRequest request;
    final long sent;
    long answered = ObservedCall.NEVER;

    @Nullable
    ModelResult result;

    Attempt(String caller, ModelRequest request, long sent) {
        this.caller = caller;
        this.request = request;
        this.sent = sent;
    }

    boolean ended(Status status) {
        return result != null && result.status() == status;
    }

    /** Whether the caller was told that this attempt left its object as it was. A wait may end with its namespace. */
    boolean wasTurnedAway() {
        return ended(Status.NOT_SENT)
                || ended(Status.FULL)
                || ended(Status.WITHDRAWN)
                || (ended(Status.NO_NAMESPACE) && !request.isWait());
    }

    /** Whether the result is the object's own answer. */
    boolean isAnswered() {
        return result != null
                && result.status().outcome() != Status.Outcome.UNKNOWN
                && !wasTurnedAway()
                && !ended(Status.NO_NAMESPACE);
    }

    /** Whether every other attempt at the call must get this result too. A named party may wait again. */
    boolean isFinal() {
        return isAnswered() && !(ended(Status.WAIT_LIMIT) && request.isNamedArrival());
    }

    @Override
    public String toString() {
        return new ObservedCall(caller, request, sent, answered, result).toString();
    }
}
