package io.muster.node.relay;

import io.muster.objects.values.Footprint;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets calls into a relay as it has room for them. A session whose call must wait is not read from meanwhile, so its
 * further calls stay in its socket and its sender slows down. Sessions take turns, in a line for each size of call. A
 * client asks before it sends bulk, and so keeps its socket free for small calls while it waits.
 */
final class Intake {
    /** Room that a slow or frozen client has not filled by then goes to the next. */
    private static final long GRANT_MILLIS = 1000;

    private final SequencedSet<Session> smallLine = new LinkedHashSet<>();
    private final SequencedSet<Session> commonLine = new LinkedHashSet<>();
    private final Set<Session> bulkLine = new LinkedHashSet<>();
    private final Map<Session, Queue<Incoming>> held = new LinkedHashMap<>();
    private final SequencedMap<Session, Grant> grants = new LinkedHashMap<>();
    private final Relay relay;
    private final PendingCalls pending;
    private final RelayBudget budget;
    private final Executor relayThread;
    private long nextReassuranceAt;
    private boolean holdsCalls;

    private record Incoming(long requestId, boolean chained, byte[] bytes, int offset, int length) {}

    private record Grant(long bytes, long expiresAt) {}

    Intake(Relay relay, PendingCalls pending, RelayBudget budget, Executor relayThread) {
        this.relay = relay;
        this.pending = pending;
        this.budget = budget;
        this.relayThread = relayThread;
    }

    boolean isIdle() {
        return held.isEmpty() && grants.isEmpty() && !holdsCalls;
    }

    boolean isHoldingBack() {
        return !held.isEmpty();
    }

    /** Whether the session is not being read from. */
    boolean isPaused(Session session) {
        return !held.isEmpty() && held.containsKey(session);
    }

    boolean isInLine(Session session) {
        return isPaused(session) || (!bulkLine.isEmpty() && bulkLine.contains(session));
    }

    /** An array that is {@code owned} is kept rather than copied. */
    void onCall(Session session, long requestId, boolean chained, byte[] bytes, int offset, int length, boolean owned) {
        Share share = isPaused(session) ? null : shareForNewCall(session, length);
        if (share == null && !chained && session.mayUseReserve(length) && isForNode(bytes, offset, length)) {
            share = Share.RESERVE; // An operator needs the node's own answers most when all else is stuck.
        }
        if (share != null) {
            relay.runner.accept(session, share, requestId, chained, bytes, offset, length, owned);
            endGrantIfUsed(session, share);
            return;
        }
        budget.countHeldBack();
        Queue<Incoming> calls = held.computeIfAbsent(session, _ -> new ArrayDeque<>(2));
        byte[] kept = owned ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
        calls.add(new Incoming(requestId, chained, kept, owned ? offset : 0, length));
        if (calls.size() == 1) {
            joinLine(session, length);
            session.pause();
        }
    }

    /** The client has a frame of this length to send, and waits for the word. */
    void onRoomWanted(Session session, int length) {
        endGrant(session);
        if (tryGrant(session, Math.min(length, Limits.MAX_FRAME_BYTES))) {
            session.grantRoom();
        } else {
            budget.countHeldBack();
            session.wantsRoom = true;
            joinBulkLine(session, Math.min(length, Limits.MAX_FRAME_BYTES));
        }
    }

    void forget(Session session) {
        smallLine.remove(session);
        commonLine.remove(session);
        bulkLine.remove(session);
        held.remove(session);
        endGrant(session);
    }

    void forEachInLine(Consumer<Session> action) {
        List.copyOf(held.keySet()).forEach(action);
        List.copyOf(bulkLine).forEach(action);
    }

    void turn(long now) {
        if (holdsCalls == (held.isEmpty() && bulkLine.isEmpty())) {
            holdsCalls = !holdsCalls;
            budget.addRelaysHoldingCalls(holdsCalls ? 1 : -1);
        }
        while (!grants.isEmpty() && grants.firstEntry().getValue().expiresAt <= now) {
            endGrant(grants.firstEntry().getKey());
        }
        if (held.isEmpty()) {
            nextReassuranceAt = now + Session.REASSURE_EVERY_MILLIS / 2;
            return;
        }
        admitFrom(smallLine, true);
        admitFrom(commonLine, false);
        if (now >= nextReassuranceAt) {
            nextReassuranceAt = now + Session.REASSURE_EVERY_MILLIS;
            List.copyOf(held.keySet()).forEach(Session::reassure);
        }
    }

    /** The share that a call may enter at once, if it has room and nobody has been waiting for it. */
    private @Nullable Share shareForNewCall(Session session, int length) {
        if (length >= budget.bulkCallBytes) {
            return hasGrant(session, length) || tryGrant(session, length) ? Share.BULK : null;
        }
        Share share = pending.shareWithRoom(session.mayUseReserve(length) && smallLine.isEmpty());
        return share == Share.COMMON && !commonLine.isEmpty() ? null : share;
    }

    private static boolean isForNode(byte[] bytes, int offset, int length) {
        try {
            return Admission.isForNode(new CallView().wrap(bytes, offset, length));
        } catch (MalformedException _) {
            return false; // It is refused when its turn comes.
        }
    }

    private void joinLine(Session session, int length) {
        if (length >= budget.bulkCallBytes) {
            endGrant(session);
            joinBulkLine(session, length);
        } else {
            (session.mayUseReserve(length) ? smallLine : commonLine).add(session);
        }
    }

    private void joinBulkLine(Session session, int length) {
        if (bulkLine.add(session)) {
            long bytes = Footprint.ofArray(length);
            budget.bulk.request(bytes, () -> relayThread.execute(() -> onGranted(session, bytes)));
        }
    }

    private void onGranted(Session session, long bytes) {
        if (!bulkLine.remove(session)) {
            budget.bulk.add(-bytes);
            return;
        }
        grant(session, bytes);
        if (session.wantsRoom) {
            session.grantRoom();
        }
        int length = isPaused(session) ? heldBy(session).element().length : 0;
        if (length >= budget.bulkCallBytes && hasGrant(session, length)) {
            admitHeld(session, Share.BULK);
        } else if (length >= budget.bulkCallBytes) {
            joinLine(session, length);
        }
    }

    private void admitFrom(SequencedSet<Session> line, boolean small) {
        for (Share share; !line.isEmpty() && (share = pending.shareWithRoom(small)) != null; ) {
            admitHeld(line.removeFirst(), share);
        }
    }

    private void admitHeld(Session session, Share share) {
        Queue<Incoming> calls = heldBy(session);
        Incoming call = calls.remove();
        relay.runner.accept(session, share, call.requestId, call.chained, call.bytes, call.offset, call.length, true);
        endGrantIfUsed(session, share);
        if (session.isClosed()) {
            return;
        }
        if (calls.isEmpty()) {
            held.remove(session);
            session.resume();
        } else {
            joinLine(session, calls.element().length);
        }
    }

    private Queue<Incoming> heldBy(Session session) {
        return Objects.requireNonNull(held.get(session));
    }

    private boolean hasGrant(Session session, int length) {
        Grant grant = grants.get(session);
        return grant != null && grant.bytes >= length;
    }

    private boolean tryGrant(Session session, int length) {
        long bytes = Footprint.ofArray(length);
        boolean granted = budget.bulk.tryTake(bytes);
        if (granted) {
            grant(session, bytes);
        }
        return granted;
    }

    private void grant(Session session, long bytes) {
        endGrant(session);
        grants.put(session, new Grant(bytes, relay.home.nowMillis() + GRANT_MILLIS));
    }

    /** A grant ends once a bulk call has come, which is then charged for itself. */
    private void endGrantIfUsed(Session session, Share used) {
        if (used == Share.BULK) {
            endGrant(session);
        }
    }

    void endGrant(Session session) {
        Grant grant = grants.remove(session);
        if (grant != null) {
            budget.bulk.add(-grant.bytes);
        }
    }
}
