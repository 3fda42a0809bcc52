package io.muster.node.relay;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Scans a relay's pending calls for those that must be sent again, that have stalled, or whose client has gone. */
final class Resender {
    /** A call that has gone unanswered for this long is taken to be waiting, though nobody said so. */
    static final long STALLED_MILLIS = 2000;

    /** A large call is also given the time that its bytes may take. */
    private static final int SLOWEST_BYTES_PER_MILLI = 10_000;

    /** After this long without an answer, the call's route is checked. */
    static final long SLOW_MILLIS = 100;

    private static final int REFETCH_BYTES = 4 << 20;

    /** Nothing is sent again sooner than a scan after this, unless it was put off or is known to be lost. */
    private static final long CALM_SCAN_MILLIS = SLOW_MILLIS / 2;

    private static final long URGENT_SCAN_MILLIS = 10;

    /** A scan looks at every call, so a backlog is scanned more rarely, or it would never drain. */
    private static final int SCANNED_PER_MILLI = 500;

    private final RelayNode home;
    private final PendingCalls pending;
    private final HandedBack handedBack;
    private final CallSender sender;
    private final RequestRunner requests;
    private final WaitingCalls waiting;
    private final EraChecks eraChecks;
    private final Consumer<PendingCall> onAbandoned;
    private final LateRefusals lateRefusals = new LateRefusals();
    private final Object2LongMap<Session> refetched = new Object2LongOpenHashMap<>();
    private long nextScanAt;
    private long nextUrgentScanAt;

    /** Whether the last scan found a slow call. */
    private boolean slow;

    /** Whether a client with calls under way has gone since the last scan. */
    private boolean hasLostClient;

    Resender(
            RelayNode home,
            PendingCalls pending,
            RelayShares shares,
            HandedBack handedBack,
            CallSender sender,
            RequestRunner requests,
            EraChecks eraChecks,
            Consumer<PendingCall> onAbandoned) {
        this.eraChecks = eraChecks;
        this.onAbandoned = onAbandoned;
        this.home = home;
        this.pending = pending;
        this.handedBack = handedBack;
        this.sender = sender;
        this.requests = requests;
        waiting = new WaitingCalls(pending, shares, requests, this::resendIfDue);
    }

    void onParked(PendingCall call) {
        if (call.share != Share.WAITING) {
            waiting.park(call);
            call.resendAt += sender.guardDelay(call);
        }
    }

    /** A group has found no room for a call that the relay no longer has. */
    void onLateRefusal(long tag) {
        lateRefusals.onRefused(tag, home.nowMillis());
    }

    void onClosed(Session session) {
        hasLostClient |= session.awaitsAnswers();
    }

    void resendTo(int group) {
        pending.listRows((sheet, row, _) -> sheet.groupAt(row) == group);
        resendAll(call -> call.group == group);
    }

    /** Groups have split. */
    void resendMoved() {
        pending.listRows((_, _, _) -> true);
        resendAll(call -> call.slot >= 0 && call.group != sender.groupOf(call.slot));
    }

    /** Whether all calls are waiting, and none of them is about to be sent. */
    boolean onlyWaits() {
        return pending.isEmpty() ? handedBack.isIdle() : pending.underWayCount() == 0 && !isHurried();
    }

    private boolean isHurried() {
        return sender.hasPutOff || slow || waiting.isInMidSweep() || !handedBack.isIdle();
    }

    void scanIfDue(long now) {
        if (now >= (isHurried() ? nextUrgentScanAt : nextScanAt)) {
            int busyMillis = pending.underWayCount() / SCANNED_PER_MILLI;
            nextScanAt = now + Math.max(CALM_SCAN_MILLIS, busyMillis);
            nextUrgentScanAt = now + Math.max(URGENT_SCAN_MILLIS, busyMillis);
            sender.hasPutOff = slow = false;
            scan(now);
        }
    }

    private void resendAll(Predicate<PendingCall> lost) {
        pending.forEachUnderWay(call -> {
            if (lost.test(call)) {
                sender.send(call, true);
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

    private void scan(long now) {
        handedBack.recallSome(now);
        handedBack.reassureUploaders(now);
        if (pending.isEmpty()) {
            return;
        }

        pending.listRows(
                (sheet, row, request) -> isOverdue(sheet, row, now) || (hasLostClient && request.isAbandoned()));
        hasLostClient = false;

        IntSet slowGroups = new IntOpenHashSet();
        pending.forEachUnderWay(call -> {
            if (call.request.isAbandoned()) {
                if (call.isPart()) { // Its chain may have been handed back.
                    lateRefusals.onDropped(call.tag, call.group, call.receivedAt);
                }
                onAbandoned.accept(call);
                pending.remove(call);
                requests.drop(call.request);
                return;
            }
            // The node sees to a slow total, so its members need no hurried scans.
            if (call.slot >= 0 && !call.awaitsTotal() && (call.deferred || now - call.receivedAt >= SLOW_MILLIS)) {
                slowGroups.add(call.group);
                slow = true;
            }
            resendIfDue(call);
            if (now - call.receivedAt >= STALLED_MILLIS + call.length / SLOWEST_BYTES_PER_MILLI
                    && call.slot >= 0
                    && !lateRefusals.mustKeep(call, now)) {
                parkStalled(call);
            }
        });
        waiting.visitSome(now, slowGroups);
        refetched.clear();
        if (!slowGroups.isEmpty()) {
            home.checkRoutes(slowGroups.toIntArray());
        }
    }

    /** Until then, a scan would do nothing for it. */
    private static boolean isOverdue(CallSheet sheet, int row, long now) {
        long age = now - sheet.sentAt(row);
        return age >= SLOW_MILLIS && (age >= CallSender.FIRST_RESEND_MILLIS || !sheet.awaitsTotalAt(row));
    }

    private void parkStalled(PendingCall call) {
        waiting.park(call);
        if (!call.isListed) {
            lateRefusals.onDropped(call.tag, call.group, call.receivedAt);
        }
    }

    private boolean resendIfDue(PendingCall call) {

        long now = home.nowMillis();
        if (call.slot < 0) {
            return false;
        }
        // A wait has no result to fetch, and must not use up the turns of the calls that do.
        boolean mayHaveResult = call.deferred || call.share != Share.WAITING;
        boolean due = now >= call.resendAt && (!mayHaveResult || mayRefetch(call.session()));
        sender.hasPutOff |= call.deferred;
        if (due) {
            sender.sendAgain(call);
            if (!mayHaveResult) {
                eraChecks.onSentAgain(call);
            }
        }
        return due;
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
}
