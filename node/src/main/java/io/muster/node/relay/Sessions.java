package io.muster.node.relay;

import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A relay's clients that can be sent to another node, which trusted connections cannot. Owned by the relay's thread. */
public final class Sessions {
    private static final int MOVE_STEPS = 200;

    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Queue<Session> toMove = new ConcurrentLinkedQueue<>();
    private boolean shedding;
    private int movedAtOnce;
    private int opened;

    /** New clients are sent elsewhere at once, and the others by {@link #moveSomeOn}. */
    public void beginShedding() {
        shedding = true;
        toMove.clear();
        toMove.addAll(sessions);
        movedAtOnce = Math.ceilDiv(sessions.size(), MOVE_STEPS);
    }

    public void endShedding() {
        shedding = false;
        toMove.clear();
    }

    /** A few at a time, since thousands of handshakes at once would hold up every call on the other nodes. */
    public void moveSomeOn() {
        for (int i = 0; i < movedAtOnce && !toMove.isEmpty(); i++) {
            toMove.remove().tellToMoveOnAgain();
        }
    }

    /** For a node that can answer none of them meanwhile. */
    public void moveAllOn() {
        movedAtOnce = Integer.MAX_VALUE;
        moveSomeOn();
    }

    /** Any thread may ask. */
    public boolean hasClientsToMove() {
        return !toMove.isEmpty();
    }

    boolean isShedding() {
        return shedding;
    }

    int nextNumber() {
        return opened++;
    }

    void add(Session session) {
        sessions.add(session);
    }

    void remove(Session session) {
        sessions.remove(session);
    }

    void tellToMoveOn(Session session) {
        if (sessions.contains(session)) {
            session.tellToMoveOn();
        } else {
            session.onStuck();
        }
    }
}
