package io.muster.node.relay;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.flow.Loans;
import io.muster.objects.values.Footprint;
import io.muster.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets calls into a relay as their shares have credit. A session whose call must wait is not read from meanwhile, so its
 * further calls stay in its socket and its sender slows down. A client asks before it sends bulk, and so keeps its socket
 * free for small calls while it waits.
 */
final class Intake {
    /** Room that a slow or frozen client has not filled by then goes to the next. */
    private static final long GRANT_MILLIS = 1000;

    private final Map<Session, Queue<Incoming>> held = new LinkedHashMap<>();
    private final Set<Session> bulkLine = new LinkedHashSet<>();
    private final Queue<PutOff> shortOfHeap = new ArrayDeque<>();
    private final Relay relay;
    private final RelayBudget budget;
    private final Loans grants;
    private final BulkArrivals arrivals;
    private final Executor relayThread;
    private long nextReassuranceAt;
    private boolean holdsCalls;

    private record PutOff(Session session, int length, long until) {}

    private record Incoming(long requestId, boolean chained, byte[] bytes, int offset, int length) {
        static Incoming keep(long requestId, boolean chained, byte[] bytes, int offset, int length, boolean owned) {
            byte[] kept = owned ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
            return new Incoming(requestId, chained, kept, owned ? offset : 0, length);
        }
    }

    Intake(Relay relay, Executor relayThread) {
        this.relay = relay;
        this.relayThread = relayThread;
        budget = relay.budget;
        arrivals = new BulkArrivals(budget.bulk);
        grants = new Loans(budget.bulk, GRANT_MILLIS);
    }

    boolean isIdle() {
        return held.isEmpty() && grants.isEmpty() && arrivals.isEmpty() && shortOfHeap.isEmpty() && !holdsCalls;
    }

    boolean needsTurnAtOnce() {
        return !arrivals.isEmpty();
    }

    boolean isHoldingBack() {
        return !held.isEmpty();
    }

    boolean isInLine(Session session) {
        return isPaused(session) || (!bulkLine.isEmpty() && bulkLine.contains(session));
    }

    /** An array that is {@code owned} is kept rather than copied. */
    void onCall(Session session, long requestId, boolean chained, byte[] bytes, int offset, int length, boolean owned) {
        Share share = isPaused(session) ? null : shareWithRoom(session, length);
        if (share == null && !chained && session.mayUseReserve(length) && Admission.isForNode(bytes, offset, length)) {
            share = Share.RESERVE; // An operator needs the node's own answers most when all else is stuck.
        }
        if (share != null) {
            admit(session, share, requestId, chained, bytes, offset, length, owned);
            return;
        }
        budget.countHeldBack();
        Queue<Incoming> calls = held.computeIfAbsent(session, _ -> new ArrayDeque<>(2));
        calls.add(Incoming.keep(requestId, chained, bytes, offset, length, owned));
        if (calls.size() == 1) {
            joinLine(session, length);
            session.pause();
        }
    }

    /** The client has a frame of this length to send, and waits for the word. */
    void onRoomWanted(Session session, int length) {
        session.endGrant();
        int wanted = Math.min(length, Limits.MAX_FRAME_BYTES);
        if (tryGrant(session, wanted) && session.tryAdmit(wanted)) {
            session.grantRoom();
        } else {
            session.endGrant();
            budget.countHeldBack();
            session.wantsRoom = true;
            joinBulkLine(session, wanted);
        }
    }

    void forget(Session session) {
        bulkLine.remove(session);
        held.remove(session);
        session.endGrant();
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
        grants.collectDue(now);
        arrivals.endTurn();
        while (!shortOfHeap.isEmpty() && shortOfHeap.element().until <= now) {
            PutOff next = shortOfHeap.remove();
            requestBulk(next.session, next.length);
        }
        if (held.isEmpty()) {
            nextReassuranceAt = now + Session.REASSURE_EVERY_MILLIS / 2;
        } else if (now >= nextReassuranceAt) {
            nextReassuranceAt = now + Session.REASSURE_EVERY_MILLIS;
            List.copyOf(held.keySet()).forEach(Session::reassure);
        }
    }

    private boolean isPaused(Session session) {
        return !held.isEmpty() && held.containsKey(session);
    }

    private @Nullable Share shareWithRoom(Session session, int length) {
        if (budget.isBulk(length)) {
            return session.hasGrant(length) || tryGrant(session, length) ? Share.BULK : null;
        }
        return relay.shares.withRoom(session.mayUseReserve(length));
    }

    /** For the first call that the session has held. */
    private void joinLine(Session session, int length) {
        if (budget.isBulk(length)) {
            session.endGrant();
            joinBulkLine(session, length);
            return;
        }
        Share share = session.mayUseReserve(length) ? Share.RESERVE : Share.COMMON;
        Credits credits = relay.shares.of(share);
        long bytes = PendingCall.weightOf(length);
        request(credits, bytes, () -> {
            admitHeld(session, share);
            credits.giveBack(bytes);
        });
    }

    private void joinBulkLine(Session session, int length) {
        if (bulkLine.add(session)) {
            requestBulk(session, length);
        }
    }

    private void requestBulk(Session session, int length) {
        request(budget.bulk, Footprint.ofArray(length), () -> onBulkGranted(session, length));
    }

    private void request(Credits credits, long bytes, Runnable granted) {
        credits.request(bytes, Fill.ALL, () -> relayThread.execute(granted));
    }

    private void onBulkGranted(Session session, int wanted) {
        long bytes = Footprint.ofArray(wanted);
        if (bulkLine.contains(session) && session.wantsRoom && !isPaused(session) && !session.tryAdmit(wanted)) {
            budget.bulk.giveBack(bytes); // Calls that are on the heap already need it to get out.
            shortOfHeap.add(new PutOff(session, wanted, relay.home.nowMillis() + Relay.TICK_MILLIS));
            return;
        }
        if (!bulkLine.remove(session)) {
            budget.bulk.giveBack(bytes);
            return;
        }
        grant(session, bytes);
        if (session.wantsRoom) {
            session.grantRoom();
        }
        Queue<Incoming> calls = held.get(session);
        int length = calls == null ? 0 : calls.element().length;
        if (budget.isBulk(length) && session.hasGrant(length)) {
            admitHeld(session, Share.BULK);
        } else if (budget.isBulk(length)) {
            joinLine(session, length);
        }
    }

    /** Takes the session's first call into the share that has been granted, and as many more as find room at once. */
    private void admitHeld(Session session, Share granted) {
        Queue<Incoming> calls = held.get(session);
        for (Share share = granted; calls != null; ) {
            Incoming call = calls.remove();
            admit(session, share, call.requestId, call.chained, call.bytes, call.offset, call.length, true);
            if (session.isClosed()) {
                return;
            }
            if (calls.isEmpty()) {
                held.remove(session);
                session.resume();
                return;
            }
            share = shareWithRoom(session, calls.element().length);
            if (share == null) {
                joinLine(session, calls.element().length);
                return;
            }
        }
    }

    private boolean tryGrant(Session session, int length) {
        long bytes = Footprint.ofArray(length);
        boolean granted = budget.bulk.tryGrant(bytes, Fill.ALL);
        if (granted) {
            grant(session, bytes);
        }
        return granted;
    }

    private void grant(Session session, long bytes) {
        session.endGrant();
        session.grant = grants.lend(bytes, relay.home.nowMillis());
    }

    private void admit(
            Session session,
            Share share,
            long id,
            boolean chained,
            byte[] bytes,
            int offset,
            int length,
            boolean owned) {
        if (share != Share.BULK || arrivals.tryUseTurn()) {
            relay.runner.accept(session, share, id, chained, bytes, offset, length, owned);
        } else {
            Incoming call = Incoming.keep(id, chained, bytes, offset, length, owned);
            arrivals.add(
                    Footprint.ofArray(length),
                    () -> relay.runner.accept(session, share, id, chained, call.bytes, call.offset, length, true));
        }
        if (share == Share.BULK) {
            session.endGrant(); // The call is charged for itself now.
        }
    }
}
