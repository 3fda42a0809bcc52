package io.muster.node.relay;

import io.muster.protocol.CallHeader;
import io.muster.state.apply.WaitLeases;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Predicate;

/** Scans a relay's pending calls for those that must be sent again, that have stalled, or whose client has gone. */
final class Resender {
    /** A call that has gone unanswered for this long is taken to be waiting, though nobody said so. */
    static final long STALLED_MILLIS = 2000;

    /** After this long without an answer, the call's route is checked. */
    static final long SLOW_MILLIS = 100;

    /** A client that has only changed connections has sent its waits again by then. */
    private static final long RECONNECT_MILLIS = 200;

    private static final int REFETCH_BYTES = 4 << 20;

    /** Nothing is sent again sooner than a scan after this, unless it was put off or is known to be lost. */
    private static final long CALM_SCAN_MILLIS = SLOW_MILLIS / 2;

    /** A scan looks at every call, so a backlog is scanned more rarely, or it would never drain. */
    private static final int SCANNED_PER_MILLI = 500;

    private final RelayNode home;
    private final PendingCalls pending;
    private final HandedBack handedBack;
    private final CallSender sender;
    private final WaitingCalls waiting;
    private final LateRefusals lateRefusals = new LateRefusals();
    private final Object2LongMap<Session> refetched = new Object2LongOpenHashMap<>();
    private final LongSet renewedLeases = new LongOpenHashSet();
    private long nextScanAt;
    private long nextUrgentScanAt;
    private long nextRenewalAt;

    /** Whether the last scan found a slow call. */
    private boolean slow;

    Resender(Relay relay) {
        home = relay.home;
        pending = relay.pending;
        handedBack = relay.handedBack;
        sender = relay.sender;
        waiting = new WaitingCalls(pending, relay.shares, handedBack, this::resendIfDue, this::letGo);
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

    void resendTo(int group) {
        resendAll(call -> call.group == group);
    }

    /** Their groups must hear at once, or an item could go to one of them. */
    void onCallsAbandoned() {
        nextScanAt = nextUrgentScanAt = 0;
    }

    /** Groups have split. */
    void resendMoved() {
        resendAll(call -> call.slot >= 0 && call.group != sender.groupOf(call.slot));
    }

    /** Whether all calls are waiting, and none of them is about to be sent. */
    boolean onlyWaits() {
        return pending.isEmpty() ? handedBack.isEmpty() : pending.size() == pending.waitingCount() && !isHurried();
    }

    private boolean isHurried() {
        return sender.hasPutOff || slow || waiting.isInMidSweep() || !handedBack.isEmpty();
    }

    void scanIfDue(long now) {
        if (now >= (isHurried() ? nextUrgentScanAt : nextScanAt)) {
            int busyMillis = (pending.size() - pending.waitingCount()) / SCANNED_PER_MILLI;
            nextScanAt = now + Math.max(CALM_SCAN_MILLIS, busyMillis);
            nextUrgentScanAt = now + Math.max(Relay.TICK_MILLIS / 2, busyMillis);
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
                if (call instanceof ClientCall own && own.isPart()) { // Its chain may have been handed back.
                    lateRefusals.onDropped(call.tag, call.group, call.receivedAt);
                }
                letGo(call);
                return;
            }
            if (call.slot >= 0 && (call.deferred || now - call.receivedAt >= SLOW_MILLIS)) {
                slowGroups.add(call.group);
                slow = true;
            }
            resendIfDue(call);
            if (now - call.receivedAt >= STALLED_MILLIS + CallSender.millisForBytes(call)
                    && (call.slot >= 0 || (call instanceof ClientChain chain && chain.partsLeft > 0))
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

    private void parkStalled(PendingCall call) {
        long tag = call.tag;
        waiting.park(call);
        if (pending.find(tag) == null || (call instanceof ClientCall own && own.isStub)) {
            lateRefusals.onDropped(tag, call.group, call.receivedAt);
        }
    }

    /** A wait whose connection has ended would take an item that nobody gets, so its group is soon told. */
    private void letGo(PendingCall found) {
        if (found instanceof ClientCall stub && stub.isStub) {
            castDoubt(stub); // The rest of its lease is left for an upload on another connection.
        } else if (found instanceof ClientCall call && mayLapse(call)) {
            long now = home.nowMillis();
            call.lapseAt = Math.min(call.lapseAt, now + RECONNECT_MILLIS);
            if (now < call.lapseAt) {
                castDoubt(call);
                return;
            }
            sendWith(CallHeader.LAPSE, call);
        }
        pending.remove(found);
    }

    private static boolean mayLapse(ClientCall call) {
        return call.leaseHolder != 0
                && (call.isSmall() || call.hasBriefCopies())
                && !call.isMember()
                && call.slot >= 0
                && !call.session().isTrusted();
    }

    private void castDoubt(ClientCall call) {
        if (!call.doubted && mayLapse(call)) {
            call.doubted = true;
            sendWith(CallHeader.DOUBT, call);
        }
    }

    private void sendWith(int flags, ClientCall call) {
        byte own = call.bytes[call.offset];
        call.bytes[call.offset] |= (byte) flags;
        if (call.hasBriefCopies()) {
            sender.sendBrief(call);
        } else {
            sender.send(call, true);
        }
        call.bytes[call.offset] = own;
    }

    private boolean resendIfDue(PendingCall call) {
        ClientCall own = call instanceof ClientCall clientCall ? clientCall : null;
        long now = home.nowMillis();
        if (call.slot < 0) {
            return false;
        } else if (own != null && own.leaseHolder != 0 && isSilent(own, now)) {
            castDoubt(own);
            return false; // A copy would renew its lease.
        } else if (own != null && sender.holdsBack(own)) {
            return false;
        } else if (own != null && own.doubted) {
            own.doubted = false;
            call.resendAt = now;
        }
        if (own != null && own.isStub) {
            own.session().reassureIfUploading(now);
            if (now >= own.resendAt || renewsLease(own, now)) {
                sender.sendStub(own);
            }
            return false;
        }
        // A wait has no result to fetch, and must not use up the turns of the calls that do.
        boolean mayHaveResult = call.deferred || call.share != Share.WAITING;
        boolean due = now >= call.resendAt && (own == null || !mayHaveResult || mayRefetch(own.session()));
        sender.hasPutOff |= call.deferred;
        if (!due && (own == null || !renewsLease(own, now))) {
            return false;
        }
        if (!due && own != null && own.hasBriefCopies()) {
            sender.sendRenewal(own);
            return false;
        }
        sender.sendAgain(call);
        return true;
    }

    /** The pings of a stub's client are behind its upload. */
    private static boolean isSilent(ClientCall call, long now) {
        Session session = call.session();
        return !(call.isStub && session.isUploading(now)) && session.presence.isSilent(now);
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
}
