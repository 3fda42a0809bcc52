package io.muster.node.relay;

import io.muster.node.combine.Rendezvous;
import io.muster.node.relay.PendingCall.Form;
import io.muster.node.relay.PendingCalls.Share;
import io.muster.node.status.PathEvent;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.state.apply.WaitLeases;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.Arrays;
import java.util.Objects;

/** Takes a relay's calls from their arrival to their reply, and a chain from each of its calls to the next. */
final class CallRunner {
    private static final byte[] REST_DROPPED = Status.NOT_SENT.result("the node had no room to keep the chain's rest");
    private static final byte[] SEND_AGAIN = Status.LATER.result("the node has not kept the call's arguments");
    private static final byte[] DROPPED =
            Status.DROPPED.result("the namespace has been dropped, with whatever this call had done in it");

    private static final int LARGE_RESULT_BYTES = 16 << 10;
    private static final int PARTS_WITHOUT_ROOM = 4;

    private final Relay relay;
    private final RelayNode home;
    private final int origin;
    private final Admission admission;
    private final RelayBudget budget;
    private final PendingCalls pending;
    private final HandedBack handedBack;
    private final CallSender sender;
    private final RelayCombiner combiner;
    private final RollCall rollCall;
    private final ByteReader reader = new ByteReader(new byte[0]);
    private final CallView view = new CallView();
    private CallMeter meter = CallMeter.NONE;
    private boolean answered;
    private boolean smallAnswered;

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
        rollCall = relay.rollCall;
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

    /** The same for a client's small call that was no part of a chain. */
    boolean takeSmallAnswered() {
        boolean was = smallAnswered;
        smallAnswered = false;
        return was;
    }

    /** Passes on a lone call, or what comes next in a chain. */
    void beginNext(PendingCall call) {
        if (call.chained && call.nextRunsBesideAnother()) {
            beginSideBySide(call);
            return;
        }
        Session session = Objects.requireNonNull(call.session);
        byte[] refusal;
        try {
            call.advance(reader);
            call.dropFinished();
            view.wrap(call.bytes, call.offset, call.length);
            call.slot = Admission.isForNode(view) ? -1 : Slots.of(view);
            refusal = admission.refusal(view, session.role());
        } catch (MalformedException e) {
            call.slot = -1;
            refusal = Status.MALFORMED.result(String.valueOf(e.getMessage()));
        }
        if (refusal == null) {
            begin(call, session);
        } else {
            if (!home.isServing() && call.slot >= 0) {
                relay.sessions.tellToMoveOn(session);
            } else if (refusal == Admission.STALE) {
                handedBack.onStaleStamp(session);
            }
            end(call, refusal, 0, refusal.length);
        }
        reader.release();
        view.release();
    }

    void onReply(long tag, byte[] bytes, int offset, int length) {
        PendingCall call = pending.find(tag);
        if (call == null) {
            return; // The answer to a second copy.
        }
        Status status = Status.of(bytes[offset]);
        budget.count(status);
        if (call.form == Form.COMBINED && (status == Status.RESEND || status == Status.RESEND_ALONE)) {
            sender.onSumSpoiled(call, status == Status.RESEND_ALONE);
            return;
        }
        if (status.outcome() == Status.Outcome.SEND_AGAIN) {
            onNoResult(call, status);
            return;
        }
        if (call.form == Form.COMBINED) {
            combiner.onSettled(call);
            return;
        }
        Session session = Objects.requireNonNull(call.session);
        if (length >= LARGE_RESULT_BYTES && call.slot >= 0) {
            session.largeResultBytes = length;
            if (!session.hasRoomFor(length)) { // Asking again later costs no memory meanwhile.
                sender.putOffResult(call);
                return;
            }
        }
        meter.ended(call.meterNote, status);
        if (call.waitsWith != null && status == Status.OK) {
            rollCall.onReleased(call, call.waitsWith, session);
        }
        answered = true;
        smallAnswered |= call.share == Share.RESERVE
                && !call.chained
                && call.slot >= 0
                && !session.role().isNode();
        if (status == Status.NO_NAMESPACE && call.mayHaveRun() && !call.isRead) {
            end(call, DROPPED, 0, DROPPED.length);
        } else if (status == Status.OK && call.goesOn()) {
            session.holdReply(call, bytes, offset, length);
            goOn(call);
        } else {
            end(call, bytes, offset, length);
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

    private void onNoResult(PendingCall call, Status status) {
        Session session = Objects.requireNonNull(call.session);
        switch (status) {
            case PARKED -> {
                PendingCall chain = pending.chainOf(call);
                if (chain != null) {
                    sender.onParked(chain);
                }
                sender.onParked(call);
            }
            case REPEATED -> {
                if (!call.wasResent()) { // Or it met the record of this relay's own first copy, as after a failover.
                    session.combining.onRepeated();
                }
            }
            case RESEND, RESEND_ALONE -> {
                relay.counters.count(PathEvent.MEMBERS_SENT_BACK);
                session.combining.onRefused(status == Status.RESEND_ALONE, home.nowMillis());
                end(call, SEND_AGAIN, 0, SEND_AGAIN.length);
            }
            default -> sender.defer(call);
        }
    }

    /** Sends the call that the view is on. */
    private void begin(PendingCall call, Session session) {
        boolean isRetry = view.isRetry();
        call.isRead = view.isRead();
        call.headerLength = view.operationOffset() - call.offset;
        call.mayHaveRun = view.kind() != CallHeader.GENERATED || isRetry;
        if (!call.mayHaveRun) {
            handedBack.onFreshStamp(session);
        }
        call.leaseHolder = WaitLeases.holderOf(view);
        call.meterNote = meter.began(view);
        // Being told costs a reply, which is not worth it while the call is in nobody's way.
        pending.tag(call, pending.isCrowded() || call.holdsUpMuch());
        if (relay.tasks.takes(call, view, session)) {
            return;
        }
        call.fingerprint = call.isRead ? 0 : Envelope.fingerprintOf(view);
        boolean arrives = !call.isPart() && Rendezvous.isArrival(view);
        if (!call.isPart()) {
            call.heldFor = arrives ? rollCall.cohortOf(call, view, session) : rollCall.cohortAhead(call, session);
        }
        if (combiner.combines(call, view, session)) {
            pending.charge(call, call.share == Share.WAITING ? Share.COMMON : call.share);
        } else {
            call.keep();
            pending.charge(call, shareOfNext(call));
        }
        if (arrives) {
            rollCall.onArrival(call, view, session);
        } else if (call.heldFor != null && !call.isPart()) {
            rollCall.countBack(call, session);
        }
        if (call.slot >= 0) {
            sender.start(call, isRetry);
        } else {
            call.group = -1;
            call.receivedAt = home.nowMillis();
            byte[] bytes = Arrays.copyOfRange(call.bytes, call.offset, call.offset + call.length);
            home.callNode(bytes, session.role(), origin, call.tag);
        }
    }

    /** Each of the calls is pending by itself, as a part of the chain, which waits for them all. */
    private void beginSideBySide(PendingCall chain) {
        Session session = Objects.requireNonNull(chain.session);
        pending.tag(chain, false);
        chain.awaitParts(home.nowMillis());
        boolean more = true;
        int first = chain.nextPart;
        chain.nextPart = 0;
        for (int index = first; more; index++) {
            // Many small parts take far more room than their chain was let in with.
            boolean extra = index - first >= PARTS_WITHOUT_ROOM && chain.nextLength() < PendingCall.SMALL_BYTES;
            Share share = extra ? pending.shareWithRoom(false) : chain.share;
            if (share == null) {
                // Turned back, the rest could for ever be sent again behind parts that fail.
                chain.nextPart = index;
                break;
            }
            more = chain.nextRunsBesideAnother();
            chain.advance(reader);
            if (index == first) {
                chain.heldFor = rollCall.cohortAhead(chain, session);
            }
            PendingCall part = pending.add(session, share);
            part.becomePart(chain, index);
            chain.partsLeft++;
            beginNext(part);
        }
        if (chain.heldFor != null) {
            rollCall.countBack(chain, session);
        }
        chain.dropCurrent();
        pending.charge(chain, chain.share);
        onPartEnded(chain);
    }

    /** When a barrier opens, large calls behind it stay among the waiting until there is room, or their turn comes. */
    private Share shareOfNext(PendingCall call) {
        if (call.share != Share.WAITING) {
            return call.share;
        }
        if (call.isSmall() || call.slot < 0) {
            return Share.RESERVE;
        }
        if (call.unfinishedBytes() >= budget.bulkCallBytes) {
            return budget.bulk.hasRoomFor(call.weight()) ? Share.BULK : Share.WAITING;
        }
        return Objects.requireNonNullElse(pending.shareWithRoom(false), Share.WAITING);
    }

    private void goOn(PendingCall chain) {
        if (chain.cutShort) {
            end(chain, REST_DROPPED, 0, REST_DROPPED.length);
        } else {
            beginNext(chain);
        }
    }

    private void end(PendingCall call, byte[] result, int offset, int length) {
        Session session = Objects.requireNonNull(call.session);
        if (!call.isPart()) {
            session.reply(call, result, offset, length);
            forget(call, session);
            return;
        }
        PendingCall chain = pending.chainOf(call);
        int index = call.partIndex;
        pending.remove(call);
        if (chain != null) {
            chain.partFailed |= result[offset] != Status.OK.code();
            session.holdPart(chain, index, result, offset, length);
            onPartEnded(chain);
        }
    }

    private void onPartEnded(PendingCall chain) {
        if (--chain.partsLeft > 0) {
            return;
        }
        if (chain.nextPart > 0 && !chain.cutShort) {
            beginSideBySide(chain);
        } else if (chain.nextPart > 0 || (chain.goesOn() && !chain.partFailed)) {
            goOn(chain);
        } else {
            Session session = Objects.requireNonNull(chain.session);
            session.endWithHeldReplies(chain);
            forget(chain, session);
        }
    }

    private void forget(PendingCall call, Session session) {
        pending.remove(call);
        handedBack.onAnswered(session);
    }
}
