package io.muster.server.redis;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Redis port's part in its node's going. No lease is asked for once the node is to go, and a stop waits for the
 * connections' replies to be delivered. Any thread may use it.
 */
public final class Departure {
    static final String LEAVING = "the node is stopping or being drained, so use another";

    private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
    private static final Duration PATIENCE_WITH_CALLS = Duration.ofSeconds(2);
    private static final Duration PATIENCE_WITH_READERS = Duration.ofSeconds(10);

    private final Set<OpenConnection> open = new HashSet<>();

    /** The connections that may still make calls, and the calls on their leases that are under way. */
    private final Set<Object> calling = new HashSet<>();

    private final Set<UnsentLease> unsent = new HashSet<>();

    private volatile boolean draining;
    private volatile boolean stopping;

    /** Any thread may call its methods. */
    interface OpenConnection {
        void advanceSoon();

        void endSoon();
    }

    /** A lease whose reply has yet to leave the node. */
    interface UnsentLease {
        /** Drops the reply, which releases the lease. Any thread may call it. */
        void abandon();
    }

    /** A node that has been removed can make no calls, so takes end as its drain begins. */
    public void setDraining(boolean value) {
        draining = value;
    }

    /** No further command begins. Those under way get a moment to finish, while the node still passes calls on. */
    public synchronized void stopCalls() {
        stopping = true;
        List.copyOf(open).forEach(OpenConnection::advanceSoon);
        await(calling::isEmpty, PATIENCE_WITH_CALLS);
        if (!unsent.isEmpty()) { // No lease can be released later.
            await(unsent::isEmpty, PATIENCE_WITH_READERS);
            List.copyOf(unsent).forEach(UnsentLease::abandon);
            await(() -> unsent.isEmpty() && calling.isEmpty(), PATIENCE_WITH_CALLS);
        }
    }

    /** Ends every connection, and waits until their clients have the replies, which the process's end could destroy. */
    public synchronized void deliverReplies() {
        List.copyOf(open).forEach(OpenConnection::endSoon);
        await(open::isEmpty, PATIENCE_WITH_READERS);
        if (!open.isEmpty()) {
            LOG.warn("{} Redis clients did not read their last replies in time", open.size());
        }
    }

    boolean isLeaving() {
        return draining || stopping;
    }

    boolean isStopping() {
        return stopping;
    }

    synchronized void onOpened(OpenConnection connection) {
        open.add(connection);
        calling.add(connection);
    }

    synchronized void onClosed(OpenConnection connection) {
        open.remove(connection);
        onCallsEnded(connection);
    }

    synchronized void onGranted(UnsentLease lease) {
        unsent.add(lease);
    }

    /** Its reply has been written, or its release has begun. */
    synchronized void onSettled(UnsentLease lease) {
        unsent.remove(lease);
        notifyAll();
    }

    synchronized void onCallsBegun(Object caller) {
        calling.add(caller);
    }

    synchronized void onCallsEnded(Object caller) {
        calling.remove(caller);
        notifyAll();
    }

    private void await(BooleanSupplier isDone, Duration patience) {
        long deadline = System.nanoTime() + patience.toNanos();
        try {
            while (!isDone.getAsBoolean() && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
