package io.muster.client.engine;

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

    boolean isIn(Result result) {
        return result.value() instanceof List<?> recorded && recorded.get(0).equals(lease);
    }
}
