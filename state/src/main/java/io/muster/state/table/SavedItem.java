package io.muster.state.table;

import io.muster.protocol.ByteWriter;

/** An object or client as it was when a snapshot was opened, waiting to be written. */
public interface SavedItem {
    /** Writes a result's bytes the first time, and after that where to find them. */
    interface ResultWriter {
        void writeResult(ByteWriter out, SharedResult result);
    }

    /** Writes one or a few entries, and returns whether more follow. */
    boolean writeNext(ByteWriter out, ResultWriter writer);

    /** Once all is written: a hash of the item's replicated state and of nothing else. */
    long digest();

    /** The heap that only this keeps alive by now, or -1 if that may be all that the item took. */
    default long keptBytes() {
        return -1;
    }

    /** Whether it has let go of what it had yet to write, since one call changed more than there was room to keep. */
    default boolean isSpoilt() {
        return false;
    }

    default void abandon() {}
}
