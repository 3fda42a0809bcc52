package io.muster.client.engine;

import io.muster.protocol.Status;
import java.util.List;

/**
 * What a rerun must be given at a receive whose item was released or lost. It is recorded only if the run goes on, so that
 * the rerun of a worker which died of an item receives afresh.
 */
record UnconfirmedItem(long lease, CallBody record, long context) {
    /** Tells such a record, which is a list of the lease, the item and false, from that of a confirm. */
    static boolean isRecord(List<?> recorded) {
        return recorded.size() > 2;
    }

    /** Not by a confirm of the same lease: that item has left its queue, so to pass it would be to lose it. */
    boolean isSettledBy(Result result) {
        if (result.status() == Status.WRONG_TYPE) {
            return true; // The queue is gone, and its name has another use.
        }
        return result.value() instanceof List<?> recorded
                && isRecord(recorded)
                && recorded.get(0).equals(lease);
    }
}
