package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The replies to a chain's earlier calls, which wait so that all go out in one write. */
final class HeldReplies {
    private static final int FIRST_BYTES = 48;

    final ByteWriter frames = new ByteWriter(FIRST_BYTES);
    final Sources sources = new Sources();

    /** A longer result of the last stage, in an array that other chains may share, and its part's place. */
    byte @Nullable [] longResult;

    int placeOfLongResult;

    /** Whether this chain is the first to hold that array. */
    boolean paysForLongResult;

    boolean isEmpty() {
        return frames.isEmpty() && longResult == null;
    }

    /** Loads all of it, which lies just behind its chain. */
    long touch() {
        return frames.array().length + sources.indexAt(0);
    }

    int weight() {
        return frames.array().length + (longResult != null && paysForLongResult ? longResult.length : 0);
    }

    void clear() {
        frames.clear();
        sources.clear();
        longResult = null;
    }
}
