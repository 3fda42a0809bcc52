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
    private final HandedBack handedBack;
    private final ReplyWriter replies;
    private final Predicate<PendingCall> resendIfDue;
    private IntSet groupsOfLastSweep = new IntOpenHashSet();
    private IntSet groupsOfThisSweep = new IntOpenHashSet();
    private int nextPlace;
    private long nextSliceAt;

    WaitingCalls(
            PendingCalls pending,
            RelayShares shares,
            HandedBack handedBack,
            ReplyWriter replies,
            Predicate<PendingCall> resendIfDue) {
        this.pending = pending;
        this.shares = shares;
        credits = shares.of(Share.WAITING);
        this.handedBack = handedBack;
        this.replies = replies;
        this.resendIfDue = resendIfDue;
    }

    /** Moves a call to the waiting share, whole or without the rest of its chain, or else hands it back to its client. */
    void park(PendingCall call) {
        if (call.share == Share.WAITING) {
            return;
        }
        call.trim();
        if (!hasRoomFor(call) && !isTrusted(call)) {
            if (!shares.isCrowded()) {
                pending.charge(call, call.share);
                return;
            }
            if (call instanceof ClientChain chain) {
                chain.dropLaterCalls();
            }
            if (!hasRoomFor(call)) {
                handBack(call);
                return;
            }
        }
        pending.charge(call, Share.WAITING);
    }

    /** A part takes its chain with it. */
    private void handBack(PendingCall call) {
        PendingCall request = call.isPart() ? pending.chainOf(call) : call;
        if (request instanceof ClientChain chain) {
            replies.sendHeld(chain);
        }
        if (request != null) {
            handedBack.add(request.session(), request.requestId);
            pending.remove(request);
        }
        if (call.isPart()) {
            pending.remove(call);
        }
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
        return nextPlace > 0;
    }

    /** Starts again from the first call, since some have just become due. */
    void rewind() {
        nextPlace = 0;
    }

    private void visitSlice(long now) {
        long resentBytes = 0;
        for (int visited = 0; visited < VISITED_AT_ONCE && resentBytes < RESENT_BYTES_AT_ONCE; visited++) {
            PendingCall call = pending.nextWaiting(nextPlace);
            if (call == null) {
                endSweep();
                break;
            }
            nextPlace = PendingCalls.placeOf(call.tag) + 1;
            if (pending.isAbandoned(call)) {
                pending.remove(call);
            } else if (mustMakeWay(call)) {
                handBack(call);
            } else if (call.slot >= 0) {
                resentBytes += resendIfDue.test(call) ? call.length : 0;
                groupsOfThisSweep.add(call.group);
            }
        }
        nextSliceAt = now + resentBytes / RESENT_BYTES_PER_MILLI;
    }

    /** One call takes the room of twenty request ids, so as those pile up, calls are turned into more of them. */
    private boolean mustMakeWay(PendingCall call) {
        return credits.isAbove(Fill.NEARLY_ALL) && !isTrusted(call);
    }

    private void endSweep() {
        IntSet emptied = groupsOfLastSweep;
        emptied.clear();
        groupsOfLastSweep = groupsOfThisSweep;
        groupsOfThisSweep = emptied;
        nextPlace = 0;
    }

    private boolean hasRoomFor(PendingCall call) {
        return credits.hasRoomFor(call.weight(), call.isSmall() ? Fill.NEARLY_ALL : Fill.HALF);
    }
}
