package io.muster.node.relay;

import io.muster.node.status.PathCounters;
import io.muster.state.apply.WaitLeases;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Sends a relay's pending calls to their groups in batches, and again until they are answered. */
final class CallSender {
    /** A call that has gone unanswered for this long is taken to be waiting, though nobody said so. */
    static final long STALLED_MILLIS = 2000;

    /** After this long without an answer, the call's route is checked. */
    static final long SLOW_MILLIS = 100;

    /** Known losses cause a resend at once. This guards against the rest, and doubles up to the next. */
    private static final long FIRST_RESEND_MILLIS = 1000;

    private static final long LAST_RESEND_MILLIS = 8000;

    /** The guard slows down among very many waiting calls, to about this many resends. */
    private static final int GUARDED_PER_MILLI = 16;

    /** A large call is given the time that its bytes may take, since a copy of it would only add to the delay. */
    private static final int SLOWEST_BYTES_PER_MILLI = 10_000;

    private static final int LARGE_TOTAL_BYTES = 16 << 10;
    private static final int FORWARD_BYTES = 256 << 10;
    private static final int REFETCH_BYTES = 4 << 20;

    /** Nothing is sent again sooner than a scan after this, unless it was put off or is known to be lost. */
    private static final long CALM_SCAN_MILLIS = SLOW_MILLIS / 2;

    /** A scan looks at every call, so a backlog is scanned more rarely, or it would never drain. */
    private static final int SCANNED_PER_MILLI = 500;

    private final RelayNode home;
    private final RandomGenerator random;
    private final PendingCalls pending;
    private final HandedBack handedBack;
    private final WaitingCalls waiting;
    private final CallBatches batches;
    private final Object2LongMap<Session> refetched = new Object2LongOpenHashMap<>();
    private final LongSet renewedLeases = new LongOpenHashSet();
    private int[] groupIds;
    private long nextScanAt;
    private long nextUrgentScanAt;

    /** Whether a call is slow or has been put off. */
    private boolean urgent;

    private long nextRenewalAt;

    CallSender(
            RelayNode home,
            int origin,
            int[] groupIds,
            PendingCalls pending,
            RelayBudget budget,
            HandedBack handedBack,
            PathCounters counters,
            RandomGenerator random) {
        this.home = home;
        this.groupIds = groupIds;
        this.pending = pending;
        this.handedBack = handedBack;
        this.random = random;
        waiting = new WaitingCalls(pending, budget, handedBack, this::resendIfDue);
        batches = new CallBatches(origin, counters);
    }

    /** Sends a new call, or leaves one that has no room yet to take its turn among the waiting. */
    void start(PendingCall call, boolean mayHaveRecord) {
        call.receivedAt = home.nowMillis();
        call.resendEveryMillis = (isLargeTotal(call) ? 4 : 1) * FIRST_RESEND_MILLIS + millisForBytes(call);
        if (call.share == Share.WAITING) {
            call.group = groupOf(call.slot);
            call.deferred = urgent = true;
            call.resendAt = 0;
        } else {
            send(call, mayHaveRecord);
        }
    }

    /** The longer a call has been put off, the longer it pauses, so that an overloaded group can drain. */
    void defer(PendingCall call) {
        long now = home.nowMillis();
        long pause = Math.clamp((now - call.receivedAt) / 2, 5, FIRST_RESEND_MILLIS / 2);
        call.resendAt = now + pause + random.nextLong(pause);
        call.deferred = urgent = true;
    }

    /** The total was in a sum that could not run. If it may be at fault it goes alone, or the next sum would be spoiled too. */
    void onSumSpoiled(Total total, boolean mayBeAtFault) {
        total.goesApart |= mayBeAtFault;
        send(total, true);
    }

    /** Its result is asked for again once its client has room. */
    void putOffResult(PendingCall call) {
        call.deferred = urgent = true;
        call.resendAt = home.nowMillis();
    }

    void onParked(PendingCall call) {
        if (call.share != Share.WAITING) {
            waiting.park(call);
            call.resendAt += guardDelay(call);
        }
    }

    void resendTo(int group) {
        resendAll(call -> call.group == group);
    }

    void useGroups(int[] ids) {
        groupIds = ids;
        resendAll(call -> call.slot >= 0 && call.group != groupOf(call.slot));
    }

    /** Whether all calls are waiting, and none of them is about to be sent. */
    boolean onlyWaits() {
        return pending.isEmpty() ? handedBack.isEmpty() : pending.size() == pending.waitingCount() && !isHurried();
    }

    private boolean isHurried() {
        return urgent || waiting.isInMidSweep() || !handedBack.isEmpty();
    }

    void scanIfDue(long now) {
        if (now >= (isHurried() ? nextUrgentScanAt : nextScanAt)) {
            int busyMillis = (pending.size() - pending.waitingCount()) / SCANNED_PER_MILLI;
            nextScanAt = now + Math.max(CALM_SCAN_MILLIS, busyMillis);
            nextUrgentScanAt = now + Math.max(Relay.TICK_MILLIS / 2, busyMillis);
            urgent = false;
            scan(now);
        }
    }

    void flush() {
        if (batches.gatheredBytes() > 0) {
            home.forward(batches.take());
        }
    }

    private void resendAll(Predicate<PendingCall> lost) {
        pending.forEachUnderWay(call -> {
            if (lost.test(call)) {
                send(call, true);
            }
        });
        pending.forEachWaiting(call -> {
            if (lost.test(call)) {
                call.resendAt = 0;
            }
        });
        waiting.rewind();
        nextScanAt = nextUrgentScanAt = 0;
    }

    private void send(PendingCall call, boolean again) {
        call.group = groupOf(call.slot);
        call.deferred = false;
        if (call.awaitsTotal()) {
            // The total is sent for it. If that has to go again, this call looks after its own answer later.
            call.resendAt = home.nowMillis() + (again ? SLOW_MILLIS : call.resendEveryMillis);
            return;
        }
        call.resendAt = home.nowMillis() + call.resendEveryMillis + guardDelay(call);
        if (again) {
            call.noteResent();
        }
        if (call instanceof ClientCall clientCall) {
            batches.add(clientCall, again);
        } else {
            batches.add((Total) call, again);
        }
        if (batches.gatheredBytes() >= FORWARD_BYTES) {
            flush();
        }
    }

    /** A second copy spoils the sum that its first is in, so a primary that is only slow must not get one from every node. */
    private static boolean isLargeTotal(PendingCall call) {
        return call instanceof Total && call.length >= LARGE_TOTAL_BYTES;
    }

    private static long millisForBytes(PendingCall call) {
        return call.length / SLOWEST_BYTES_PER_MILLI;
    }

    private long guardDelay(PendingCall call) {
        return call.share == Share.WAITING ? pending.waitingCount() / GUARDED_PER_MILLI : 0;
    }

    private void scan(long now) {
        handedBack.recallSome(now);
        if (pending.isEmpty()) {
            pending.shrinkIfIdle();
            return;
        }
        if (now >= nextRenewalAt) {
            nextRenewalAt = now + WaitLeases.RENEW_EVERY_MILLIS;
            renewedLeases.clear();
        }
        IntSet slowGroups = new IntOpenHashSet();
        pending.forEachUnderWay(call -> {
            if (pending.isAbandoned(call)) {
                pending.remove(call);
                return;
            }
            if (call.slot >= 0 && (call.deferred || now - call.receivedAt >= SLOW_MILLIS)) {
                slowGroups.add(call.group);
                urgent = true;
            }
            resendIfDue(call);
            if (now - call.receivedAt >= STALLED_MILLIS + millisForBytes(call)
                    && (call.slot >= 0 || (call instanceof Chain chain && chain.partsLeft > 0))) {
                waiting.park(call);
            }
        });
        waiting.visitSome(now, slowGroups);
        refetched.clear();
        if (!slowGroups.isEmpty()) {
            home.checkRoutes(slowGroups.toIntArray());
        }
    }

    private boolean resendIfDue(PendingCall call) {
        ClientCall own = call instanceof ClientCall clientCall ? clientCall : null;
        long now = home.nowMillis();
        if (call.slot < 0
                || (own != null && own.leaseHolder != 0 && own.session().isSilent(now))) {
            return false; // It has no group, or a copy would renew its lease.
        }
        // A wait has no result to fetch, and must not use up the turns of the calls that do.
        boolean mayHaveResult = call.deferred || call.share != Share.WAITING;
        boolean due = now >= call.resendAt && (own == null || !mayHaveResult || mayRefetch(own.session()));
        urgent |= call.deferred;
        if (!due && (own == null || !renewsLease(own, now))) {
            return false;
        }
        if (!call.deferred && !call.awaitsTotal()) {
            call.resendEveryMillis = Math.min(call.resendEveryMillis * 2, LAST_RESEND_MILLIS);
        }
        send(call, true);
        return true;
    }

    /** One copy of any of a client's leased calls renews all that it has in the group. */
    private boolean renewsLease(ClientCall call, long now) {
        return call.leaseHolder != 0
                && !call.deferred
                && now - call.receivedAt >= WaitLeases.RENEW_EVERY_MILLIS
                && renewedLeases.add((long) call.leaseHolder << Integer.SIZE | call.group);
    }

    /** A client that gets large results has calls sent again only when it has room, and only so many at a time. */
    private boolean mayRefetch(Session session) {
        int expected = session.largeResultBytes;
        if (expected == 0) {
            return true;
        }
        long already = refetched.getLong(session);
        refetched.put(session, already + expected);
        return already < REFETCH_BYTES && session.hasRoomFor(expected);
    }

    private int groupOf(int slot) {
        int found = Arrays.binarySearch(groupIds, slot);
        return groupIds[found >= 0 ? found : -found - 2];
    }
}
