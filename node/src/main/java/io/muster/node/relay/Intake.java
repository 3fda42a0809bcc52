package io.muster.node.relay;

import io.muster.node.bulk.Inlet;
import io.muster.node.bulk.Inlets;
import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets small calls into a relay as their shares have credit. A session whose call must wait is not read from meanwhile,
 * so its further calls stay in its socket and its sender slows down. Bulk comes in through the {@link Inlets}.
 */
final class Intake {
    private static final List<Share> EITHER_SHARE = List.of(Share.RESERVE, Share.COMMON);
    private static final long HEAD_OF_LINE = -1;

    final Inlets inlets;
    final Busiest busiest = new Busiest();

    private final Map<Session, Queue<ClientRequest>> held = new LinkedHashMap<>();
    /** For each session whose first held call renews a lease, oldest first: what moves it to the head of the line. */
    private final SequencedMap<Session, Runnable> renewals = new LinkedHashMap<>();

    private final Relay relay;
    private final RelayBudget budget;
    private final Executor relayThread;
    private long nextReassuranceAt;
    private boolean holdsCalls;

    Intake(Relay relay, Executor relayThread) {
        this.relay = relay;
        this.relayThread = relayThread;
        budget = relay.budget;
        inlets = new Inlets(budget.window, relayThread, budget::countHeldBack);
    }

    boolean isIdle() {
        return held.isEmpty() && inlets.isIdle() && !holdsCalls;
    }

    boolean needsTurnAtOnce() {
        return inlets.needsTurnAtOnce();
    }

    boolean isHoldingBack() {
        return !held.isEmpty() || budget.bulk.hasLine();
    }

    void onRequest(ClientRequest request) {
        Session session = request.session;
        int length = request.length();
        Share share = isPaused(session) ? null : shareWithRoom(session, length);
        if (share == null && session.mayUseReserve(length) && isLoneCall(request, Admission::isForNode)) {
            share = Share.RESERVE; // An operator needs the node's own answers most when all else is stuck.
        }
        if (share != null) {
            relay.runner.accept(request, share);
            return;
        }

        budget.countHeldBack();
        request.keep();
        Queue<ClientRequest> calls = held.computeIfAbsent(session, _ -> new ArrayDeque<>(2));
        calls.add(request);
        if (calls.size() == 1) {
            joinLine(request);
            session.pause();
        }
    }

    void forget(Session session) {
        held.remove(session);
        renewals.remove(session);
    }

    void forEachInLine(Consumer<Session> action) {
        List.copyOf(held.keySet()).forEach(action);
        inlets.sendersInLine().forEach(sender -> action.accept((Session) sender));
    }

    void turn(long now) {
        if (holdsCalls == (held.isEmpty() && !inlets.hasLine())) {
            holdsCalls = !holdsCalls;
            budget.addRelaysHoldingCalls(holdsCalls ? 1 : -1);
        }
        inlets.endTurn(now);
        if (held.isEmpty()) {
            nextReassuranceAt = now + Inlet.REASSURE_EVERY_MILLIS / 2;
        } else if (now >= nextReassuranceAt) {
            nextReassuranceAt = now + Inlet.REASSURE_EVERY_MILLIS;
            List.copyOf(held.keySet()).forEach(Session::reassure);
        }
    }

    boolean isPaused(Session session) {
        return !held.isEmpty() && held.containsKey(session);
    }

    private @Nullable Share shareWithRoom(Session session, int length) {
        if (mustMakeWay(session, length)) {
            return relay.shares.of(Share.DEEP).isOpen() ? Share.DEEP : null;
        }
        return relay.shares.withRoom(session.mayUseReserve(length));
    }

    private List<Share> sharesFor(Session session, int length) {
        if (mustMakeWay(session, length)) {
            return List.of(Share.DEEP);
        }
        return session.mayUseReserve(length) ? EITHER_SHARE : List.of(Share.COMMON);
    }

    /** The other shares hold so many small calls that working them off takes the groups seconds. */
    private boolean mustMakeWay(Session session, int length) {
        return session.isDeepCall(length, busiest.is(session.lastNamespace))
                && budget.company.isThere(relay.home.nowMillis());
    }

    private static boolean isLoneCall(ClientRequest request, Predicate<CallView> kind) {
        ByteReader call = request.rest();
        try {
            return !request.isChain && kind.test(new CallView().wrap(call.array(), call.position(), call.remaining()));
        } catch (MalformedException _) {
            return false; // It is refused when its turn comes.
        }
    }

    /** For the first call that its session has held. */
    private void joinLine(ClientRequest request) {
        List<Runnable> waysOut = new ArrayList<>(2);
        takePlaces(request, Credits.LAST, waysOut);
        if (isLoneCall(request, LeaseCalls::isRenewal)) {
            renewals.put(request.session, () -> takePlaces(request, HEAD_OF_LINE, waysOut));
        }
    }

    /**
     * The call stands in line for every share that it may use, and takes the first that has room. Otherwise later calls
     * would pass it through one share for as long as slow calls held the other.
     */
    private void takePlaces(ClientRequest request, long order, List<Runnable> waysOut) {
        Session session = request.session;
        long bytes = PendingCall.weightOf(request.length());
        for (Share share : sharesFor(session, request.length())) {
            Credits credits = relay.shares.of(share);
            Runnable granted = () -> {
                if (!waysOut.isEmpty()) {
                    waysOut.forEach(Runnable::run);
                    waysOut.clear();
                    renewals.remove(session);
                    if (order != HEAD_OF_LINE) {
                        letOneRenewalPass();
                    }
                    admitHeld(session, share);
                }
                credits.giveBack(bytes);
            };
            waysOut.add(credits.request(bytes, Fill.ALL, order, () -> relayThread.execute(granted)));
        }
    }

    /**
     * A lease runs while its renewal waits. Only one may pass for each call that has had its proper turn, or renewals of
     * short leases could keep out the very work that they are for.
     */
    private void letOneRenewalPass() {
        if (!renewals.isEmpty()) {
            renewals.pollFirstEntry().getValue().run();
        }
    }

    /** Takes the session's first call into the share that has been granted, and as many more as find room at once. */
    private void admitHeld(Session session, Share granted) {
        Queue<ClientRequest> calls = held.get(session);
        for (Share share = granted; calls != null; ) {
            relay.runner.accept(calls.remove(), share);
            if (session.isClosed()) {
                return;
            }
            if (calls.isEmpty()) {
                held.remove(session);
                session.resume();
                return;
            }
            share = shareWithRoom(session, calls.element().length());
            if (share == null) {
                joinLine(calls.element());
                return;
            }
        }
    }
}
