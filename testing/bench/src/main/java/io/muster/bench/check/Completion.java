package io.muster.bench.check;

import org.jspecify.annotations.Nullable;

/** Hears of a call's end, after its answer has been checked. */
@FunctionalInterface
public interface Completion {
    /** The payload is the numbers sent or read, at eight bytes each. */
    void completed(int payloadBytes, @Nullable Throwable failure);
}
