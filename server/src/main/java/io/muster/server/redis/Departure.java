package io.muster.server.redis;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the Redis port's takes before its node goes. Only this node knows the ids of its Redis clients' calls, so no other
 * could withdraw one, or give back what it took. Any thread may use it.
 */
public final class Departure {
    private static final Logger LOG = LoggerFactory.getLogger(Departure.class);

    private static final String REASON = "the node is stopping or being drained, so use another";
    private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Set<RedisConnection> connections = ConcurrentHashMap.newKeySet();
    private volatile boolean draining;
    private volatile boolean stopping;
    private int unsettled;

    /** Takes end as a drain begins, since a node that has been removed can make no calls. */
    public void setDraining(boolean value) {
        if (value == draining) {
            return;
        }
        draining = value;
        if (value) {
            tellConnections(connection -> connection.withdraw(REASON));
        }
    }

    /** Waits a few seconds at most for every take to be withdrawn, written to its client, or given back. */
    public void stop() {
        stopping = true;
        tellConnections(connection -> connection.withdraw(REASON));
        if (!awaitSettled()) {
            tellConnections(RedisConnection::closeIfHoldingTaken);
            if (!awaitSettled()) {
                LOG.warn("Some Redis clients' takes could not be settled in time: an item or a lease may be lost");
            }
        }
    }

    /** Why no take may begin, or null if one may. */
    @Nullable
    String refusal() {
        return draining || stopping ? REASON : null;
    }

    void add(RedisConnection connection) {
        connections.add(connection);
    }

    void remove(RedisConnection connection) {
        connections.remove(connection);
    }

    /** Something has begun that would lose an item or a lease if the node went now. */
    synchronized void hold() {
        unsettled++;
    }

    synchronized void release() {
        if (--unsettled == 0) {
            notifyAll();
        }
    }

    private void tellConnections(Consumer<RedisConnection> action) {
        for (RedisConnection connection : connections) {
            hold();
            connection.thread().execute(() -> {
                action.accept(connection);
                release();
            });
        }
    }

    private synchronized boolean awaitSettled() {
        long deadline = System.nanoTime() + STEP_NANOS;
        try {
            while (unsettled > 0 && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return unsettled == 0;
    }
}
