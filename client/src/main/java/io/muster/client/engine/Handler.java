package io.muster.client.engine;

import io.muster.client.MusterException;

/** Makes the calls that one request needs, and ends it through {@link OpenRequests}. */
interface Handler {
    /** It may refuse the request by throwing, if it has changed nothing. */
    void begin(long now);

    /** The caller wants no outcome any more. Returns what it must be told. */
    MusterException giveUp(String why, long now);

    /** Whether a client that closes should still give the caller its outcome. */
    default boolean outlastsClose() {
        return false;
    }
}
