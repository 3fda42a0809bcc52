package io.muster.node.flow;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * A number of bytes that may be in use for one purpose. Whoever holds bytes takes credit for them, and gives it back
 * afterwards. Those who find none and can wait are granted it in order of asking. Any thread may use it.
 */
public final class Credits {
    /** The order of a request that passes no other. */
    public static final long LAST = Long.MAX_VALUE;

    /** Between the orders of two such requests. */
    public static final int ORDER_GAP = 1 << 20;

    private static final AtomicLongFieldUpdater<Credits> TAKEN =
            AtomicLongFieldUpdater.newUpdater(Credits.class, "taken");

    private final NavigableSet<Request> line =
            new TreeSet<>(Comparator.comparingLong(Request::order).thenComparingLong(Request::number));
    private long requests;
    private volatile long limit;
    private volatile long taken;
    private volatile boolean hasLine;

    /** How much of the limit a taker may fill. The cheaper or more urgent its use, the more. */
    public enum Fill {
        QUARTER(2),
        HALF(4),
        MOST(6),
        NEARLY_ALL(7),
        ALL(8);

        private final int eighths;

        Fill(int eighths) {
            this.eighths = eighths;
        }
    }

    private record Request(long order, long number, long bytes, Fill fill, Runnable granted) {}

    public Credits(long limit) {
        this.limit = limit;
    }

    public void setLimit(long bytes) {
        limit = bytes;
        serveLine();
    }

    public boolean hasLine() {
        return hasLine;
    }

    public boolean isAbove(Fill fill) {
        return taken > ceiling(fill);
    }

    /** Whether the limit has not been passed yet, and nobody is waiting. */
    public boolean isOpen() {
        return taken <= limit && !hasLine;
    }

    /** Threads that ask at once and then {@link #take} can pass the fill together. */
    public boolean hasRoomFor(long bytes, Fill fill) {
        return taken + bytes <= ceiling(fill);
    }

    /** Passes those who are in line. */
    public boolean tryTake(long bytes, Fill fill) {
        long ceiling = ceiling(fill);
        return TAKEN.getAndUpdate(this, before -> before + bytes <= ceiling ? before + bytes : before) + bytes
                <= ceiling;
    }

    /** Whether a request would be granted at once. */
    public boolean wouldGrant(long bytes, Fill fill) {
        return !hasLine && isGrantable(bytes, fill);
    }

    /** Takes the bytes if a request would be granted at once. */
    public synchronized boolean tryGrant(long bytes, Fill fill) {
        boolean granted = wouldGrant(bytes, fill);
        if (granted) {
            take(bytes);
        }
        return granted;
    }

    /**
     * Takes the bytes when their turn comes, and then runs {@code granted} on whichever thread made the room. The result
     * leaves the line, unless that is too late.
     */
    public synchronized Runnable request(long bytes, Fill fill, Runnable granted) {
        return request(bytes, fill, LAST, granted);
    }

    /** The same for a request that passes all of a later order. */
    public synchronized Runnable request(long bytes, Fill fill, long order, Runnable granted) {
        Request request = new Request(order == LAST ? lastOrder() : order, requests++, bytes, fill, granted);
        line.add(request);
        hasLine = true; // Before the room is looked at, so that whoever makes some meanwhile sees the line.
        serveLine();
        return () -> withdraw(request);
    }

    /** The order that a new request has. */
    public synchronized long lastOrder() {
        return requests * ORDER_GAP;
    }

    private synchronized void withdraw(Request request) {
        line.remove(request);
        serveLine();
    }

    /** For bytes that are held already, whether or not there is room. They may be negative. */
    public void take(long bytes) {
        if (bytes != 0) {
            TAKEN.addAndGet(this, bytes);
        }
        if (bytes < 0 && hasLine) {
            serveLine();
        }
    }

    public void giveBack(long bytes) {
        take(-bytes);
    }

    private synchronized void serveLine() {
        while (!line.isEmpty()) {
            Request next = line.first();
            if (!isGrantable(next.bytes, next.fill)) {
                break;
            }
            line.pollFirst();
            take(next.bytes);
            next.granted.run();
        }
        hasLine = !line.isEmpty();
    }

    /** Some credit may never come back by itself, so a request for more than there is need not find all of it free. */
    private boolean isGrantable(long bytes, Fill fill) {
        return hasRoomFor(bytes, fill) || taken <= ceiling(fill) / 4;
    }

    private long ceiling(Fill fill) {
        return limit * fill.eighths / 8;
    }
}
