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

    RelayCombiner(Relay relay, HomePiles piles) {
        this.relay = relay;
        this.piles = piles;
    }

    /** Returns whether the call that the view is on has been put in line. */
    boolean holdsBack(PendingCall call, CallView view) {
        if (call.isSmall() || !piles.isFull() || combinerOf(call, view) == null) {
            return false;
        }
        relay.pending.tag(call, false);
        call.keep();
        call.stayHome(relay.home.nowMillis());
        relay.pending.charge(call, call.share);
        relay.budget.countHeldBack();
        line.enqueue(call.tag);
        return true;
    }

    /** Makes a member of the call that the view is on, if it can be one. Its tag and fingerprint must be set. */
    boolean combines(PendingCall call, CallView view) {
        Combiner combiner = combinerOf(call, view);
        Partial partial = combiner == null || (call.isSmall() && piles.isFull()) ? null : combiner.of(view);
        if (partial == null) {
            return false;
        }
        if (!call.session().combining.allows(view.isRetry(), relay.home.nowMillis())) {
            relay.counters.count(PathEvent.CALLS_KEPT_APART);
            return false;
        }
        relay.counters.count(PathEvent.CALLS_COMBINED);
        int kept = view.argumentsOffset() - call.offset;
        call.becomeMember(
                piles.add(view, partial, call.from(relay.origin, kept), call.heldFor, call.holdsUpMuch()), kept);
        return true;
    }

    /** Begins again the calls that there is room for now. */
    void turn(Consumer<PendingCall> begin) {
        for (int left = line.size(); left > 0 && !piles.isFull(); left--) {
            PendingCall call = relay.pending.find(line.dequeueLong());
            if (call != null) {
                begin.accept(call);
            }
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
        return call.session().isTrusted() ? null : HomePiles.combinerOf(view);
    }
}
