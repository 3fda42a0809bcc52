package io.muster.server.peer;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Shows the node thread whether bytes are coming in on one lane from one peer, whichever thread reads them. */
final class ArrivalCount {
    private final AtomicLong count = new AtomicLong();
    private final AtomicInteger pausedSockets = new AtomicInteger();

    void onRead() {
        count.incrementAndGet();
    }

    void onPause(boolean begins) {
        pausedSockets.addAndGet(begins ? 1 : -1);
    }

    /** It also rises while this node has no room for what has come, which is no fault of the link's. */
    long count() {
        return pausedSockets.get() > 0 ? count.incrementAndGet() : count.get();
    }
}
