package io.muster.objects.core;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reckons, without making them, what a run of calls would reserve in one object. It is for calls that can add far more
 * than their own bytes, and is the same on every replica.
 */
public interface Forecast {
    /** The footprint that the next call adds, or 0 for any other kind of call. Throws as it would for bad arguments. */
    long roomFor(String method, ByteReader arguments);

    /** The length of the longest new value that the calls make, for {@link Invocation#requireRoomToSend}. */
    long longestNewValue();

    /** Why the first merge whose shape does not match would be refused, or null. */
    default @Nullable String mismatch() {
        return null;
    }

    /** The next calls' merges into these keys will not meet what the keys hold now, and so may have any shape. */
    default void expectReplaced(Predicate<String> keys) {}

    /** What the check of shapes may keep for the keys of the calls so far, while they are staged. */
    default long bytesToCheck() {
        return 0;
    }

    /** For entries of version 5. */
    default NewShapes newShapes() {
        return new NewShapes();
    }

    /** An object that has such calls. It must not change while a forecast is in use. */
    interface Source {
        Forecast forecast(LogRules rules);
    }
}
