package io.muster.client.engine.named;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Result;

/** The number or step key under which one request of a named client is recorded. */
interface Place {
    enum Use {
        /** The request's outcome is recorded here. */
        SETTLED,
        /** It may be, now or later. */
        IN_DOUBT,
        UNUSED
    }

    /** Throws if the request is refused. */
    void enter(Line.Starter starter, long now);

    /** False only if no earlier request or run is known to have got here. */
    boolean mayHaveRecord();

    /** One at a time. */
    void send(CallBody body, Call.Listener listener, long now);

    /** Whether what was last given to {@link #send} may have reached its group. */
    boolean mayHaveSent();

    /** For one that was left in doubt: whether a later request has had an outcome here. */
    boolean isSettled();

    /** Forgets any call that is under way. */
    void leave(Use use, long now);

    /** For a request whose outcome is the answer to its last call here. */
    default void leaveAfter(Result answer, long now) {
        leave(answer.isInDoubt() ? Use.IN_DOUBT : answer.status().isRecorded() ? Use.SETTLED : Use.UNUSED, now);
    }
}
