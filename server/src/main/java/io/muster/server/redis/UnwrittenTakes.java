package io.muster.server.redis;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The items that the port has begun to confirm and has yet to write or put back. Only this node has them, so it takes no
 * more once it is to go, and does not stop before they are safe. Any thread may use it.
 */
public final class UnwrittenTakes {
    static final String LEAVING = "the node is stopping or being drained, so use another";

    private static final Logger LOG = LoggerFactory.getLogger(UnwrittenTakes.class);
    private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Map<Channel, Integer> counts = new HashMap<>();
    private volatile boolean draining;
    private volatile boolean stopping;

    /** A node that has been removed can make no calls, so takes end as its drain begins. */
    public void setDraining(boolean value) {
        draining = value;
    }

    /** Takes a few seconds at most. A connection that is slow to read is closed, so that its items are put back. */
    public synchronized void stop() {
        stopping = true;
        if (!awaitNone()) {
            List.copyOf(counts.keySet()).forEach(Channel::close);
            if (!awaitNone()) {
                LOG.warn("Some Redis clients' items could be neither written nor put back in time, and may be lost");
            }
        }
    }

    boolean isLeaving() {
        return draining || stopping;
    }

    synchronized boolean tryAdd(Channel reader) {
        if (isLeaving()) {
            return false;
        }
        counts.merge(reader, 1, Integer::sum);
        return true;
    }

    synchronized void remove(Channel reader) {
        counts.computeIfPresent(reader, (_, count) -> count == 1 ? null : count - 1);
        notifyAll();
    }

    private boolean awaitNone() {
        long deadline = System.nanoTime() + STEP_NANOS;
        try {
            while (!counts.isEmpty() && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return counts.isEmpty();
    }
}
