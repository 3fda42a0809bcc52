package io.muster.node.relay;

import io.muster.node.combine.HomePile;
import io.muster.node.combine.HomePiles;
import io.muster.node.status.PathEvent;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.protocol.CallView;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A relay's part in combining. A member's arguments go into its node's pile and are not kept, so a round takes memory for
 * each key and not for each call.
 */
final class RelayCombiner {
    private final Relay relay;
    private final HomePiles piles;

    /** The tags of calls that wait for room among the piles. They keep their credit, which holds back later ones. */
    private final LongArrayFIFOQueue line = new LongArrayFIFOQueue();

    /** In this turn. All relays share the counter. */
    private int added;

    RelayCombiner(Relay relay, HomePiles piles) {
        this.relay = relay;
        this.piles = piles;
    }

    /** Returns whether the call that the view is on has been put in line. */
    boolean holdsBack(PendingCall call, CallView view) {
        if (call.isSmall() || !piles.isFull() || combinerOf(call, view) == null) {
            return false;
        }
        relay.pending.list(call, 0);
        call.keep();
        call.stayHome(relay.home.nowMillis());
        relay.pending.charge(call, call.share);
        relay.budget.countHeldBack();
        line.enqueue(call.tag);
        return true;
    }

    /** What the call that the view is on would add to a pile, or null if it must travel whole. */
    @Nullable
    Partial partialOf(PendingCall call, CallView view) {
        Combiner combiner = combinerOf(call, view);
        Partial partial = combiner == null || (call.isSmall() && piles.isFull()) ? null : combiner.of(view);
        if (partial != null && !call.session().combining.allows(view.isRetry(), relay.home.nowMillis())) {
            relay.counters.count(PathEvent.CALLS_KEPT_APART);
            return null;
        }
        return partial;
    }

    /** Makes a member of that call. Its tag and fingerprint must be set. */
    void add(PendingCall call, CallView view, Partial partial) {
        added++;
        int kept = view.argumentsOffset() - call.offset;
        boolean holdsCredit = call.request.holdsUpMuch();
        try {
            call.becomeMember(piles.add(view, partial, call.from(relay.origin, kept), call.heldFor, holdsCredit), kept);
        } catch (RuntimeException e) {
            throw new AssertionError("a total that holds part of a call must never be logged", e);
        }
    }

    /** Begins again the calls that there is room for now. */
    void turn(Consumer<PendingCall> begin) {
        for (int left = line.size(); left > 0 && !piles.isFull(); left--) {
            PendingCall call = relay.pending.find(line.dequeueLong());
            if (call != null) {
                begin.accept(call);
            }
        }
        if (added > 0) {
            relay.counters.add(PathEvent.CALLS_COMBINED, added);
            added = 0;
        }
        piles.flush();
    }

    /** The call's client has gone. */
    void onAbandoned(PendingCall call) {
        HomePile pile = call.pile();
        if (pile != null) {
            piles.onOrphan(pile);
        }
    }

    boolean isIdle() {
        return line.isEmpty();
    }

    /** A trusted connection's owner does not send calls again. */
    private static @Nullable Combiner combinerOf(PendingCall call, CallView view) {
        Combiner combiner = HomePiles.combinerOf(view);
        return combiner == null || call.session().isTrusted() ? null : combiner;
    }
}
