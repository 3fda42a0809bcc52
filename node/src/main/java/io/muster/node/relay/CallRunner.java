package io.muster.node.relay;

import io.muster.node.combine.ArrivalCalls;
import io.muster.node.flow.Credits.Fill;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.state.apply.LowFloor;
import io.muster.state.apply.WholeReads;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;

/** Takes a relay's calls from their arrival to their reply. */
final class CallRunner {
    private static final byte[] SEND_AGAIN = Status.LATER.result("the node has not kept the call's arguments");
    private static final byte[] DROPPED =
            Status.DROPPED.result("the namespace has been dropped, with whatever this call had done in it");

    private static final int LEAST_UNSENT_BYTES = 2 << 10;
    private static final int LARGE_RESULT_BYTES = 16 << 10;

    private final Relay relay;
    private final RelayNode home;
    private final int origin;
    private final Admission admission;
    private final RelayBudget budget;
    private final PendingCalls pending;
    private final HandedBack handedBack;
    private final CallSender sender;
    private final RelayCombiner combiner;
    private final CohortTracker cohortTracker;
    private final ChainRunner chains;
    private final CallView view = new CallView();
    private CallMeter meter = CallMeter.NONE;
    private boolean answered;

    CallRunner(Relay relay, Admission admission) {
        this.relay = relay;
        this.admission = admission;
        home = relay.home;
        origin = relay.origin;
        budget = relay.budget;
        pending = relay.pending;
        handedBack = relay.handedBack;
        sender = relay.sender;
        combiner = relay.combiner;
        cohortTracker = relay.cohortTracker;
        chains = new ChainRunner(this, relay);
    }

    void meterWith(CallMeter newMeter) {
        meter = newMeter;
    }

    /** Whether a group has answered a call since this was last asked. */
    boolean takeAnswered() {
        boolean was = answered;
        answered = false;
        return was;
    }

    /** Takes a call or chain for which the share has room. An array that is {@code owned} is kept rather than copied. */
    void accept(
            Session session,
            Share share,
            long requestId,
            boolean chained,
            byte[] bytes,
            int offset,
            int length,
            boolean owned) {
        relay.countCall(session);
        byte[] refusal = chained ? Admission.chainRefusal(relay.reader.wrap(bytes, offset, length)) : null;
        if (refusal != null) {
            session.turnBack(requestId, refusal);
        } else if (share != Share.RESERVE
                && session.largeResultBytes > 0
                && !session.hasRoomFor(session.largeResultBytes)) {
            budget.countHeldBack();
            session.turnBack(requestId, Admission.BUSY);
        } else if (chained) {
            chains.goOn(pending.add(new ClientChain(session, requestId, bytes, offset, length, owned), share));
        } else {
            begin(pending.add(new PendingCall(session, requestId, bytes, offset, length, owned), share));
        }
    }

    /** Passes the call on, or refuses it. */
    void begin(PendingCall call) {
        begin(call, false);
    }

    private void begin(PendingCall call, boolean isClaimed) {
        Session session = call.session();
        call.resumes = false;
        byte[] refusal;
        try {
            view.wrap(call.bytes, call.offset, call.length);
            call.namespace = view.namespace();
            call.slot = Admission.isForNode(view) ? -1 : Slots.of(view);
            refusal = admission.refusal(view, session.role(), call instanceof ClientChain || call.isPart());
        } catch (MalformedException e) {
            call.slot = -1;
            refusal = Status.MALFORMED.result(String.valueOf(e.getMessage()));
        }
        if (refusal == null && combiner.holdsBack(call, view)) {
            view.release();
            return;
        }
        if (refusal == null
                && !isClaimed
                && NumberClaims.areNeededFor(view)
                && !session.role().isNode()) {
            claim(call);
        } else if (refusal == null) {
            passOn(call, session);
        } else if (Status.of(refusal[0]) == Status.NO_ROOM) {
            askForRecord(call, refusal);
        } else if (Status.of(refusal[0]) != Status.FULL || !holdsRefusal(call, refusal)) {
            if (!home.isServing() && call.slot >= 0) {
                relay.sessions.tellToMoveOn(session);
            } else if (refusal == Admission.STALE) {
                handedBack.onStaleStamp(session);
            }
            end(call, refusal, 0, refusal.length);
        }
        view.release();
    }

    /** Returns whether the call that the view is on must wait for its refusal, as a call for the node itself would. */
    private boolean holdsRefusal(PendingCall call, byte[] refusal) {
        pending.tag(call, false);
        long tag = call.tag;
        TaskPort port = relay.tasks;
        if (!admission.tellsOthersFirst(
                view, refusal, call.session().role(), () -> port.moveOn(tag), result -> port.answer(tag, result))) {
            return false;
        }
        call.isRead = false;
        call.setMayBeRepeat(false);
        call.meterNote = meter.began(view);
        port.keepAtHome(call);
        return true;
    }

    void onReply(long tag, byte[] bytes, int offset, int length) {
        PendingCall call = pending.find(tag);
        if (call == null) {
            if (bytes[offset] == Status.NO_ROOM.code() || bytes[offset] == Status.DIVERGED.code()) {
                relay.resender.onLateRefusal(tag);
            }
            return; // The answer to a second copy, or to a call that was handed back.
        }
        Status status = Status.of(bytes[offset]);
        budget.count(status);
        byte[] instead = call.resumes ? ResumedCopies.onReply(call, status) : null;

        if (instead != null) {
            end(call, instead, 0, instead.length);
        } else if (status == Status.WITHDRAWN && call.refusal != null) {
            onResult(call, Status.NO_ROOM, call.refusal, 0, call.refusal.length);
        } else if (status == Status.LATER && CallSection.isOfferNoted(bytes, offset, length)) {
            sender.onOfferNoted(call);
        } else if (LowFloor.isAnswer(bytes, offset, length) && !call.session().isTrusted()) {
            end(call, bytes, offset, length);
        } else if (status.outcome() == Status.Outcome.SEND_AGAIN) {
            onNoResult(call, status);
        } else {
            onResult(call, status, bytes, offset, length);
        }
    }

    /** The node has not kept such a call, so it is the client that must send it again. */
    void onBatcherAnswer(long tag, byte[] result) {
        PendingCall call = pending.find(tag);
        if (call != null && Status.of(result[0]).outcome() == Status.Outcome.SEND_AGAIN) {
            end(call, result, 0, result.length);
        } else {
            onReply(tag, result, 0, result.length);
        }
    }

    void end(PendingCall call, byte[] result, int offset, int length) {
        if (call.isPart()) {
            chains.endPart(call, result, offset, length);
        } else {
            relay.replyWriter.reply(call, result, offset, length);
            forget(call);
        }
    }

    /** Its client has had the last reply. */
    void forget(PendingCall call) {
        Session session = call.session();
        pending.remove(call);
        handedBack.onAnswered(session);
    }

    private void claim(PendingCall call) {
        ByteWriter claim = NumberClaims.claimOf(view);
        pending.tag(call, false);
        long tag = call.tag;
        call.keep();
        call.stayHome(home.nowMillis());
        pending.charge(call, call.share);
        Runnable stuck = () -> relay.tasks.moveOn(tag);
        Consumer<byte[]> claimed = result -> {
            if (pending.find(tag) != null) {
                onClaimed(call, result);
            }
        };
        if (view.kind() == CallHeader.STEP) {
            relay.tasks.call(claim, stuck, claimed);
            return;
        }
        relay.turns.keepForChosenNumbers(view, stuck, kept -> {
            switch (Status.of(kept[0])) {
                case OK -> relay.tasks.call(claim, stuck, claimed);
                case CONFLICT -> {
                    if (pending.find(tag) != null) {
                        end(call, kept, 0, kept.length);
                    }
                }
                default -> claimed.accept(kept);
            }
        });
    }

    private void onClaimed(PendingCall call, byte[] claim) {
        byte[] refusal = NumberClaims.refusalOf(view.wrap(call.bytes, call.offset, call.length), claim);
        if (refusal == null) {
            begin(call, true);
        } else if (Status.of(refusal[0]) == Status.NO_ROOM) {
            call.slot = Slots.of(view);
            askForRecord(call, refusal); // Release 0.3.0 recorded such calls without claims.
        } else {
            end(call, refusal, 0, refusal.length);
        }
        view.release();
    }

    /**
     * A named call that there is no room for may have run. A withdrawal gets the record, and otherwise
     * does nothing. It needs only the fingerprint of the arguments.
     */
    private void askForRecord(PendingCall call, byte[] refusal) {
        call.isRead = false;
        call.headerLength = view.operationOffset() - call.offset;
        call.setMayBeRepeat(true);
        call.meterNote = meter.began(view);
        call.fingerprint = Envelope.fingerprintOf(view);
        call.becomeWithdrawal(view.argumentsOffset() - call.offset, refusal);
        pending.tag(call, false);
        pending.charge(call, call.share == Share.WAITING ? Share.COMMON : call.share);
        sender.start(call, false);
    }

    private void onResult(PendingCall call, Status status, byte[] bytes, int offset, int length) {
        Session session = call.session();
        if (length >= LARGE_RESULT_BYTES && call.slot >= 0) {
            session.largeResultBytes = length;
            if (!session.hasRoomFor(length)) { // Asking again later costs no memory meanwhile.
                sender.putOffResult(call);
                return;
            }
        }
        meter.ended(call.meterNote, status);
        if (call.waitsWith != null && status == Status.OK) {
            cohortTracker.onReleased(call, call.waitsWith);
        }
        answered = true;
        if (status == Status.NO_NAMESPACE && call.mayHaveRun() && !call.isRead) {
            byte[] unknown = GoneBackSweep.isRefusal(bytes, offset, length) ? GoneBackSweep.MAY_HAVE_RUN : DROPPED;
            end(call, unknown, 0, unknown.length);
        } else if (status == Status.OK && call instanceof ClientChain chain && chain.goesOn()) {
            relay.replyWriter.holdReply(chain, bytes, offset, length);
            chains.goOn(chain);
        } else {
            end(call, bytes, offset, length);
        }
    }

    private void onNoResult(PendingCall call, Status status) {
        switch (status) {
            case PARKED -> {
                ClientChain chain = pending.chainOf(call);
                if (chain != null) {
                    relay.resender.onParked(chain);
                }
                relay.resender.onParked(call);
            }
            case REPEATED -> {
                if (!call.wasResent()) { // Or it met the record of this relay's own first copy, as after a failover.
                    call.session().combining.onRepeated();
                }
            }
            case RESEND, RESEND_ALONE -> {
                relay.counters.count(PathEvent.MEMBERS_SENT_BACK);
                call.session().combining.onRefused(status == Status.RESEND_ALONE, home.nowMillis());
                end(call, SEND_AGAIN, 0, SEND_AGAIN.length);
            }
            case LOCKED -> sender.onLocked(call);
            default -> sender.defer(call);
        }
    }

    /** The view is on the call. */
    private void passOn(PendingCall call, Session session) {
        boolean isRetry = view.isRetry();
        boolean onlyLooks = view.onlyLooksForRecord();
        boolean mayBeRepeat = view.kind() != CallHeader.GENERATED || isRetry;
        call.isRead = view.isRead();
        call.headerLength = view.operationOffset() - call.offset;
        call.setMayBeRepeat(mayBeRepeat);
        if (!mayBeRepeat) {
            handedBack.onFreshStamp(session);
        }

        call.meterNote = meter.began(view);
        // Being told costs a reply, which is not worth it while the call is in nobody's way.
        pending.tag(call, relay.shares.isCrowded() || call.holdsUpMuch() || view.extendsLimit());
        call.tag |= WholeReads.mayInclude(view) ? Envelopes.MAY_READ_WHOLE : 0;
        if (relay.tasks.takes(call, view)) {
            return;
        }
        call.resumes = view.extendsLimit();
        call.unsentBytes = onlyLooks && view.argumentsLength() >= LEAST_UNSENT_BYTES ? view.argumentsLength() : 0;
        call.fingerprint = call.isRead ? 0 : Envelope.fingerprintOf(view);
        boolean arrives = !call.isPart() && ArrivalCalls.isArrival(view);
        if (arrives) {
            call.heldFor = cohortTracker.cohortOf(call, view);
        } else if (call instanceof ClientChain chain) {
            call.heldFor = cohortTracker.cohortAhead(chain);
        }
        if (combiner.combines(call, view)) {
            pending.charge(call, call.share == Share.WAITING ? Share.COMMON : call.share);
        } else {
            call.keep();
            pending.charge(call, shareOfNext(call));
        }
        if (arrives) {
            cohortTracker.onArrival(call, view);
        } else if (call.heldFor != null && !call.isPart()) {
            cohortTracker.countBack(call);
        }
        if (call.slot >= 0) {
            sender.start(call, (isRetry || onlyLooks) && !call.isMember());
        } else {
            call.stayHome(home.nowMillis());
            byte[] bytes = Arrays.copyOfRange(call.bytes, call.offset, call.offset + call.length);
            home.callNode(bytes, session.role(), origin, call.tag);
        }
    }

    /** When a barrier opens, large calls behind it stay among the waiting until there is room, or their turn comes. */
    private Share shareOfNext(PendingCall call) {
        if (call.share != Share.WAITING) {
            return call.share;
        }
        if (call.isSmall() || call.slot < 0) {
            return Share.RESERVE;
        }
        if (budget.isBulk(call.unfinishedBytes())) {
            return budget.bulk.wouldGrant(call.weight(), Fill.ALL) ? Share.BULK : Share.WAITING;
        }
        return Objects.requireNonNullElse(relay.shares.withRoom(false), Share.WAITING);
    }
}
