package io.muster.node.relay;

import io.muster.node.flow.Credits;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Lets a relay work on one bulk call in each turn. Adding one to a total takes a millisecond, or tens of them if it has
 * many keys, and dozens may arrive at once. Small calls pass between them, as do heartbeats if the node thread is the relay's.
 */
final class BulkArrivals {
    private final Queue<Arrival> line = new ArrayDeque<>();
    private final Credits credits;
    private boolean turnIsUsed;

    private record Arrival(long bytes, Runnable accept) {}

    BulkArrivals(Credits credits) {
        this.credits = credits;
    }

    boolean isEmpty() {
        return line.isEmpty();
    }

    /** Returns whether a call may be accepted at once. If not, {@link #add} it. */
    boolean tryUseTurn() {
        boolean free = !turnIsUsed && line.isEmpty();
        turnIsUsed |= free;
        return free;
    }

    void add(long bytes, Runnable accept) {
        credits.take(bytes);
        line.add(new Arrival(bytes, accept));
    }

    void endTurn() {
        if (!turnIsUsed && !line.isEmpty()) {
            Arrival next = line.remove();
            next.accept.run();
            credits.giveBack(next.bytes);
        }
        turnIsUsed = false;
    }
}
