package io.muster.node.relay;

import io.muster.protocol.Frames;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A relay's clients that can be sent to another node, which trusted connections cannot. Owned by the relay's thread. */
public final class Sessions {
    private static final int MOVE_STEPS = 200;

    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Queue<Session> toMove = new ConcurrentLinkedQueue<>();
    private final Set<Session> invitable = new LinkedHashSet<>();
    private final Map<Session, String> invitations = new LinkedHashMap<>();
    private final Map<String, Integer> invitedByAddress = new ConcurrentHashMap<>();
    private volatile int uninvited;
    private double invitationsOwed;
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

    /** Asks this share of the clients to move to the address when it suits them. */
    public void invite(double share, String address) {
        for (invitationsOwed += share * invitable.size();
                invitationsOwed >= 1 && !invitable.isEmpty();
                invitationsOwed--) {
            Session session = invitable.iterator().next();
            setInvitable(session, false);
            invitations.put(session, address);
            invitedByAddress.merge(address, 1, Integer::sum);
            session.sendFrame(Frames.INVITATION, out -> out.text(address));
        }
    }

    /** An invitation gets one try, which may have come at a bad moment. */
    public void repeatInvitations(String address) {
        List.copyOf(invitations.keySet()).stream()
                .filter(session -> address.equals(invitations.get(session)))
                .forEach(session -> session.sendFrame(Frames.INVITATION, out -> out.text(address)));
    }

    /** How many clients have this node as their home, and no invitation. Any thread may ask. */
    public int uninvited() {
        return uninvited;
    }

    /** How many have yet to go. Any thread may ask. */
    public int invitedTo(String address) {
        return invitedByAddress.getOrDefault(address, 0);
    }

    void setInvitable(Session session, boolean value) {
        if (!value) {
            invitable.remove(session);
        } else if (sessions.contains(session)) {
            invitable.add(session);
        }
        uninvited = invitable.size();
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
        setInvitable(session, false);
        String address = invitations.remove(session);
        if (address != null) {
            invitedByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
        }
    }

    void tellToMoveOn(Session session) {
        if (sessions.contains(session)) {
            session.tellToMoveOn();
        } else {
            session.onStuck();
        }
    }
}
