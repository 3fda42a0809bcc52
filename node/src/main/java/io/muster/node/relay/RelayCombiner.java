package io.muster.node.relay;

import io.muster.node.combine.HomeCombiner;
import io.muster.node.combine.OpenCall;
import io.muster.node.flow.Credits;
import io.muster.node.flow.Loans;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;

/**
 * A relay's part in combining. A member's arguments go into its node's total and are not kept, so a round takes memory
 * for each key and not for each call. The total is a pending call of its own, which is sent again whole after a failover.
 */
final class RelayCombiner {
    /** So that the node thread can begin, and the relay reads its sockets meanwhile. */
    private static final long BYTES_PER_TURN = 256 << 10;

    private static final int SENDER_AND_HEADER_BYTES = 64;

    private final Relay relay;
    private final HomeCombiner.Port port;
    private final Credits credits;
    private final Loans loans;

    RelayCombiner(Relay relay, HomeCombiner.Port port) {
        this.relay = relay;
        this.port = port;
        credits = relay.shares.totals;
        loans = new Loans(credits, Resender.SLOW_MILLIS);
    }

    /** Makes a member of the call that the view is on, if it can be one. Its tag and fingerprint must be set. */
    boolean combines(ClientCall call, CallView view) {
        Session client = call.session();
        // A trusted connection's owner does not send calls again.
        Partial partial = client.isTrusted() ? null : HomeCombiner.partialOf(view);
        if (partial == null) {
            return false;
        }
        if (!client.combining.allows(view.isRetry(), relay.home.nowMillis())) {
            relay.counters.count(PathEvent.CALLS_KEPT_APART);
            return false;
        }
        relay.counters.count(PathEvent.CALLS_COMBINED);
        int kept = view.argumentsOffset() - call.offset;
        call.becomeMember(port.add(view, call.slot, partial, call.from(relay.origin, kept), call.heldFor), kept);
        return true;
    }

    /** Sends some of the combined calls that are due. */
    void turn(long now) {
        loans.collectDue(now);
        OpenCall due;
        for (long bytes = 0; bytes < BYTES_PER_TURN && maySend() && (due = port.nextDue()) != null; ) {
            bytes += send(due, now);
        }
    }

    /** Until a turn has something to send, unless a reply comes first. */
    long nanosUntilDue() {
        return maySend() ? port.nanosUntilDue() : Long.MAX_VALUE;
    }

    boolean isIdle() {
        return loans.isEmpty() && port.isEmpty();
    }

    void onReply(PendingTotal total, Status status) {
        if (status == Status.RESEND || status == Status.RESEND_ALONE) {
            relay.sender.onSumSpoiled(total, status == Status.RESEND_ALONE);
        } else if (status == Status.PARKED) {
            relay.resender.onParked(total);
        } else if (status.outcome() != Status.Outcome.SEND_AGAIN) {
            onSettled(total);
        } else if (status != Status.REPEATED) {
            relay.sender.defer(total);
        }
    }

    /** The group has applied the total or told its members what to do. */
    private void onSettled(PendingTotal total) {
        if (!total.wasResent()) {
            port.observeRoundTrip(total.sentAtNanos);
        }
        relay.pending.remove(total);
    }

    /** What is sent for lack of memory is charged to the relay, which then stops reading. */
    private boolean maySend() {
        return credits.isOpen() || port.isOverfull();
    }

    /** Returns its size. */
    private int send(OpenCall combined, long now) {
        int bytes = combined.bytes() + SENDER_AND_HEADER_BYTES;
        PendingTotal call = relay.pending.add(new PendingTotal(combined), relay.budget.shareBySize(bytes));
        relay.pending.tag(call, false);
        combined.sendFrom(relay.origin, call.tag);
        ByteWriter out = new ByteWriter(bytes);
        int begun = Envelopes.beginCombined(out, combined.share());
        combined.take(out);
        Envelopes.end(out, begun);
        call.hold(out);
        if (out.size() > CombinedView.MAX_BYTES) {
            relay.pending.remove(call); // Its members find no record, and in the end travel alone.
            return 0;
        }
        call.sentAtNanos = port.nanos();
        relay.pending.charge(call, call.share);
        relay.sender.start(call, false);
        credits.take(out.size());
        call.loan = loans.lend(out.size(), now);
        return out.size();
    }
}
