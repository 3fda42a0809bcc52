package io.muster.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.muster.server.net.EventThread;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the packets that a node spends on calls and replies. Spread over many peers they are too thin to batch by
 * themselves, so a link that has just been written waits for a gap that grows with the number of busy links. A quiet
 * link never waits, and nor does any in a small cluster. Owned by the node thread.
 */
final class LinkPacer {
    /** A smaller machine can afford fewer packets. Past four cores, the one node thread is the limit. */
    private static final long GAP_NANOS_PER_LINK =
            200_000 / Math.min(Runtime.getRuntime().availableProcessors(), 4);

    private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(10);
    private static final int UNPACED_LINKS = 4;
    private static final long CENSUS_NANOS = MILLISECONDS.toNanos(100);

    private final EventThread thread;
    private final List<PeerLink> held = new ArrayList<>();
    private long censusStartedAt = System.nanoTime();
    private int busyLinks;
    private long gapNanos;

    LinkPacer(EventThread thread) {
        this.thread = thread;
    }

    /** Whether a link that was last written at that time must wait. If so, it is released within one gap. */
    boolean holds(PeerLink link, long writtenAt, long now) {
        count(writtenAt, now);
        if (now - writtenAt >= gapNanos) {
            return false;
        }
        if (held.isEmpty()) {
            thread.afterNanos(gapNanos, this::release);
        }
        held.add(link);
        return true;
    }

    private void count(long writtenAt, long now) {
        if (now - censusStartedAt >= CENSUS_NANOS) {
            gapNanos = busyLinks <= UNPACED_LINKS ? 0 : Math.min(busyLinks * GAP_NANOS_PER_LINK, LONGEST_GAP_NANOS);
            censusStartedAt = now;
            busyLinks = 0;
        }
        if (writtenAt - censusStartedAt < 0) {
            busyLinks++;
        }
    }

    private void release() {
        held.forEach(PeerLink::release);
        held.clear();
    }
}
