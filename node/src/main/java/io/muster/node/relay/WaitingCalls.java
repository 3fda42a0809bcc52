package io.muster.node.relay;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Predicate;

/**
 * A relay's calls that may go unanswered for long: they are parked in an object, or their group is taking none. They
 * must leave room for the calls that would end their wait. There can be a million, so they are visited a slice at a time.
 */
final class WaitingCalls {
    private static final int VISITED_AT_ONCE = 8192;

    /** The pace of resending, so that a failover does not flood the new primary's link. */
    private static final int RESENT_BYTES_PER_MILLI = 128 << 10;

    private static final int RESENT_BYTES_AT_ONCE = 1 << 20;

    private final PendingCalls pending;
    private final RelayShares shares;
    private final Credits credits;
    private final RequestRunner requests;
    private final Predicate<PendingCall> resendIfDue;
    private IntSet groupsOfLastSweep = new IntOpenHashSet();
    private IntSet groupsOfThisSweep = new IntOpenHashSet();
    /** How many calls this sweep has yet to visit. */
    private int unvisited;

    private long nextSliceAt;

    WaitingCalls(PendingCalls pending, RelayShares shares, RequestRunner requests, Predicate<PendingCall> resendIfDue) {
        this.pending = pending;
        this.shares = shares;
        credits = shares.of(Share.WAITING);
        this.requests = requests;
        this.resendIfDue = resendIfDue;
    }

    /** Moves a call to the waiting share, with or without the rest of its chain, or else hands it back to its client. */
    void park(PendingCall call) {
        ClientRequest request = call.request;
        if (request.hasEnded || (tryToPark(request, call) && tryToPark(call, call)) || !shares.isCrowded()) {
            return;
        }
        request.dropLaterCalls();
        shares.charge(request, request.share);
        if (!tryToPark(request, call) || !tryToPark(call, call)) {
            handBack(call);
        }
    }

    /** For the call or its request. */
    private boolean tryToPark(Charged kept, PendingCall call) {
        kept.trim();
        boolean fits = kept.share == Share.WAITING || hasRoomFor(kept) || isTrusted(call);
        Share share = fits ? Share.WAITING : kept.share;
        if (kept == call) {
            pending.charge(call, share);
        } else {
            shares.charge(kept, share);
        }
        return fits;
    }

    /** A part takes its chain with it. */
    private void handBack(PendingCall call) {
        requests.handBack(call.request);
        pending.remove(call);
    }

    /** A trusted connection has one call, whose bytes its owner holds and counts too. */
    private static boolean isTrusted(PendingCall call) {
        return call.session().isTrusted();
    }

    /** Resends those of the next slice that are due, and adds the groups that calls wait on. */
    void visitSome(long now, IntSet slowGroups) {
        if (now >= nextSliceAt) {
            visitSlice(now);
        }
        slowGroups.addAll(groupsOfLastSweep);
        slowGroups.addAll(groupsOfThisSweep);
    }

    boolean isInMidSweep() {
        return unvisited > 0;
    }

    /** Visits them all again, since some have just become due. */
    void rewind() {
        unvisited = 0;
    }

    private void visitSlice(long now) {
        long resentBytes = 0;
        unvisited = unvisited == 0 ? pending.waitingCount() : Math.min(unvisited, pending.waitingCount());
        for (int left = VISITED_AT_ONCE; left > 0 && unvisited > 0 && resentBytes < RESENT_BYTES_AT_ONCE; left--) {
            unvisited--;
            PendingCall call = pending.nextWaiting();
            if (call.request.isAbandoned()) {
                pending.remove(call);
                requests.drop(call.request);
            } else if (mustMakeWay(call)) {
                handBack(call);
            } else if (call.slot >= 0) {
                resentBytes += resendIfDue.test(call) ? call.length : 0;
                groupsOfThisSweep.add(call.group);
            }
        }
        if (unvisited == 0) {
            endSweep();
        }
        nextSliceAt = now + resentBytes / RESENT_BYTES_PER_MILLI;
    }

    /** One call takes the room of twenty request ids, so as those pile up, calls are turned into more of them. */
    private boolean mustMakeWay(PendingCall call) {
        return credits.isAbove(Fill.NEARLY_ALL) && !isTrusted(call) && !isInHand(call);
    }

    /**
     * The node answers it by work of its own, which would go on without it and begin once more each time that it came again.
     * Only a chain holds bytes that are worth freeing.
     */
    private static boolean isInHand(PendingCall call) {
        return call.slot < 0 && !call.request.isChain;
    }

    private void endSweep() {
        IntSet emptied = groupsOfLastSweep;
        emptied.clear();
        groupsOfLastSweep = groupsOfThisSweep;
        groupsOfThisSweep = emptied;
    }

    private boolean hasRoomFor(Charged kept) {
        return credits.hasRoomFor(kept.weight(), kept.isSmall() ? Fill.NEARLY_ALL : Fill.HALF);
    }
}
